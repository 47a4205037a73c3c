package io.stitchgraph.simulation;

import static io.stitchgraph.protocol.placement.Placement.ROOT;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and faults while a removal fences its keys. The oracle checks every version afterwards. */
@Tag("slow")
class KeyFenceTest {
    private static final TextEdge BRIDGE = createEdge("ring0", "hub0");
    private static final Selection BRIDGE_SELECTION = Selection.selectEdges(List.of(BRIDGE));

    /** The hub's component stays below the heavy threshold of 8 nodes, so the root has it only in its window. */
    private static final int HUB_SIZE = 4;

    private static final int RING_SIZE = 2;
    private static final int WINDOW_ENTRY_COUNT = 128;

    private ScriptedRemovals removals;
    private ScriptedCluster script;

    @AfterEach
    void checkHistory() {
        removals.stopDropping();
        script.recoverAndAudit();
    }

    @Test
    void delaysOnlyWritesThatNameFencedKeys() {
        startCluster();
        Remover remover = holdSwitch(Selection.selectNodes(List.of("ring0", "absent"), /* blocks= */ false));

        List<Call<?>> fenced = List.of(
                script.sendEdge(0, "ring", "late"),
                script.sendEdge(0, "hub1", "absent"),
                script.client.writeBans(0, List.of("ring"), true, DEFAULT_TIMEOUT_MILLIS));
        List<Call<?>> others = List.of(
                script.sendEdge(0, "hub0", "payer"),
                script.client.writeBans(0, List.of("hub0"), true, DEFAULT_TIMEOUT_MILLIS),
                script.sendFreshRead(0, "ring"));
        script.runFor(Duration.ofMillis(300));

        assertThat(others).allMatch(Call::isSuccessful);
        assertThat(fenced).noneMatch(Call::isDone);
        finishFirstAttempt(remover);
        assertThat(fenced).allMatch(call -> script.client.waitForCall(call).isSuccessful());
        checkTotals("ring", 2, 1);
        checkTotals("hub", HUB_SIZE + 2, 1);
    }

    @Test
    void delaysWriteOfFencedNodeUntilTheRemovalIsCancelled() {
        startCluster();
        Remover remover = holdSwitch(BRIDGE_SELECTION);

        Call<Long> write = script.client.sendCall(
                "writeNodes",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) ->
                        service.writeNodes(Keys.encodeKeys(List.of("ring")), DEFAULT_TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofMillis(300));

        assertThat(write.isDone()).isFalse();
        remover.cancelRemoval();
        assertThat(script.client.waitForCall(write).isSuccessful()).isTrue();
    }

    @Test
    void admitsOtherWritesBesideFloodOfFencedOnes() {
        startCluster();
        Remover remover = holdSwitch(BRIDGE_SELECTION);
        for (int count = 0; count < 1000; count++) {
            var _ = script.sendEdge(0, "ring", "ring0");
        }
        script.runFor(Duration.ofMillis(200));

        List<Call<Components>> others = Stream.generate(() -> script.sendEdge(0, "hub", "payer"))
                .limit(100)
                .toList();

        assertThat(others).allMatch(call -> script.client.waitForCall(call).isSuccessful());
        finishFirstAttempt(remover);
    }

    /** The ban expires, and its next attempt reaches the shard's leader before that has logged the expiry. */
    @Test
    void repeatsBanThatTheSwitchExpiresWithoutATimeout() {
        startCluster();
        Remover remover = holdSwitch(BRIDGE_SELECTION);
        removals.dropMessages(message -> message instanceof RootCommand.Report);
        Call<?> ban = script.client.writeBans(0, List.of("hub"), true, DEFAULT_TIMEOUT_MILLIS);
        removals.waitForResult(remover);

        boolean[] isExpired = {false};
        removals.dropMessages(message -> {
            isExpired[0] |= message instanceof CallResponse response
                    && response.status() == CallResponse.Status.RESOLVE_AGAIN
                    && response.payload().length() == 0;
            return false;
        });
        script.cluster.waitUntil("the ban expires", ScriptedRemovals.TIMEOUT, () -> isExpired[0]);
        script.runFor(Duration.ofMillis(50));

        assertThat(ban.isSuccessful()).isTrue();
    }

    /** No part is detached: the banned node keeps its label, and the other end is removed. */
    @Test
    void delaysUnbanOfIsolatedNodeAndWriteOfAbsentListedEdge() {
        startCluster();
        TextEdge pair = createEdge("banned", "other");
        TextEdge absent = createEdge("ring", "hub");
        removals.writeEdges(List.of(pair));
        removals.writeBan("banned", true);
        removals.dropCalls(call -> call instanceof StageRequest.AnySwitch);
        Remover remover =
                removals.startRemoval(Selection.selectEdges(List.of(pair, absent)), /* removesIsolatedNodes= */ true);
        removals.waitForDrop();

        List<Call<?>> fenced = List.of(
                script.client.writeBans(0, List.of("banned"), false, DEFAULT_TIMEOUT_MILLIS),
                script.sendEdge(0, absent.source(), absent.target()));
        script.runFor(Duration.ofMillis(300));

        assertThat(fenced).noneMatch(Call::isDone);
        finishFirstAttempt(remover);
        assertThat(fenced).allMatch(call -> script.client.waitForCall(call).isSuccessful());
        checkTotals("banned", 1, 0);
        checkTotals("other", 0, 0);
    }

    /** The edge is redundant at its lookups, so the root sees nothing of it but their version. */
    @Test
    void expiresWriteThatWasResolvedBeforeTheFence() {
        startCluster();
        int gatewayId = script.getLeaderId(ROOT);
        removals.dropCalls(call -> call instanceof GroupRequest.Append || call instanceof StageRequest.AnySwitch);
        Call<Components> write = script.sendEdge(gatewayId, "ring", "hub");
        removals.waitForDrop();
        Remover remover = holdSwitch(BRIDGE_SELECTION, /* dropsAppends= */ true);

        removals.dropCalls(call -> call instanceof StageRequest.AnySwitch);
        script.runFor(Duration.ofMillis(800));

        assertThat(write.isDone()).isFalse();
        finishFirstAttempt(remover);
        script.client.waitForCall(write);
        checkTotals("ring", HUB_SIZE + RING_SIZE, 0);
    }

    /** With many further writes, the window has forgotten the merges, and the coordinator reads the totals again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2 * WINDOW_ENTRY_COUNT})
    void takesPartsFromComponentsThatHaveMergedSinceThePlan(int furtherEdgeCount) {
        startCluster();
        removals.writeEdges(createStar("other", 2));
        removals.writeBan("ring", true);
        TextEdge otherEdge = createEdge("other0", "other");
        Remover remover = holdSwitch(Selection.selectEdges(List.of(BRIDGE, otherEdge)));

        removals.writeBan("other1", true);
        removals.writeEdges(List.of(createEdge("other", "hub")));
        for (int index = 0; index < furtherEdgeCount; index += 32) {
            removals.writeEdges(createStar("further" + index + ":", 64));
        }

        finishFirstAttempt(remover);
        checkTotals("hub", HUB_SIZE + 2, 1);
        checkTotals("ring", RING_SIZE, 1);
        checkTotals("other0", 1, 0);
    }

    @Test
    void keepsFenceAcrossChangeOfTheRootsLeaderAndRestartOfReplicas() {
        startCluster();
        Remover remover = holdSwitch(BRIDGE_SELECTION);
        int coordinatorId = findCoordinatorId();

        List<Integer> restartedIds = Stream.concat(
                        Stream.of(script.getLeaderId(ROOT)),
                        IntStream.range(0, 3)
                                .mapToObj(shardId ->
                                        script.getFollowerIds(shardId).getFirst()))
                .filter(id -> id != coordinatorId)
                .toList();
        restartedIds.forEach(id -> script.getServer(id).crash());
        restartedIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofMillis(900));
        List<Call<Components>> writes = restartedIds.stream()
                .map(id -> script.sendEdge(id, "ring", "hub"))
                .toList();
        script.runFor(Duration.ofMillis(400));

        assertThat(writes).noneMatch(Call::isDone);
        finishFirstAttempt(remover);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsFenceSoonIfItsCoordinatorCrashesOrCannotSwitch(boolean crashes) {
        startCluster();
        Remover remover = holdSwitch(BRIDGE_SELECTION);
        Call<Components> write = script.sendEdge(script.getLeaderId(ROOT), "ring", "late");
        if (crashes) {
            script.getServer(findCoordinatorId()).crash();
        }

        script.runFor(Duration.ofMillis(2300));

        assertThat(write.isSuccessful()).isTrue();
        removals.stopDropping();
        removals.waitForResult(remover);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        checkTotals("ring", RING_SIZE + 1, 0);
    }

    /** Each fence lacks the newest node of the chain. */
    @Test
    void detachesChainThatOutgrowsEveryFence() {
        startCluster();
        removals.writeEdges(createStar("hub", 1000));
        removals.writeEdges(List.of(createEdge("chain0", "ring")));
        removals.dropCalls(ScriptedRemovals::holdsWrites);
        Remover remover = removals.startRemoval(BRIDGE_SELECTION);
        int length = 0;
        for (; length < 4; length++) {
            removals.waitForDrop();
            removals.writeEdges(List.of(createEdge("chain" + (length + 1), "chain" + length)));
            int number = length + 1;
            removals.dropCalls(call -> call instanceof StageRequest.SetFence fence && fence.number() > number);
        }
        removals.dropCalls(call -> call instanceof StageRequest.Pause);
        removals.waitForDrop();
        removals.writeEdges(List.of(createEdge("unfenced", "ring")));

        finishFirstAttempt(remover);
        checkTotals("ring", RING_SIZE + length + 2, 0);
    }

    /** A sparse graph keeps splitting, and most writes name a key that is about to be fenced, or the rest of its component. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void equalsOracleBesideDenseWrites(int seed) {
        removals = new ScriptedRemovals(seed, 5, 3, 64);
        script = removals.script;
        var random = new SplittableRandom(seed);
        // Lost calls let writes come between the steps, and delay writes across them.
        removals.dropCalls(call ->
                (call instanceof StageRequest.ForRoot || call instanceof GroupRequest.Append) && random.nextBoolean());
        List<TextEdge> edges = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            int firstKey = 30 * round;
            Supplier<String> drawKey = () -> "key" + (firstKey + random.nextInt(60));
            Supplier<TextEdge> drawEdge = () -> createEdge(drawKey.get(), drawKey.get());
            edges.addAll(Stream.generate(drawEdge).limit(12).toList());
            removals.writeEdges(List.copyOf(edges.subList(edges.size() - 12, edges.size())));
            Remover remover = removals.startRemoval(
                    random.nextBoolean()
                            ? Selection.selectNodes(
                                    Stream.generate(drawKey).limit(3).toList(), /* blocks= */ false)
                            : Selection.selectEdges(Stream.concat(
                                            edges.reversed().stream().limit(20).filter(_ -> random.nextInt(4) == 0),
                                            Stream.of(drawEdge.get()))
                                    .toList()),
                    random.nextBoolean());
            for (int count = 0; count < 30 && !remover.isEnded(); count++) {
                int serverId = random.nextInt(5);
                if (random.nextInt(3) == 0) {
                    var _ = script.client.writeBans(
                            serverId, List.of(drawKey.get()), random.nextBoolean(), DEFAULT_TIMEOUT_MILLIS);
                } else {
                    edges.add(drawEdge.get());
                    var _ = script.client.writeEdges(
                            serverId, List.of(edges.getLast()), List.of(drawKey.get()), DEFAULT_TIMEOUT_MILLIS);
                }
                script.runFor(Duration.ofNanos(random.nextLong(30_000_000)));
            }
            removals.waitForEnd(remover);
            script.client.waitForAllCalls();
        }

        assertThat(script.getCounter("fenced_write_retries")).isPositive();
        removals.runAudit(removals.writeEdges(List.of(createEdge("last", "last"))));
    }

    static IntStream streamSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("fenceSeedCount", 4));
    }

    /** The root and each shard have servers of their own, so every call of the coordinator to the root is a frame. */
    private void startCluster() {
        removals = new ScriptedRemovals(1, 15, 3, WINDOW_ENTRY_COUNT);
        script = removals.script;
        removals.writeEdges(createStar("hub", HUB_SIZE - 1));
        removals.writeEdges(List.of(createEdge("ring0", "ring"), BRIDGE));
        script.runFor(Duration.ofSeconds(1));
    }

    private Remover holdSwitch(Selection selection) {
        return holdSwitch(selection, /* dropsAppends= */ false);
    }

    private Remover holdSwitch(Selection selection, boolean dropsAppends) {
        boolean[] isSent = {false};
        removals.dropCalls(call -> {
            isSent[0] |= call instanceof StageRequest.SwitchFenced;
            return call instanceof StageRequest.AnySwitch || (dropsAppends && call instanceof GroupRequest.Append);
        });
        Remover remover = removals.startRemoval(selection);
        script.cluster.waitUntil("the switch is sent", ScriptedRemovals.TIMEOUT, () -> isSent[0]);
        return remover;
    }

    private int findCoordinatorId() {
        return removals.<List<OperationStatus>>callOperations(
                        (operations, callback) -> operations.listOperations(DEFAULT_TIMEOUT_MILLIS, callback))
                .getResult()
                .getFirst()
                .record()
                .attempt()
                .coordinatorId();
    }

    private void finishFirstAttempt(Remover remover) {
        removals.stopDropping();
        removals.waitForResult(remover);
        assertThat(remover.getRecord().attempt().number()).isEqualTo(1);
    }

    private void checkTotals(String key, long size, long bannedCount) {
        Components.NodeState node = script.readNode(0, key);
        assertThat(List.of(node.size(), node.bannedCount())).as(key).containsExactly(size, bannedCount);
    }
}
