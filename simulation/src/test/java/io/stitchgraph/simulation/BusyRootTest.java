package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster without relays on a slow network, whose busy gateways pace their links and share the read rounds of the root's leader. */
class BusyRootTest {
    private static final int SERVER_COUNT = 27;
    private static final List<Integer> GATEWAY_IDS = List.of(0, 1);

    enum LeaderFault {
        CRASH,
        PAUSE,
        PARTITION,
        /** It still reaches the first gateway, which must not accept its version. */
        PARTITION_WITH_GATEWAY
    }

    private final ScriptedCluster script = new ScriptedCluster(
            ClusterSettings.createDefault(1, SERVER_COUNT, GraphCluster.createAddresses(SERVER_COUNT)));
    private int stepCount;

    @Test
    void tellsClientsToAvoidOnlyTheCurrentLeader() {
        List<Routing> routings = new ArrayList<>();
        GraphCluster.Incarnation gateway = script.cluster.getIncarnation(0);
        gateway.getLoop().execute(() -> gateway.getService().watchRouting(routings::add));
        script.runFor(Duration.ofSeconds(1));
        int oldLeaderId = script.getLeaderId(ROOT);
        assertThat(routings.getLast().avoidedIds()).containsExactly(oldLeaderId);

        script.getServer(oldLeaderId).crash();
        script.runFor(Duration.ofSeconds(5));

        assertThat(routings.getLast().avoidedIds()).containsExactlyInAnyOrder(oldLeaderId, script.getLeaderId(ROOT));
    }

    @ParameterizedTest
    @EnumSource
    void staysFreshAndResumesWithinOneSecond(LeaderFault fault) {
        script.cluster
                .getNetwork()
                .setConditions(
                        NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(1), Duration.ofNanos(1_500_000)));
        sendLoad(40, Duration.ofMillis(100));
        sendLoad(300, Duration.ofMillis(1));
        var frames = new FrameCounts();
        script.cluster.getNetwork().setFilter((_, _, frame) -> {
            frames.addFrame(frame);
            return true;
        });
        sendLoad(100, Duration.ofMillis(1));
        script.cluster.getNetwork().setFilter((_, _, _) -> true);
        assertThat(frames.formatRates(Duration.ofMillis(100))).contains("Confirmed");

        int leaderId = script.getLeaderId(ROOT);
        switch (fault) {
            case CRASH -> script.getServer(leaderId).crash();
            case PAUSE -> script.getServer(leaderId).pause();
            case PARTITION -> script.cluster.getNetwork().isolateServer(leaderId);
            case PARTITION_WITH_GATEWAY ->
                script.cluster
                        .getNetwork()
                        .partitionServers(
                                List.of(leaderId),
                                IntStream.range(1, SERVER_COUNT).boxed().toList());
        }
        List<Call<?>> calls = sendLoad(1000, Duration.ofMillis(1));
        script.client.waitForAllCalls();

        assertThat(calls).allSatisfy(call -> {
            assertThat(call.isSuccessful()).as(call::describeFailure).isTrue();
            assertThat(Duration.ofNanos(call.getEndNanos() - call.getStartNanos()))
                    .isLessThan(Duration.ofSeconds(1));
        });
        script.recoverAndAudit();
    }

    /** In each step every gateway gets a write, and a fresh read of the last writes' keys. */
    private List<Call<?>> sendLoad(int count, Duration interval) {
        List<Call<?>> calls = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int step = ++stepCount;
            List<String> keys = IntStream.range(0, 12)
                    .mapToObj(offset -> "account:" + (step - 3 * offset))
                    .toList();
            for (int gatewayId : GATEWAY_IDS) {
                calls.add(script.sendEdge(gatewayId, "account:" + step, "card:" + gatewayId + ":" + step / 4));
                calls.add(script.client.readComponents(gatewayId, keys, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS));
            }
            script.runFor(interval);
        }
        return calls;
    }
}
