package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.api.SearchLimits;
import io.stitchgraph.protocol.block.BlockGroup;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.PartEnd;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Blocks of absent nodes, as a restore adds them. They reset no window, so only the root's own test stops a stale write. */
class BlockTest {
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final String JUNK = "address:junk";

    private ScriptedCluster script = new ScriptedCluster(1, 6, 3, 25, 1 << 16);
    private int requestCount;

    @Test
    void skipsBlockedNodesInEveryKindOfWriteUntilTheUnblock() {
        long blockVersion = blockKeys(List.of(JUNK));

        Components mixed = waitFor(sendEdges(
                1,
                List.of(createEdge("account:1", "card:1"), createEdge("account:1", JUNK), createEdge(JUNK, JUNK)),
                "account:1",
                JUNK));
        assertThat(mixed.skippedEdges()).containsExactly(1, 2);
        assertThat(mixed.nodes()).extracting(Components.NodeState::size).containsExactly(2L, 0L);
        Components skipped = waitFor(sendEdges(2, List.of(createEdge("account:2", JUNK)), "account:2", "card:1"));
        assertThat(skipped.skippedEdges()).containsExactly(0);
        assertThat(skipped.nodes()).extracting(Components.NodeState::size).containsExactly(0L, 2L);
        BanResult ban = waitFor(sendBans(3, "card:1", JUNK));
        assertThat(ban.blockedKeys()).map(Keys::decodeKey).containsExactly(JUNK);
        assertThat(ban.skippedKeys()).map(Keys::decodeKey).containsExactly(JUNK);
        waitFor(this.<Long>send(
                4,
                (service, callback) ->
                        service.writeNodes(Keys.encodeKeys(List.of(JUNK, "account:3")), TIMEOUT_MILLIS, callback)));
        assertThat(readSizes(JUNK, "account:3")).containsExactly(0L, 1L);

        OperationRecord unblock = unblockKey("first", JUNK);
        assertThat(unblock.result().version()).isGreaterThan(blockVersion);
        assertThat(unblock.result().counts()).containsEntry("nodeCount", 1L);
        for (int serverId : script.cluster.getServerIds()) {
            assertThat(waitFor(sendEdges(serverId, List.of(createEdge("user:" + serverId, JUNK))))
                            .skippedEdges())
                    .isEmpty();
        }
        assertThat(readSizes(JUNK)).containsExactly(7L);
    }

    @Test
    void failsSearchForBanFromBlockedKey() {
        waitFor(sendBans(0, "card:stolen"));
        long blockVersion = blockKeys(List.of("account:7"));
        var limits = new SearchLimits(4, 30, List.of(), 1000);

        for (int serverId : script.cluster.getServerIds()) {
            for (String source : List.of("account:7", "account:8")) {
                CheckResult check = waitFor(send(
                        serverId,
                        (service, callback) -> service.writeEdgesAndSearch(
                                List.of(createEdge(source, "card:stolen")),
                                Keys.encodeKeys(List.of("account:7", "account:absent", "card:stolen")),
                                new NearestBanQuery(limits, new ReadMode.Stale(2000)),
                                TIMEOUT_MILLIS,
                                callback)));
                assertThat(check.nearestBans())
                        .map(outcome -> outcome instanceof NearestBan.Answer answer
                                ? (Object) answer.path().isFound()
                                : ((NearestBan.Failure) outcome).code())
                        .containsExactly(ErrorCode.FAILED_PRECONDITION, false, true);
            }
        }
        assertThat(findPath(limits, ReadMode.FRESH, "account:absent", "account:7")
                        .getErrorCode())
                .isEqualTo(ErrorCode.FAILED_PRECONDITION);
        assertThat(findPath(limits, ReadMode.FRESH, "account:8", "account:7")
                        .getResult()
                        .path()
                        .isFound())
                .isTrue();

        long unblockVersion = unblockKey("first", "account:7").result().version();
        assertThat(LongStream.of(blockVersion - 1, blockVersion, unblockVersion - 1, unblockVersion)
                        .mapToObj(version -> findPath(limits, new ReadMode.Pinned(version), "account:7")
                                .isSuccessful()))
                .containsExactly(true, false, false, true);
    }

    /** The small steps make each shard answer several calls. */
    @Test
    void refusesBlockOfExistingNode() {
        script = ScriptedCluster.createWithKnobs(1, 3, 3, Map.of("probeStepNodeCount", 4, "probeStepCount", 3));
        waitFor(sendEdges(
                0,
                IntStream.range(0, 100)
                        .mapToObj(index -> createEdge("account:" + index, "card:" + index))
                        .toList()));

        for (String key : List.of("account:0", "card:50", "card:99")) {
            Call<OperationStatus> call = script.client.waitForCall(sendBlocks("block" + key, List.of(JUNK, key)));
            assertThat(call.getErrorCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        }

        assertThat(countStoredHashes(0)).isZero();
        blockKeys(List.of(JUNK, "card:100"));
        assertThat(countStoredHashes(0)).isEqualTo(2);
    }

    @Test
    void refusesRequestIdOfAnotherBlockUnblockOrAudit() {
        waitFor(sendBlocks("block", List.of(JUNK, "card:junk")));
        long version = unblockKey("unblock", JUNK).result().version();
        LongFunction<Call<OperationStatus>> sendAudit = auditVersion -> sendUnchecked((operations, callback) ->
                operations.startAudit("audit", new ReadMode.Pinned(auditVersion), TIMEOUT_MILLIS, callback));
        waitFor(sendAudit.apply(version));

        assertThat(List.of(
                        sendBlocks("block", List.of("device:junk")),
                        sendUnchecked((operations, callback) -> operations.unblockNodes(
                                "unblock", Keys.encodeKeys(List.of("card:junk")), TIMEOUT_MILLIS, callback)),
                        sendAudit.apply(version - 1)))
                .map(call -> script.client.waitForCall(call).describeFailure())
                .allMatch(failure -> failure.contains("has this requestId and another request"));
        waitFor(sendAudit.apply(version));
    }

    @Test
    void ignoresLateCopyOfUnblock() {
        blockKeys(List.of(JUNK));
        OperationRecord unblock = unblockKey("first", JUNK);
        blockKeys(List.of(JUNK));

        assertThat(unblockKey("first", JUNK)).isEqualTo(unblock);
        assertThat(waitFor(sendEdges(0, List.of(createEdge("account:1", JUNK)))).skippedEdges())
                .containsExactly(0);
    }

    @Test
    void isExactOnServerThatMissedTheBlockOrTheUnblock() {
        int serverId = script.findServerOutside(ScriptedCluster.ROOT);

        script.cluster.getNetwork().isolateServer(serverId);
        blockKeys(List.of(JUNK, "card:junk", "device:junk"));
        Call<Components> write =
                sendEdges(serverId, List.of(createEdge("account:1", "card:1"), createEdge("account:1", JUNK)));
        Call<BanResult> ban = sendBans(serverId, "card:junk");
        Call<Long> nodes = send(
                serverId,
                (service, callback) ->
                        service.writeNodes(Keys.encodeKeys(List.of("device:junk")), TIMEOUT_MILLIS, callback));
        script.cluster.getNetwork().healPartitions();

        assertThat(waitFor(write).skippedEdges()).containsExactly(1);
        assertThat(waitFor(ban).blockedKeys()).hasSize(1);
        waitFor(nodes);
        assertThat(readSizes("account:1", JUNK, "card:junk", "device:junk")).containsExactly(2L, 0L, 0L, 0L);

        script.cluster.getNetwork().isolateServer(serverId);
        unblockKey("first", JUNK);
        write = sendEdges(serverId, List.of(createEdge("account:1", JUNK)));
        script.cluster.getNetwork().healPartitions();
        assertThat(waitFor(write).skippedEdges()).isEmpty();
        assertThat(readSizes(JUNK)).containsExactly(3L);
    }

    @Test
    void loadsEdgeOfUnblockedNodeThroughServerThatMissedTheUnblock() {
        int serverId = script.findServerOutside(ScriptedCluster.ROOT);
        blockKeys(List.of(JUNK));
        String id = this.<OperationStatus>callOperations((operations, callback) -> operations.startLoad(
                        "load", 1, LoadPart.createUnfinished(1, 1, 0, 0), TIMEOUT_MILLIS, callback))
                .record()
                .formatPublicId();
        List<LoadBatch> batches = new ArrayList<>();
        BiConsumer<GraphService, Callback<LoadReceipts>> upload = (service, callback) -> {
            OperationService operations = service.getOperations();
            batches.add(LoadBatch.createFromEdges(operations.getPartitioner(), List.of(createEdge("account:1", JUNK))));
            operations.stageEdges(id, batches.getLast(), TIMEOUT_MILLIS, callback);
        };
        waitFor(send(serverId, upload));

        script.cluster.getNetwork().isolateServer(serverId);
        unblockKey("first", JUNK);
        Call<LoadReceipts> lateUpload = send(serverId, upload);
        script.runFor(Duration.ofMillis(20));
        script.cluster.getNetwork().healPartitions();
        waitFor(lateUpload);

        assertThat(batches).map(batch -> batch.getSkippedCount().get()).containsExactly(1, 0);
    }

    @Test
    void loadSkipsNodeThatIsBlockedAfterItHasComparedItsKeys() {
        boolean[] isCatchingUp = {false};
        script.cluster.getNetwork().setFilter((_, _, frame) -> {
            boolean isPause = ScriptedRemovals.containsMessage(
                    frame,
                    message ->
                            message instanceof CallRequest call && call.groupRequest() instanceof StageRequest.Pause);
            isCatchingUp[0] |= isPause;
            return !isPause;
        });
        String id = startLoad(List.of(createEdge("account:1", "card:1"), createEdge("account:1", JUNK)), () -> {});
        script.cluster.waitUntil("the load catches up", Duration.ofSeconds(10), () -> isCatchingUp[0]);

        blockKeys(List.of(JUNK));
        script.cluster.getNetwork().setFilter((_, _, _) -> true);

        assertThat(waitForLoad(id).state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(readSizes("account:1", JUNK)).containsExactly(2L, 0L);
    }

    /** One server misses the unblock and the retention, and another only the retention. */
    @Test
    void retentionPurgesEndedBlocksOnEveryServer() {
        blockKeys(List.of(JUNK, "card:junk"));
        int serverId = script.findServerOutside(ScriptedCluster.ROOT);
        script.runFor(Duration.ofSeconds(1));
        script.cluster.getNetwork().isolateServer(serverId);
        Retainer retainer = startRetention(unblockKey("first", JUNK).result().version());
        script.runFor(Duration.ofSeconds(1));
        script.cluster.getNetwork().healPartitions();
        script.cluster.waitUntil("the retention is done", ScriptedRemovals.TIMEOUT, retainer::isDone);

        checkPurgedBlocks();
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        checkPurgedBlocks();
        for (int id : script.cluster.getServerIds()) {
            assertThat(waitFor(sendEdges(
                                    id, List.of(createEdge("account:1", JUNK), createEdge("account:1", "card:junk"))))
                            .skippedEdges())
                    .containsExactly(1);
        }
    }

    @Test
    void removalUsesTheSecretOfBlocksThatItsCoordinatorHasMissed() {
        var removals = new ScriptedRemovals(1, 6, 3, 1 << 16);
        script = removals.script;
        removals.dropCalls(request -> request instanceof GroupRequest.ManageOperations(OperationRequest.ReadBlocks _));
        blockKeys(List.of(JUNK));

        Remover remover =
                removals.startRemoval(Remover.Selection.selectNodes(List.of("card:junk"), /* blocks= */ true));
        script.runFor(Duration.ofSeconds(1));
        removals.stopDropping();
        long version = removals.waitForResult(remover).version();

        BlockList list =
                callOperations((operations, callback) -> operations.readBlocks(version, TIMEOUT_MILLIS, callback));
        assertThat(list.getGroups()).map(BlockGroup::getCount).containsExactly(2);
    }

    @Test
    void purgesEndedBlocksOnlyAfterTheFinalization() {
        script = ScriptedCluster.createBeforeFinalization(1, 3, 3);
        blockKeys(List.of(JUNK, "card:junk"));
        long version = unblockKey("first", JUNK).result().version();
        script.cluster.waitUntil("the retention is done", ScriptedRemovals.TIMEOUT, startRetention(version)::isDone);
        assertThat(countStoredHashes(0)).isEqualTo(3);

        script.finalizeUpgrade();
        script.cluster.waitUntil("the retention is done", ScriptedRemovals.TIMEOUT, startRetention(version)::isDone);

        checkPurgedBlocks();
    }

    @Test
    void keepsManyBlocksThroughCheckpointsAndPowerLoss() {
        for (int part = 0; part < 3; part++) {
            blockKeys(IntStream.range(5000 * part, 5000 * (part + 1))
                    .mapToObj(index -> "ip:" + 7 * index)
                    .toList());
        }
        IntStream.range(0, 100)
                .forEach(index -> waitFor(sendEdges(0, List.of(createEdge("account:" + index, "card:" + index)))));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.getCounter("checkpoints_restored")).isPositive();

        List<Edge> edges = IntStream.range(0, 3000)
                .mapToObj(index -> createEdge("user:" + index, "ip:" + 30 * index))
                .toList();
        Call<Components> write = sendEdges(2, edges);
        for (int index = 0; index < 20; index++) {
            sendEdges(
                    2, List.of(createEdge("account:0", "card:0")), "card:0"); // Checks make the write yield in slices.
        }
        assertThat(waitFor(write).skippedEdges())
                .isEqualTo(IntStream.range(0, 3000)
                        .filter(index -> index % 7 == 0)
                        .boxed()
                        .toList());
    }

    @Test
    void skipsNodeThatIsBlockedBeforeOrDuringUpload() {
        List<Edge> edges = List.of(
                createEdge("account:1", "card:1"), createEdge("account:1", JUNK), createEdge(JUNK, "account:2"));
        OperationResult first = loadEdges(edges, () -> blockKeys(List.of(JUNK))).result();
        assertThat(first.counts()).containsEntry("edgeCount", 1L).containsEntry("nodeCount", 2L);
        assertThat(readSizes("account:1", JUNK, "account:2")).containsExactly(2L, 0L, 0L);
        assertThat(readEdgeVersions("account:1")).containsExactly(first.version());

        assertThat(loadEdges(edges, () -> {}).result().counts()).containsEntry("edgeCount", 1L);
        assertThat(readSizes("account:1", JUNK)).containsExactly(2L, 0L);

        unblockKey("first", JUNK);
        long version = waitFor(sendEdges(0, edges.subList(1, 2))).stamp().version();
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        assertThat(readEdgeVersions("account:1")).containsExactlyInAnyOrder(first.version(), version);
        assertThat(readEdgeVersions(JUNK)).containsExactly(version);
    }

    @Test
    void refusesBlocksAndRemovalsBeyondShareOfSmallestHeap() {
        waitFor(sendEdges(0, List.of(createEdge("account:1", "card:1"))));
        script.getServer(1).getMemory().setMaxHeapBytes(8 << 20);
        script.runFor(Duration.ofSeconds(2));

        assertThat(removeNodes(createKeys("first:", 1500)).state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(script.cluster.findStatus(1).orElseThrow().gauges().get("rule_limit_percent"))
                .isBetween(25L, 100L);
        assertThat(removeNodes(createKeys("second:", 5000)).error()).contains("the heap of server 1 has");
        BlockGroup group = BlockList.EMPTY
                .createBlock(createKeys("ip:", 30_000), new SplittableRandom(1))
                .groups()
                .getFirst();
        Call<OperationStatus> block = send(
                0,
                (service, callback) -> service.getOperations().addBlocks("large", group, 0, TIMEOUT_MILLIS, callback));
        assertThat(script.client.waitForCall(block).getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);

        blockKeys(List.of(JUNK));
        assertThat(removeNodes(Keys.encodeKeys(List.of("card:1"))).state()).isEqualTo(OperationRecord.State.DONE);
        assertThat(readSizes("account:1", "card:1")).containsExactly(1L, 0L);
    }

    @Test
    void reportsFastestGrowthOnRootLeader() {
        waitFor(sendEdges(
                0,
                IntStream.range(0, 900)
                        .mapToObj(index -> createEdge("account:" + index, "ip:old"))
                        .toList()));
        script.runFor(Duration.ofMinutes(11));
        waitFor(sendEdges(
                0,
                IntStream.range(0, 1200)
                        .mapToObj(index -> createEdge("account:" + index, "ip:old"))
                        .toList()));
        waitFor(sendEdges(
                0,
                IntStream.range(0, 150)
                        .mapToObj(index -> createEdge("account:" + index, JUNK))
                        .toList()));
        script.runFor(Duration.ofSeconds(100));

        assertThat(script.cluster
                        .findStatus(script.getLeaderId(ScriptedCluster.ROOT))
                        .orElseThrow()
                        .gauges())
                .containsEntry("hub_added_edges", 300L)
                .containsEntry("new_hub_added_edges", 150L);
        Hubs hubs = waitFor(send(
                1,
                (service, callback) ->
                        service.readHubs(Hubs.Order.GROWTH, 2, ReadMode.FRESH, TIMEOUT_MILLIS, callback)));
        assertThat(hubs.hubs())
                .map(hub -> Keys.decodeKey(hub.key()) + " " + hub.degree() + " " + hub.addedEdgeCount())
                .containsExactly("ip:old 1200 300", JUNK + " 150 150");
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "the gauge considers only the 20 fastest-growing nodes of each shard")
    void reportsNewHubBesideManyOldOnesThatGrowFaster() {
        waitFor(sendEdges(0, createCarrierEdges(0, 20)));
        script.runFor(Duration.ofMinutes(11));
        waitFor(sendEdges(0, createCarrierEdges(20, 35)));
        waitFor(sendEdges(
                0,
                IntStream.range(0, 12)
                        .mapToObj(index -> createEdge("mule:" + index, JUNK))
                        .toList()));
        script.runFor(Duration.ofSeconds(100));

        assertThat(script.cluster
                        .findStatus(script.getLeaderId(ScriptedCluster.ROOT))
                        .orElseThrow()
                        .gauges())
                .containsEntry("new_hub_added_edges", 12L);
    }

    /** Returns the edges of 100 carriers, each with its own accounts from startIndex to before endIndex. */
    private static List<Edge> createCarrierEdges(int startIndex, int endIndex) {
        return IntStream.range(100 * startIndex, 100 * endIndex)
                .mapToObj(index -> createEdge("account:" + index, "ip:" + index % 100))
                .toList();
    }

    private Retainer startRetention(long oldestVersion) {
        return new Retainer(
                script.cluster,
                script.client,
                new SplittableRandom(1),
                "retention" + requestCount++,
                oldestVersion,
                () -> true);
    }

    private void checkPurgedBlocks() {
        assertThat(script.cluster.getServerIds()).allMatch(serverId -> countStoredHashes(serverId) == 1);
    }

    private int countStoredHashes(int serverId) {
        long version = script.client
                .retryCall(() -> script.sendFreshRead(serverId, JUNK))
                .stamp()
                .version();
        BlockList list = waitFor(send(
                serverId,
                (service, callback) -> service.getOperations().readBlocks(version, TIMEOUT_MILLIS, callback)));
        return list.getEntries().stream()
                .mapToInt(entry -> entry.change().countHashes())
                .sum();
    }

    private OperationRecord loadEdges(List<Edge> edges, Runnable afterUpload) {
        return waitForLoad(startLoad(edges, afterUpload));
    }

    private String startLoad(List<Edge> edges, Runnable afterUpload) {
        String name = "load" + requestCount++;
        String id = this.<OperationStatus>callOperations((operations, callback) ->
                        operations.startLoad(name, 1, LoadPart.createUnfinished(1, 1, 0, 0), TIMEOUT_MILLIS, callback))
                .record()
                .formatPublicId();
        LoadReceipts receipts = callOperations((operations, callback) -> operations.stageEdges(
                id, LoadBatch.createFromEdges(operations.getPartitioner(), edges), TIMEOUT_MILLIS, callback));
        afterUpload.run();
        this.<Optional<OperationStatus>>callOperations((operations, callback) ->
                operations.finishPart(id, new PartEnd(1, edges.size(), receipts), TIMEOUT_MILLIS, callback));
        return id;
    }

    private OperationRecord waitForLoad(String id) {
        script.runFor(Duration.ofSeconds(10));
        return this.<Optional<OperationStatus>>callOperations(
                        (operations, callback) -> operations.getOperation(id, TIMEOUT_MILLIS, callback))
                .orElseThrow()
                .record();
    }

    private static List<byte[]> createKeys(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Keys.encodeKey(prefix + index))
                .toList();
    }

    private OperationRecord removeNodes(List<byte[]> keys) {
        String requestId = "removal" + requestCount++;
        var request = new RemovalRequest(
                new RemovalRequest.Nodes(keys, /* blocks= */ false),
                /* removesIsolatedNodes= */ false,
                /* isDryRun= */ false);
        BiConsumer<OperationService, Callback<OperationStatus>> start =
                (operations, callback) -> operations.startRemoval(requestId, request, TIMEOUT_MILLIS, callback);
        callOperations(start);
        script.runFor(Duration.ofSeconds(10));
        return callOperations(start).record();
    }

    private long blockKeys(List<String> keys) {
        return waitFor(sendBlocks("block" + requestCount++, keys))
                .record()
                .result()
                .version();
    }

    private Call<OperationStatus> sendBlocks(String requestId, List<String> keys) {
        BlockGroup group = BlockList.EMPTY
                .createBlock(Keys.encodeKeys(keys), new SplittableRandom(1))
                .groups()
                .getFirst();
        return sendUnchecked(
                (operations, callback) -> operations.addBlocks(requestId, group, 0, TIMEOUT_MILLIS, callback));
    }

    private Call<OperationStatus> sendUnchecked(BiConsumer<OperationService, Callback<OperationStatus>> call) {
        return script.client.sendUncheckedCall(
                "operation",
                script.getLeaderId(ScriptedCluster.ROOT),
                TIMEOUT_MILLIS,
                (service, callback) -> call.accept(service.getOperations(), callback));
    }

    private OperationRecord unblockKey(String requestId, String key) {
        return this.<OperationStatus>callOperations((operations, callback) ->
                        operations.unblockNodes(requestId, Keys.encodeKeys(List.of(key)), TIMEOUT_MILLIS, callback))
                .record();
    }

    private <T> T callOperations(BiConsumer<OperationService, Callback<T>> call) {
        return waitFor(send(
                script.getLeaderId(ScriptedCluster.ROOT),
                (service, callback) -> call.accept(service.getOperations(), callback)));
    }

    private Call<PathResult> findPath(SearchLimits limits, ReadMode mode, String... keys) {
        var query = new PathQuery(Keys.encodeKeys(List.of(keys)), null, limits);
        return script.client.waitForCall(
                send(1, (service, callback) -> service.findPath(query, mode, TIMEOUT_MILLIS, callback)));
    }

    private List<Long> readEdgeVersions(String key) {
        var start = new ListingStart.Node(Keys.encodeKey(key), false, ReadMode.FRESH);
        Page<VersionedEdge> page =
                waitFor(send(0, (service, callback) -> service.listNeighbors(start, 100, TIMEOUT_MILLIS, callback)));
        return page.items().stream().map(VersionedEdge::version).toList();
    }

    private List<Long> readSizes(String... keys) {
        Components result = waitFor(send(
                0,
                (service, callback) -> service.readComponents(
                        Keys.encodeKeys(List.of(keys)), ReadMode.FRESH, TIMEOUT_MILLIS, callback)));
        return result.nodes().stream().map(Components.NodeState::size).toList();
    }

    private Call<Components> sendEdges(int serverId, List<Edge> edges, String... checkKeys) {
        return send(
                serverId,
                (service, callback) ->
                        service.writeEdges(edges, Keys.encodeKeys(List.of(checkKeys)), TIMEOUT_MILLIS, callback));
    }

    private Call<BanResult> sendBans(int serverId, String... keys) {
        var request = new BanRequest(Keys.encodeKeys(List.of(keys)), true, OptionalLong.empty(), "");
        return send(serverId, (service, callback) -> service.writeBans(request, TIMEOUT_MILLIS, callback));
    }

    private <T> Call<T> send(int serverId, BiConsumer<GraphService, Callback<T>> request) {
        return script.client.sendCall("request", serverId, TIMEOUT_MILLIS, request);
    }

    private <T> T waitFor(Call<T> call) {
        assertThat(script.client.waitForCall(call).isSuccessful())
                .as(call::describeFailure)
                .isTrue();
        return call.getResult();
    }

    private static Edge createEdge(String source, String target) {
        return new Edge(Keys.encodeKey(source), Keys.encodeKey(target), Keys.encodeKey("link"));
    }
}
