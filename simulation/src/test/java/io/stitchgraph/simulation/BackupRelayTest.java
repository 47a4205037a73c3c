package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relay that lags for less time than any failover needs, while the servers of all groups take calls. */
class BackupRelayTest {
    private static final int SERVER_COUNT = 20;
    private static final int SHARD_COUNT = 11;
    private static final int RELAY_ID = 0;

    /** The servers between the dedicated relays and the root's five replicas. */
    private static final List<Integer> GATEWAY_IDS =
            IntStream.range(5, 15).boxed().toList();

    private static final int FAULT_MILLIS = 150;

    enum RelayFault {
        PAUSE,
        /** Its members keep making progress, so no timeout fires. */
        QUEUE
    }

    private int stepCount;

    @ParameterizedTest
    @EnumSource
    void delaysNoCallForAsLongAsTheRelay(RelayFault fault) {
        ScriptedCluster script = startCluster(Map.of());
        FrameCounts frames = countFrames(script);

        List<Call<?>> calls = sendLoadDuringFault(script, fault);

        // The root answers a late copy of a report only if it was sent before the hedge began. There are hundreds of
        // copies.
        assertThat(frames.getFrameCount("ShardUpdate")).isLessThan(30);
        assertThat(computeMaxLatency(calls)).isLessThan(Duration.ofMillis(35));
        script.recoverAndAudit();
    }

    @Test
    void hedgesNothingForAStallOfTheRoot() {
        ScriptedCluster script = startCluster(Map.of());
        long hedgeCount = script.getCounter("relay_hedges");
        int leaderId = script.getLeaderId(ScriptedCluster.ROOT);

        script.getServer(leaderId).pause();
        sendLoad(script, 40);
        script.getServer(leaderId).resume();
        sendLoad(script, 40);

        assertThat(script.getCounter("relay_hedges")).isEqualTo(hedgeCount);
    }

    @Test
    void sendsNoNewMessageBeforeTheFinalization() {
        ScriptedCluster script =
                startCluster(Map.of(ClusterVersionRange.FIRST_VERSION_KNOB, ClusterVersionRange.SUPPORTED.min()));
        FrameCounts frames = countFrames(script);

        sendLoad(script, 500);
        List<Call<?>> calls = sendLoadDuringFault(script, RelayFault.PAUSE);

        assertThat(computeMaxLatency(calls)).isGreaterThan(Duration.ofMillis(50));
        assertThat(frames.formatRates(Duration.ofSeconds(1))).doesNotContain("Backup", "Hedged");

        script.finalizeUpgrade();
        sendLoad(script, 1500);
        assertThat(computeMaxLatency(sendLoadDuringFault(script, RelayFault.PAUSE)))
                .isLessThan(Duration.ofMillis(35));
    }

    private ScriptedCluster startCluster(Map<String, Integer> knobValues) {
        var script = new ScriptedCluster(
                new ClusterSettings(
                        1, SHARD_COUNT, GraphCluster.createAddresses(SERVER_COUNT), 100_000, 8, 32 << 20, 16, 16),
                0,
                (name, _, defaultValue) -> knobValues.getOrDefault(name, defaultValue));
        sendLoad(script, 400);
        return script;
    }

    private List<Call<?>> sendLoadDuringFault(ScriptedCluster script, RelayFault fault) {
        assertThat(GATEWAY_IDS)
                .anyMatch(id -> script.cluster.getIncarnation(id).findRelayId().orElse(-1) == RELAY_ID);
        switch (fault) {
            case PAUSE -> script.getServer(RELAY_ID).pause();
            case QUEUE -> delayRelay(script, Duration.ofMillis(40));
        }
        List<Call<?>> calls = sendLoad(script, FAULT_MILLIS);
        script.getServer(RELAY_ID).resume();
        delayRelay(script, Duration.ZERO);
        calls.addAll(sendLoad(script, 100));
        script.client.waitForAllCalls();
        return calls;
    }

    private static FrameCounts countFrames(ScriptedCluster script) {
        var frames = new FrameCounts();
        script.cluster.getNetwork().setFilter((_, _, frame) -> {
            frames.addFrame(frame);
            return true;
        });
        return frames;
    }

    private static void delayRelay(ScriptedCluster script, Duration delay) {
        script.cluster.getServerIds().forEach(id -> script.cluster.getNetwork().setLinkDelay(RELAY_ID, id, delay));
    }

    /** In each millisecond, half of the gateways get a write, and one a fresh read. */
    private List<Call<?>> sendLoad(ScriptedCluster script, int millis) {
        List<Call<?>> calls = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
            for (int index = 0; index < GATEWAY_IDS.size() / 2; index++) {
                stepCount++;
                calls.add(script.sendEdge(
                        GATEWAY_IDS.get(stepCount % GATEWAY_IDS.size()), "account:" + stepCount, "card:" + stepCount));
            }
            calls.add(script.sendFreshRead(GATEWAY_IDS.get(elapsedMillis % GATEWAY_IDS.size()), "card:" + stepCount));
            script.runFor(Duration.ofMillis(1));
        }
        return calls;
    }

    private static Duration computeMaxLatency(List<Call<?>> calls) {
        assertThat(calls).allMatch(Call::isSuccessful);
        return Duration.ofNanos(calls.stream()
                .mapToLong(call -> call.getEndNanos() - call.getStartNanos())
                .max()
                .orElseThrow());
    }
}
