package io.stitchgraph.simulation;

import static io.stitchgraph.protocol.api.RemovalRequest.REMOVED_EDGE_COUNT;
import static io.stitchgraph.protocol.api.RemovalRequest.REMOVED_NODE_COUNT;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.simulation.ScriptedRemovals.Planner;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** The steps of a removal, with faults and competing calls between them. The oracle checks every version afterwards. */
@Tag("slow")
class RemovalOperationTest {
    private static final Selection HUB = Selection.selectNodes(List.of("hub"), /* blocks= */ false);
    private static final int LEAF_COUNT = 20;

    /** In this time from the start of a pause, each shard reports writes without a shipment. */
    private static final Duration SHIPMENT_DELAY = Duration.ofMillis(30);

    private ScriptedRemovals removals;
    private ScriptedCluster script;

    /** The call before which a fault strikes. */
    enum Step {
        RESERVE(call -> call instanceof StageRequest.Reserve),
        RULES(call -> call instanceof StageRequest.AppendRules),
        PAUSE(ScriptedRemovals::holdsWrites),
        SWITCH(call -> call instanceof StageRequest.AnySwitch);

        @SuppressWarnings("ImmutableEnumChecker") // Each is stateless.
        final Predicate<GroupRequest> isCall;

        Step(Predicate<GroupRequest> isCall) {
            this.isCall = isCall;
        }
    }

    @CartesianTest
    void finishesAfterEveryServerLosesPower(@CartesianTest.Enum Planner planner, @CartesianTest.Enum Step step) {
        startCluster(planner);
        Remover remover = holdRemoval(HUB, step);

        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        removals.stopDropping();
        script.cluster.getServerIds().forEach(script.cluster::startServer);

        checkHubIsRemoved(remover);
        assertThat(remover.getRecord().attempt().number()).isGreaterThan(1);
    }

    @CartesianTest
    void finishesWithoutTheLeadersOfTheRootAndAShard(
            @CartesianTest.Enum Planner planner, @CartesianTest.Enum Step step) {
        startCluster(planner);
        Remover remover = holdRemoval(HUB, step);

        List.of(script.getLeaderId(ROOT), script.getLeaderId(0))
                .forEach(id -> script.getServer(id).crash());
        removals.stopDropping();
        removals.waitForResult(remover);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        checkHubIsRemoved(remover);
    }

    @CartesianTest
    void changesNothingWhenCancelled(@CartesianTest.Enum Planner planner, @CartesianTest.Enum Step step) {
        startCluster(planner);
        Remover remover = holdRemoval(Selection.selectNodes(List.of("hub"), /* blocks= */ true), step);

        remover.cancelRemoval();
        assertThat(removals.waitForEnd(remover).error()).isEqualTo("cancelled");
        removals.stopDropping();
        script.runFor(Duration.ofSeconds(3));
        removals.writeEdges(List.of(createEdge("late", "hub")));

        assertThat(script.readNode(0, "hub").size()).isEqualTo(LEAF_COUNT + 2);
        assertThat(LeftoverFiles.listPaths(script.cluster)).isEmpty();
        script.recoverAndAudit();
    }

    /** A ban of a banned node changes no label, so only the shard's log has it. */
    @CartesianTest
    void failsIfANodeIsBannedAfterTheRequest(
            @CartesianTest.Enum Planner planner, @CartesianTest.Values(booleans = {false, true}) boolean wasBanned) {
        startCluster(planner);
        removals.writeBan("hub", wasBanned);
        Remover remover = holdRemoval(HUB, Step.PAUSE);

        removals.writeBan("hub", true);
        removals.stopDropping();

        assertThat(removals.waitForEnd(remover).error())
                .contains("banned after the request")
                .doesNotContain("hub");
        assertThat(script.readNode(0, "hub0").bannedCount()).isEqualTo(1);
        checkHubIsRemoved(removals.startRemoval(HUB));
    }

    @ParameterizedTest
    @EnumSource
    void sharesOneVersionAmongTheWaitingRemovalsThatDoNotFail(Planner planner) {
        startCluster(planner);
        removals.writeEdges(createStar("other", 6));
        Remover first = holdRemoval(Selection.selectEdges(List.of(createEdge("other5", "other"))), Step.RESERVE);
        Remover hub = removals.startRemoval(HUB);
        Remover banned = removals.startRemoval(Selection.selectNodes(List.of("other0"), /* blocks= */ true));
        Remover cancelled = removals.startRemoval(Selection.selectNodes(List.of("other1"), /* blocks= */ false));
        Remover edges = removals.startRemoval(
                Selection.selectEdges(createStar("other", 4).subList(2, 4)));
        removals.writeBan("other0", true);
        removals.dropCalls(call -> (call instanceof StageRequest.SwitchFenced fenced ? fenced.removal() : call)
                        instanceof StageRequest.SwitchRemoval request
                && !request.sharingResults().isEmpty());
        removals.waitForResult(first);
        removals.waitForDrop();

        cancelled.cancelRemoval();
        assertThat(removals.waitForEnd(cancelled).error()).isEqualTo("cancelled");
        removals.stopDropping();

        assertThat(removals.waitForEnd(banned).error()).contains("banned after the request");
        assertThat(removals.waitForResult(edges).version())
                .isEqualTo(removals.waitForResult(hub).version());
        assertThat(removals.waitForResult(edges).counts()).containsEntry(REMOVED_EDGE_COUNT, 2L);
        assertThat(script.readNode(0, "other").size()).isEqualTo(4);
        checkHubIsRemoved(hub);
    }

    /** A listed edge that is absent at the plan may still be written, and merge two components. */
    @CartesianTest
    void pausesForEdgesThatSplitNothingOnlyIfOneIsAbsent(
            @CartesianTest.Enum(names = {"LOCAL", "LOCAL_PAUSED"}) Planner planner,
            @CartesianTest.Values(booleans = {false, true}) boolean listsAbsentEdge) {
        startCluster(planner);
        TextEdge redundant = createEdge("hub0", "hub1");
        TextEdge late = createEdge("late", "hub2");
        removals.writeEdges(List.of(redundant));
        Remover remover =
                holdRemoval(Selection.selectEdges(List.of(redundant, listsAbsentEdge ? late : redundant)), Step.RULES);
        removals.writeEdges(List.of(late));

        removals.dropCalls(call ->
                (call instanceof StageRequest.Pause || call instanceof StageRequest.SetFence) && !listsAbsentEdge);

        assertThat(removals.waitForResult(remover).counts())
                .containsEntry(REMOVED_EDGE_COUNT, listsAbsentEdge ? 2L : 1L);
        assertThat(script.readNode(0, "hub").size()).isEqualTo(LEAF_COUNT + (listsAbsentEdge ? 1 : 2));
        script.recoverAndAudit();
    }

    /** The edge is redundant before the removal, so no delta has it. */
    @ParameterizedTest
    @EnumSource
    void keepsPartsTogetherThatOnlyAnUnshippedEdgeConnects(Planner planner) {
        startCluster(planner);
        Remover remover = holdRemoval(HUB, Step.PAUSE);
        removals.dropCalls(Step.PAUSE.isCall.or(call -> call instanceof Shipment));
        removals.writeEdges(IntStream.range(1, LEAF_COUNT)
                .mapToObj(leaf -> createEdge("hub" + leaf, "hub" + (leaf - 1)))
                .toList());

        removals.dropCalls(call -> call instanceof Shipment);
        script.runFor(Duration.ofSeconds(3));
        assertThat(remover.isEnded()).isFalse();
        removals.writeEdges(List.of(createEdge("writes", "continue")));
        removals.stopDropping();
        removals.waitForResult(remover);

        assertThat(script.readNode(0, "hub0").size()).isEqualTo(LEAF_COUNT);
        script.recoverAndAudit();
    }

    /** Every entry then has writes, so the root must not hold back the reports that confirm shipments. */
    @ParameterizedTest
    @EnumSource
    void switchesInItsFirstPauseDuringContinuousWrites(Planner planner) {
        startCluster(planner);
        Remover remover = removals.startRemoval(HUB);
        writeUntilEnded(remover);

        assertThat(remover.isEnded()).isTrue();
        assertThat(script.getCounter("aborted_switches")).isZero();
        checkHubIsRemoved(remover);
    }

    /** The resent report begins at the shard's cut, so it overlaps the reports that the root holds back. */
    @Test
    void switchesInItsFirstPauseIfAReportAfterHeldReportsIsLost() {
        startCluster(Planner.LOCAL_PAUSED);
        Remover remover = holdRemoval(HUB, Step.PAUSE);
        long[] pauseStartNanos = {Long.MAX_VALUE};
        Set<Integer> shardIdsWithLostReport = new HashSet<>();
        removals.dropMessages(message -> {
            long nowNanos = script.cluster.getScheduler().getNanoTime();
            if (message instanceof CallRequest call && Step.PAUSE.isCall.test(call.groupRequest())) {
                pauseStartNanos[0] = Math.min(pauseStartNanos[0], nowNanos);
            }
            if (nowNanos - SHIPMENT_DELAY.toNanos() < pauseStartNanos[0]) {
                return message instanceof CallRequest call && call.groupRequest() instanceof Shipment;
            }
            return message instanceof RootCommand.Report report
                    && report.hasShipments()
                    && shardIdsWithLostReport.add(report.shardId());
        });
        writeUntilEnded(remover);
        removals.stopDropping();

        assertThat(shardIdsWithLostReport).isNotEmpty();
        checkHubIsRemoved(remover);
        assertThat(script.getCounter("aborted_switches")).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOCAL", "LOCAL_PAUSED"})
    void undoesLoadExceptForEdgesWrittenBeforeSinceAndDuringTheRemoval(Planner planner) {
        startCluster(planner);
        List<TextEdge> edges = createStar("loaded", 10);
        removals.writeEdges(edges.subList(0, 1));
        BulkLoader loader = removals.loadEdges(edges);
        removals.writeEdges(edges.subList(1, 2));
        removals.loadEdges(edges.subList(2, 3));
        removals.writeBan("loaded9", true);
        removals.dropCalls(Step.PAUSE.isCall);
        Remover remover = removals.startRemoval(Selection.selectLoad(loader), /* removesIsolatedNodes= */ true);
        removals.waitForDrop();
        removals.writeEdges(edges.subList(3, 4));
        removals.writeBan("loaded8", true);
        removals.stopDropping();

        assertThat(removals.waitForResult(remover).counts())
                .containsEntry(REMOVED_EDGE_COUNT, 6L)
                .containsEntry(REMOVED_NODE_COUNT, 4L);
        assertThat(Stream.of("loaded3", "loaded4", "loaded8", "loaded9")
                        .map(key -> script.readNode(0, key).size()))
                .containsExactly(5L, 0L, 1L, 1L);
        script.recoverAndAudit();
    }

    @Test
    void undoesLoadWhoseRecordHasLeftTheTable() {
        startCluster(Planner.LOCAL);
        BulkLoader loader = removals.loadEdges(createStar("loaded", 10));
        for (int index = 0; index <= OperationTable.MAX_ENDED_COUNT; index++) {
            removals.runAudit(script.firstVersion);
        }
        assertThat(removals.<Optional<OperationStatus>>callOperations((operations, callback) ->
                                operations.getOperation(loader.getId(), DEFAULT_TIMEOUT_MILLIS, callback))
                        .getResult())
                .isEmpty();

        assertThat(removals.waitForResult(removals.startRemoval(Selection.selectLoad(loader)))
                        .counts())
                .containsEntry(REMOVED_EDGE_COUNT, 10L);
        assertThat(sendRemoval("unknown", new RemovalRequest.Load(loader.getId() + "0"))
                        .describeFailure())
                .contains("INVALID_ARGUMENT", "loadOperationId");
        script.recoverAndAudit();
    }

    @Test
    void returnsTheSameOperationOnlyForTheSameRequestEvenAfterManyOthers() {
        startCluster(Planner.LOCAL);
        var absent = new RemovalRequest.Nodes(Keys.encodeKeys(List.of("absent")), false);
        String id = sendRemoval("request", absent).getResult().record().formatPublicId();
        for (int index = 0; index <= OperationTable.MAX_ENDED_COUNT; index++) {
            removals.runAudit(script.firstVersion);
        }
        ForcedVerificationTest.restartServers(script, script.getReplicaIds(ROOT));

        OperationRecord retried = sendRemoval("request", absent).getResult().record();

        assertThat(retried.formatPublicId()).isEqualTo(id);
        assertThat(removals.<Optional<OperationStatus>>callOperations(
                                (operations, callback) -> operations.getOperation(id, DEFAULT_TIMEOUT_MILLIS, callback))
                        .getResult()
                        .map(OperationStatus::record))
                .contains(retried);
        assertThat(retried.state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(sendRemoval("request", HUB.selector()).describeFailure())
                .contains("INVALID_ARGUMENT", "requestId", id);
    }

    @Test
    void refusesARemovalBeyondTheBytesThatTheRootHolds() {
        removals = new ScriptedRemovals(1, 1, 1, Planner.LOCAL.windowEntryCount);
        removals.script.cluster.getIncarnation(0).registerJob(OperationKind.REMOVAL, (_, _) -> () -> {});
        var edges = new RemovalRequest.Edges(Collections.nCopies(
                10_000, createEdge("s".repeat(250), "t".repeat(250)).toEdge()));
        List<String> ids = Stream.of("first", "second", "third")
                .map(name -> sendRemoval(name, edges).getResult().record().formatPublicId())
                .toList();

        assertThat(sendRemoval("fourth", edges).describeFailure()).contains("RESOURCE_EXHAUSTED", "16 MiB");
        assertThat(sendRemoval("third", edges).isSuccessful()).isTrue();
        var _ = removals.<Optional<OperationStatus>>callOperations((operations, callback) ->
                operations.cancelOperation(ids.getFirst(), "cancelled", DEFAULT_TIMEOUT_MILLIS, callback));
        assertThat(sendRemoval("fourth", edges).isSuccessful()).isTrue();
    }

    @Test
    void failsWithoutChangeIfItsRecordsDoNotFit() {
        startCluster(Planner.FULL);
        script.getServer(script.getFollowerIds(0).getFirst()).getMemory().setMaxIndexBytes(1);
        script.runFor(Duration.ofSeconds(3));

        assertThat(removals.waitForEnd(removals.startRemoval(HUB)).error()).contains("do not fit the memory");
        assertThat(script.readNode(0, "hub").size()).isEqualTo(LEAF_COUNT + 1);
    }

    /** The root and each shard have servers of their own, so every call of the coordinator to the root is a frame. */
    private void startCluster(Planner planner) {
        removals = ScriptedRemovals.createForPlanner(planner, 15, 3);
        script = removals.script;
        removals.writeEdges(createStar("hub", LEAF_COUNT));
    }

    private Remover holdRemoval(Selection selection, Step step) {
        removals.dropCalls(step.isCall);
        Remover remover = removals.startRemoval(selection);
        removals.waitForDrop();
        return remover;
    }

    /** Writes to every shard until remover has ended, for at most 1.2 s. */
    private void writeUntilEnded(Remover remover) {
        for (int index = 0; index < 3000 && !remover.isEnded(); index++) {
            var _ = script.sendEdge(script.getLeaderId(index % 3), "busy" + index % 7, "busy" + index % 5);
            script.runFor(Duration.ofNanos(400_000));
        }
    }

    private Call<OperationStatus> sendRemoval(String requestId, RemovalRequest.Selector selector) {
        return removals.callOperations((operations, callback) -> operations.startRemoval(
                requestId, new RemovalRequest(selector, false, false), DEFAULT_TIMEOUT_MILLIS, callback));
    }

    private void checkHubIsRemoved(Remover remover) {
        OperationResult result = removals.waitForResult(remover);
        assertThat(result.counts()).containsEntry(REMOVED_EDGE_COUNT, (long) LEAF_COUNT);
        assertThat(script.readNode(0, "hub").componentId()).isNull();
        assertThat(script.readNode(0, "hub0").size()).isEqualTo(1);
        assertThat(removals.runAudit(result.version()).get("componentCount"))
                .isGreaterThanOrEqualTo(removals.runAudit(result.version() - 1).get("componentCount") + LEAF_COUNT - 1);
        script.recoverAndAudit();
    }
}
