package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
    private static final double DAYS_PER_SECOND = 1.0 / Duration.ofDays(1).toSeconds();

    private final ScriptedRemovals removals = new ScriptedRemovals(1, 3, 3, 1 << 14);
    private final ScriptedCluster script = removals.script;

    @Test
    void removesOnlyTheEdgesThatNoWriteOrLoadHasRenewed() {
        changeSetting(Setting.EXPIRY_PERIOD_DAYS, 1);
        List<TextEdge> edges = createStar("hub", 90);
        removals.writeEdges(edges);
        script.runFor(Duration.ofSeconds(2));
        long lastSeenNanos = getNanoTime();
        removals.loadEdges(edges.subList(0, 30));
        // Merges of the load's runs precede any shipment that could tell the stores of its period.
        script.runFor(Duration.ofSeconds(30));
        removals.writeEdges(edges.subList(30, 60));
        removals.writeBan("hub89", true);

        OperationResult result = removals.waitForResult(
                removals.startRemoval(Selection.selectLastSeenBefore(lastSeenNanos), /* removesIsolatedNodes= */ true));

        assertThat(result.counts()).containsEntry("removedEdgeCount", 30L).containsEntry("removedNodeCount", 29L);
        assertThat(script.readNode(0, "hub").size()).isEqualTo(61);
        script.recoverAndAudit();
    }

    @Test
    void roundsDownByLessThanAWeekByDefault() {
        removals.writeEdges(createStar("old", 5));
        long writeNanos = getNanoTime();
        script.cluster.getServerIds().forEach(id -> script.getServer(id).setWallClockError(Duration.ofDays(7)));
        script.runFor(Duration.ofSeconds(5));

        assertThat(countExpiredEdges(writeNanos - Duration.ofSeconds(1).toNanos()))
                .isZero();
        assertThat(countExpiredEdges(writeNanos + Duration.ofDays(7).toNanos())).isEqualTo(5);
    }

    @Test
    void returnsTheSameOperationToARetryAfterAnotherPeriodHasStarted() {
        removals.writeEdges(createStar("old", 5));
        script.runFor(Duration.ofSeconds(1));
        var request =
                new RemovalRequest(Selection.selectLastSeenBefore(getNanoTime()).selector(), false, true);
        Supplier<Long> startRemoval = () -> removals.<OperationStatus>callOperations((service, callback) ->
                        service.startRemoval("retried", request, DEFAULT_TIMEOUT_MILLIS, callback))
                .getResult()
                .record()
                .id();
        long operationId = startRemoval.get();
        changeSetting(Setting.EXPIRY_PERIOD_DAYS, 1);
        script.runFor(Duration.ofSeconds(5));

        assertThat(startRemoval.get()).isEqualTo(operationId);
    }

    @Test
    void expiresEdgesRoutinelyThroughRestarts() {
        changeSetting(Setting.EDGE_LIFETIME_DAYS, 20);
        removals.writeEdges(createStar("old", 10));
        for (int second = 0; second < 30; second++) {
            if (second < 15) {
                assertThat(script.readNode(0, "old").size()).isEqualTo(11);
            }
            removals.writeEdges(createStar("renewed", 10));
            if (second == 20) {
                script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
                script.cluster.getServerIds().forEach(script.cluster::startServer);
                script.cluster.waitUntilReady();
            }
            script.runFor(Duration.ofSeconds(1));
        }

        assertThat(script.readNode(0, "old").size()).isZero();
        assertThat(script.readNode(0, "renewed").size()).isEqualTo(11);
        script.runFor(Duration.ofSeconds(25));
        assertThat(script.readNode(0, "renewed").size()).isZero();
    }

    @Test
    void repeatsACancelledExpiryOnAnIdleCluster() {
        removals.writeEdges(createStar("hub", 10));
        removals.dropCalls(request -> request instanceof StageRequest.Reserve);
        changeSetting(Setting.EDGE_LIFETIME_DAYS, 10);
        script.runFor(Duration.ofSeconds(20));
        for (int count = 0; count < 5; count++) {
            for (OperationStatus status : listOperations()) {
                removals.<Optional<OperationStatus>>callOperations((service, callback) -> service.cancelOperation(
                                status.record().formatPublicId(), "cancelled", DEFAULT_TIMEOUT_MILLIS, callback))
                        .getResult();
            }
            script.runFor(Duration.ofSeconds(1));
        }
        assertThat(script.readNode(0, "hub").size()).isEqualTo(11);

        removals.stopDropping();
        script.runFor(Duration.ofSeconds(20));

        assertThat(script.readNode(0, "hub").size()).isZero();
        assertThat(listOperations())
                .filteredOn(status -> status.record().state() == OperationRecord.State.DONE)
                .extracting(status -> status.record().definition().tag())
                .as("the periods that have expired")
                .doesNotHaveDuplicates();
    }

    @Test
    void expiresNothingByOneClockThatIsFarAhead() {
        changeSetting(Setting.EDGE_LIFETIME_DAYS, Duration.ofDays(30).toSeconds());
        removals.writeEdges(createStar("hub", 10));
        script.getServer(script.getLeaderId(ScriptedCluster.ROOT)).setWallClockError(Duration.ofDays(1000));
        script.runFor(Duration.ofSeconds(20));
        assertThat(script.readNode(0, "hub").size()).isEqualTo(11);

        script.cluster.getServerIds().forEach(id -> script.getServer(id).setWallClockError(Duration.ofDays(34)));
        script.runFor(Duration.ofSeconds(20));
        assertThat(script.readNode(0, "hub").size()).isEqualTo(11);

        changeSetting(Setting.EDGE_LIFETIME_DAYS, 30);
        script.runFor(Duration.ofSeconds(20));
        assertThat(script.readNode(0, "hub").size()).isZero();
    }

    /**
     * After an outage, two of three servers return, and one has a clock that stood still. Its reading is not before any
     * version's time, like that of any clock at an upgrade.
     */
    @ParameterizedTest
    @CsvSource({"0, EDGE_LIFETIME_DAYS", "1, EDGE_LIFETIME_DAYS", "0, HISTORY_DAYS", "1, HISTORY_DAYS"})
    void deletesNothingEarlyByOneOfTwoClocksThatIsBehind(int wrongId, Setting setting) {
        changeSetting(setting, Duration.ofDays(30).toSeconds());
        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        Duration outage = Duration.ofDays(100);
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).setWallClockError(id == wrongId ? Duration.ZERO : outage));
        List.of(0, 1).forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));
        long version = removals.writeEdges(createStar("hub", 10));
        script.runFor(Duration.ofSeconds(10));
        removals.writeEdges(createStar("later", 10));
        script.runFor(Duration.ofSeconds(10));

        script.cluster.startServer(2);
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.readNode(0, "hub").size()).isEqualTo(11);
        assertThat(script.cluster.getStatuses()).allMatch(status -> status.oldestVersion() < version);
    }

    /** Each renewal is followed by enough writes for merges, before the round that has to find it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void keepsTheEdgesThatAreRenewedWhileItRuns(int starCount) {
        changeSetting(Setting.EXPIRY_PERIOD_DAYS, 1);
        List<TextEdge> edges = IntStream.range(0, starCount)
                .boxed()
                .flatMap(index -> createStar("hub" + index + ":", 200).stream())
                .toList();
        removals.writeEdges(edges);
        script.runFor(Duration.ofSeconds(3));
        removals.dropCalls(request -> request instanceof StageRequest.AppendRules);
        Remover remover = removals.startRemoval(Selection.selectLastSeenBefore(getNanoTime()));
        removals.waitForDrop();
        removals.writeEdges(edges.subList(0, edges.size() / 2));
        IntStream.range(0, 30).forEach(index -> removals.writeEdges(createStar("filler" + index + ":", 100)));
        script.runFor(Duration.ofSeconds(1));
        removals.stopDropping();

        OperationResult result = removals.waitForResult(remover);

        assertThat(remover.getRecord().attempt().number()).isOne();
        assertThat(result.counts()).containsEntry("removedEdgeCount", edges.size() / 2L);
        removals.runAudit(result.version());
    }

    private List<OperationStatus> listOperations() {
        return removals.<List<OperationStatus>>callOperations(
                        (service, callback) -> service.listOperations(DEFAULT_TIMEOUT_MILLIS, callback))
                .getResult();
    }

    private long countExpiredEdges(long lastSeenNanos) {
        return removals.waitForResult(removals.startRemoval(Selection.selectLastSeenBefore(lastSeenNanos)))
                .counts()
                .get("removedEdgeCount");
    }

    private void changeSetting(Setting setting, long seconds) {
        Settings settings = removals.<Settings>callOperations((service, callback) -> service.changeSettings(
                        Map.of(setting, OptionalDouble.of(seconds * DAYS_PER_SECOND)),
                        DEFAULT_TIMEOUT_MILLIS,
                        callback))
                .getResult();
        assertThat(settings.findMillis(setting)).hasValue(seconds * 1000);
    }

    private long getNanoTime() {
        return script.cluster.getScheduler().getNanoTime();
    }
}
