package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.simulation.ScriptedRemovals.Planner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals and loads whose plans or rounds are slow, beside steady writes. The oracle checks every version afterwards. */
@Tag("slow")
class SlowSwitchTest {
    /** With this many servers, the coordinator has few replicas of its own, so its reads cross the network. */
    private static final int REMOTE_READ_SERVER_COUNT = 12;

    private static final TextEdge BRIDGE = createEdge("ring0", "hub0");

    private final List<Call<Components>> writes = new ArrayList<>();
    private ScriptedRemovals removals;
    private ScriptedCluster script;
    private int serverCount = 3;
    private Duration writeInterval = Duration.ofMillis(100);
    private boolean isWriting;
    private long firstPauseNanos = Long.MAX_VALUE;
    private long lastSwitchNanos;

    @ParameterizedTest
    @CsvSource({
        "LOCAL_PAUSED, 100, 2000",
        "LOCAL_PAUSED, 260, 4000",
        "LOCAL_PAUSED, 400, 15000",
        "FULL, 50, 2000",
        "FULL, 260, 9000"
    })
    void removesEdgeInOnePauseOnSlowLinks(Planner planner, int roundTripMillis, int maxPauseMillis) {
        startCluster(planner);
        startWrites(roundTripMillis);

        removals.waitForResult(removals.startRemoval(Selection.selectEdges(List.of(BRIDGE))));

        checkSinglePause(maxPauseMillis);
        assertThat(script.readNode(0, "ring").size()).isEqualTo(21);
    }

    @ParameterizedTest
    @CsvSource({"50, 2000", "260, 6000"})
    void finishesLoadInOnePauseOnSlowLinks(int roundTripMillis, int maxPauseMillis) {
        startCluster(Planner.LOCAL);
        startWrites(roundTripMillis);

        BulkLoader loader = removals.loadEdges(IntStream.range(0, 40)
                .mapToObj(index -> createEdge("loaded" + index, "hub" + index))
                .toList());

        assertThat(loader.isDone()).isTrue();
        checkSinglePause(maxPauseMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100, 260, 400})
    void removesEdgeWithoutPauseOrFailedWrite(int roundTripMillis) {
        startCluster(Planner.LOCAL);
        startWrites(roundTripMillis);

        Remover remover = removals.startRemoval(Selection.selectEdges(List.of(BRIDGE)));
        removals.waitForResult(remover);
        isWriting = false;
        script.client.waitForAllCalls();

        assertThat(firstPauseNanos).isEqualTo(Long.MAX_VALUE);
        assertThat(remover.getRecord().attempt().number()).isEqualTo(1);
        assertThat(writes).allMatch(Call::isSuccessful);
        assertThat(script.readNode(0, "ring").size()).isEqualTo(21);
        setRoundTrip(0);
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @EnumSource
    void removesEdgeAtRoundTripOf500Millis(Planner planner) {
        startCluster(planner);
        startWrites(500);

        Remover remover = removals.startRemoval(Selection.selectEdges(List.of(BRIDGE)));
        // The full planner's plan alone takes over 80 round trips.
        script.runFor(Duration.ofSeconds(planner == Planner.FULL ? 60 : 0));
        removals.waitForResult(remover);

        assertThat(script.readNode(0, "ring").size()).isEqualTo(21);
    }

    /** The upload precedes the slow links, because a call of the simulated loader would time out on them. */
    @Test
    void finishesLoadAtRoundTripOf500Millis() {
        startCluster(Planner.LOCAL);
        startWrites(0);
        removals.dropCalls(call -> {
            if (call instanceof StageRequest.SealEdges) {
                setRoundTrip(500);
            }
            return false;
        });

        BulkLoader loader = removals.loadEdges(List.of(createEdge("loaded", "hub")));

        assertThat(loader.isDone()).isTrue();
    }

    /** With 128 shards, requested rounds of shipping are 131 ms apart on average. */
    @Test
    void waitsForNoIntervalOfShippingInPause() {
        removals = ScriptedRemovals.createForPlanner(Planner.LOCAL_PAUSED, serverCount, 128);
        script = removals.script;
        removals.writeEdges(List.of(BRIDGE));
        writeInterval = Duration.ofMillis(2);
        isWriting = true;
        sendWrite();
        recordPauses();

        removals.waitForResult(removals.startRemoval(Selection.selectEdges(List.of(BRIDGE))));

        checkSinglePause(65);
    }

    /** A period starts with a version of its own. */
    @Test
    void startsNoPeriodOfExpiryInPause() {
        startCluster(Planner.FULL);
        var periodDays = OptionalDouble.of(200.0 / Duration.ofDays(1).toMillis());
        assertThat(removals.<Settings>callOperations((operations, callback) -> operations.changeSettings(
                                Map.of(Setting.EXPIRY_PERIOD_DAYS, periodDays), DEFAULT_TIMEOUT_MILLIS, callback))
                        .isSuccessful())
                .isTrue();
        startWrites(50);

        removals.waitForResult(removals.startRemoval(Selection.selectEdges(List.of(BRIDGE))));

        checkSinglePause(2000);
    }

    /** The root grants a long pause in parts, so it does not outlast a coordinator that stops renewing it. */
    @Test
    void resumesWritesSoonAfterLastRenewal() {
        startCluster(Planner.FULL);
        startWrites(260);
        Remover remover = removals.startRemoval(Selection.selectEdges(List.of(BRIDGE)));
        script.cluster.waitUntil("the pause begins", ScriptedRemovals.TIMEOUT, () -> firstPauseNanos != Long.MAX_VALUE);
        script.runFor(Duration.ofSeconds(1));
        removals.dropCalls(call -> call instanceof StageRequest.Pause || call instanceof StageRequest.AnySwitch);
        long pausedVersion = script.cluster.getStatuses().getFirst().version();

        script.runFor(Duration.ofMillis(3500));

        assertThat(script.cluster.getStatuses().getFirst().version()).isGreaterThan(pausedVersion);
        removals.stopDropping();
        removals.waitForResult(remover);
        assertThat(script.getCounter("aborted_switches")).isEqualTo(1);
    }

    /** The search advances by one node of each half in a round. */
    @Test
    void splitsLongChainInFirstAttempt() {
        serverCount = REMOTE_READ_SERVER_COUNT;
        startCluster(Planner.LOCAL);
        int halfLength = 1500;
        TextEdge middleEdge = createEdge("left0", "right0");
        removals.writeEdges(List.of(middleEdge));
        for (String prefix : List.of("left", "right")) {
            removals.loadEdges(IntStream.range(1, halfLength)
                    .mapToObj(index -> createEdge(prefix + index, prefix + (index - 1)))
                    .toList());
        }
        setRoundTrip(100);

        Remover remover = removals.startRemoval(Selection.selectEdges(List.of(middleEdge)));

        removals.waitForResult(remover);
        assertThat(remover.getRecord().attempt().number()).isEqualTo(1);
        assertThat(script.readNode(0, "left0").size()).isEqualTo(halfLength);
    }

    /** The long keys make 25,000 edges exceed the bytes that the local planner reads. */
    @Test
    void readsNoEdgeOfDenseRingInPause() {
        serverCount = REMOTE_READ_SERVER_COUNT;
        startCluster(Planner.LOCAL);
        String padding = "x".repeat(200);
        List<TextEdge> edges = new ArrayList<>(createStar("large", 400));
        IntStream.range(0, 25_000)
                .forEach(index ->
                        edges.add(createEdge("account" + index / 125 + padding, "device" + index % 125 + padding)));
        TextEdge bridge = createEdge("device0" + padding, "large0");
        edges.add(bridge);
        removals.loadEdges(edges);
        startWrites(2);
        int[] pausedReadCount = {0};
        removals.dropMessages(message -> {
            recordPause(message);
            if (firstPauseNanos != Long.MAX_VALUE
                    && message instanceof CallRequest call
                    && call.groupRequest() instanceof NeighborhoodRequest) {
                pausedReadCount[0]++;
            }
            return false;
        });

        removals.waitForResult(removals.startRemoval(Selection.selectEdges(List.of(bridge))));

        assertThat(pausedReadCount[0]).isZero();
        checkSinglePause(200);
        assertThat(script.readNode(0, "large").size()).isEqualTo(401);
    }

    private void startCluster(Planner planner) {
        removals = ScriptedRemovals.createForPlanner(planner, serverCount, 6);
        script = removals.script;
        removals.writeEdges(createStar("hub", 40));
        removals.writeEdges(createStar("ring", 20));
        removals.writeEdges(List.of(BRIDGE));
        removals.writeBan("ring5", true);
    }

    private void setRoundTrip(int roundTripMillis) {
        for (int senderId = 0; senderId < serverCount; senderId++) {
            for (int receiverId = 0; receiverId < serverCount; receiverId++) {
                if (senderId != receiverId) {
                    script.cluster
                            .getNetwork()
                            .setLinkDelay(senderId, receiverId, Duration.ofMillis(roundTripMillis / 2));
                }
            }
        }
    }

    private void startWrites(int roundTripMillis) {
        setRoundTrip(roundTripMillis);
        isWriting = true;
        sendWrite();
        script.runFor(Duration.ofSeconds(10)); // The timeouts adapt to the round trip.
        recordPauses();
    }

    private void recordPauses() {
        removals.dropMessages(message -> {
            recordPause(message);
            return false;
        });
    }

    private void recordPause(Message message) {
        long nowNanos = script.cluster.getScheduler().getNanoTime();
        if (message instanceof CallRequest call) {
            if (call.groupRequest() instanceof StageRequest.Pause pause && pause.timeoutMillis() > 0) {
                firstPauseNanos = Math.min(firstPauseNanos, nowNanos);
            } else if (call.groupRequest() instanceof StageRequest.AnySwitch) {
                lastSwitchNanos = Math.max(lastSwitchNanos, nowNanos);
            }
        }
    }

    private void sendWrite() {
        if (isWriting) {
            int index = writes.size();
            writes.add(script.client.writeEdges(
                    index % serverCount,
                    List.of(createEdge("payer" + index, "hub" + index % 40)),
                    List.of(),
                    DEFAULT_TIMEOUT_MILLIS));
            script.cluster.getScheduler().schedule(writeInterval.toNanos(), this::sendWrite);
        }
    }

    private void checkSinglePause(int maxPauseMillis) {
        isWriting = false;
        script.client.waitForAllCalls();
        assertThat(script.getCounter("aborted_switches")).isZero();
        assertThat(Duration.ofNanos(lastSwitchNanos - firstPauseNanos))
                .isPositive()
                .isLessThan(Duration.ofMillis(maxPauseMillis));
        setRoundTrip(0);
        script.recoverAndAudit();
    }
}
