package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timers of the largest contention, which 400 servers on one host reach, in virtual time. */
class SharedMachinesTest {
    private static final int GATEWAY_ID = 110;

    private final ScriptedCluster script = new ScriptedCluster(
            new ClusterSettings(1, 2, GraphCluster.createLocalAddresses(400), 1 << 12, 8, 4096, 25, 100));

    @Test
    void sharesVersionsAndKeepsLeaderThatWaitsForACore() {
        int leaderId = script.getLeaderId(ROOT);
        long firstVersion = script.writeEdge(GATEWAY_ID, "a", "b");
        sendWrites(40);
        assertThat(script.writeEdge(GATEWAY_ID, "b", "c") - firstVersion).isLessThan(15);

        script.getServer(leaderId).pause();
        script.runFor(Duration.ofMillis(400));
        script.getServer(leaderId).resume();
        script.runFor(Duration.ofMillis(500));
        assertThat(script.getLeaderId(ROOT)).isEqualTo(leaderId);
    }

    @ParameterizedTest
    @ValueSource(ints = {ROOT, 0})
    void resumesWithinOneSecondAfterPauseOfLeader(int groupId) {
        sendWrites(10);
        script.getServer(script.getLeaderId(groupId)).pause();
        assertThat(sendWrites(100)).map(SharedMachinesTest::getLatency).allMatch(latency -> latency.toMillis() < 1000);
    }

    /** The history checker's probes have a timeout of 3 s, and must get the refusal instead. */
    @ParameterizedTest
    @ValueSource(ints = {ROOT, 0})
    void refusesPromptlyWithoutMajority(int groupId) {
        String key = script.findKey("probe", 0);
        script.getFollowerIds(groupId).forEach(id -> script.getServer(id).pause());
        script.runFor(Duration.ofSeconds(2));
        for (Call<Components> call :
                List.of(script.sendFreshRead(GATEWAY_ID, key), script.sendEdge(GATEWAY_ID + 1, key, key))) {
            assertThat(script.client.waitForCall(call).describeFailure())
                    .startsWith("UNAVAILABLE")
                    .contains(groupId == ROOT ? "root" : "shard 0");
            assertThat(getLatency(call)).isLessThan(Duration.ofMillis(2300));
        }
    }

    /** Sends a write to shard 0 every 10 ms, and waits for all of them. */
    private List<Call<Components>> sendWrites(int writeCount) {
        List<Call<Components>> writes = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            writes.add(script.sendEdge(
                    GATEWAY_ID + index, script.findKey("source" + index, 0), script.findKey("target", 1)));
            script.runFor(Duration.ofMillis(10));
        }
        script.client.waitForAllCalls();
        writes.forEach(Call::getResult);
        return writes;
    }

    private static Duration getLatency(Call<?> call) {
        return Duration.ofNanos(call.getEndNanos() - call.getStartNanos());
    }
}
