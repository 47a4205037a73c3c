package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SlowLeaderTest {
    private static final int SERVER_COUNT = 9;

    private final ScriptedCluster script = new ScriptedCluster(1, SERVER_COUNT, 3, 4, 1 << 12);

    @Test
    void movesLeadershipOffASlowServerAndBackAfterItRecovers() {
        int preferredId = script.getLeaderId(1);
        runReads(7);
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);

        setDelay(preferredId, Duration.ofMillis(10));
        runReads(9);
        int successorId = script.getLeaderId(1);
        assertThat(successorId).isNotEqualTo(preferredId);
        for (int second = 0; second < 8; second++) {
            runReads(1);
            assertThat(script.getLeaderId(1)).isEqualTo(successorId);
        }

        setDelay(preferredId, Duration.ZERO);
        runReads(9);
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);
    }

    @Test
    void returnsLeadershipOnlyAfterTheWarmUp() {
        int preferredId = script.getLeaderId(1);
        script.getServer(preferredId).crash();
        script.runFor(Duration.ofSeconds(2));
        script.cluster.startServer(preferredId);
        script.cluster.getIncarnation(preferredId).setWarmingUp(true);
        script.runFor(Duration.ofSeconds(15));
        assertThat(script.getLeaderId(1)).isNotEqualTo(preferredId);

        script.cluster.getIncarnation(preferredId).setWarmingUp(false);
        script.runFor(Duration.ofSeconds(15));
        assertThat(script.getLeaderId(1)).isEqualTo(preferredId);
    }

    private void setDelay(int serverId, Duration delay) {
        script.cluster.getServerIds().forEach(id -> script.cluster.getNetwork().setLinkDelay(serverId, id, delay));
    }

    /** Each replica of shard 1 reads a key of shard 0, which other servers host, 100 times a second. */
    private void runReads(int seconds) {
        String key = script.findKey("account", 0);
        for (int index = 0; index < 100 * seconds; index++) {
            script.getReplicaIds(1).forEach(serverId -> script.sendFreshRead(serverId, key));
            script.runFor(Duration.ofMillis(10));
        }
    }
}
