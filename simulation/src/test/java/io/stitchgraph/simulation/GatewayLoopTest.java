package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that run on a server's further event loops. */
class GatewayLoopTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void readJoinsNoRoundThatBeganBeforeItsArrival(int seed) {
        ScriptedCluster script = createCluster(seed, 1);
        int writerId = script.getLeaderId(0);
        int readerId = script.cluster.getServerIds().stream()
                .filter(id -> !script.getReplicaIds(ROOT).contains(id)
                        && !script.getReplicaIds(0).contains(id))
                .findFirst()
                .orElseThrow();
        script.writeEdge(writerId, "a", "b");
        for (int senderId : script.cluster.getServerIds()) {
            script.cluster.getNetwork().setLinkDelay(senderId, readerId, Duration.ofMillis(60));
        }
        Call<Components> earlierRead = script.sendFreshRead(readerId, "a");
        script.runFor(Duration.ofMillis(10));
        Call<Components> write = script.sendEdge(writerId, "b", "c");
        script.runFor(Duration.ofMillis(30));
        long version = write.getResult().stamp().version();
        assertThat(earlierRead.isDone()).isFalse();

        // A fresh read would hide an old confirmation behind its early lookups. This one fails if its version is above
        // it.
        Call<Components> read = script.client.readComponents(
                readerId, List.of("a"), new ReadMode.Pinned(version), RecordingClient.DEFAULT_TIMEOUT_MILLIS);
        Components result = script.client.waitForCall(read).getResult();

        assertThat(result.stamp().version()).isEqualTo(version);
        assertThat(result.nodes().getFirst().size()).isEqualTo(3);
        script.recoverAndAudit();
    }

    @Test
    void gatewaysShareRoundsAndFrames() {
        assertThat(countFramesUnderReads(8)).isLessThan(countFramesUnderReads(0) * 3 / 2);
    }

    @Test
    void statusCountsEdgesOfEveryLoop() {
        ScriptedCluster script = createCluster(1, 3);

        for (int index = 0; index < 7; index++) {
            script.writeEdge(0, "a", "b" + index);
        }

        assertThat(script.cluster.findStatus(0).orElseThrow().counters()).containsEntry("edges_written", 7L);
    }

    @Test
    void writesFollowNewLeaders() {
        ScriptedCluster script = createCluster(1, 2);
        int leaderId = script.getLeaderId(0);
        int gatewayId = script.findServerOutside(0);
        script.getServer(leaderId).crash();

        List<Call<Components>> writes = IntStream.range(0, 4)
                .mapToObj(index -> script.sendEdge(gatewayId, "a", "b" + index))
                .toList();
        script.runFor(Duration.ofSeconds(1));

        assertThat(writes).allMatch(Call::isSuccessful);
        script.recoverAndAudit();
    }

    private static long countFramesUnderReads(int loopCount) {
        ScriptedCluster script = createCluster(1, loopCount);
        int readerId = script.findServerOutside(ROOT);
        String key = script.findKey("key", 0);
        long startCount = script.cluster.getNetwork().getFrameCount();
        for (int step = 0; step < 100; step++) {
            for (int index = 0; index < 16; index++) {
                var _ = script.sendFreshRead(readerId, key);
            }
            script.runFor(Duration.ofNanos(100_000));
        }
        return script.cluster.getNetwork().getFrameCount() - startCount;
    }

    private static ScriptedCluster createCluster(long seed, int loopCount) {
        return new ScriptedCluster(
                new ClusterSettings(seed, 1, GraphCluster.createAddresses(9), 256, 8, 4096, 25, 0), loopCount);
    }
}
