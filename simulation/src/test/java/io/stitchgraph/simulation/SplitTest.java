package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BareNode;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Components.NodeState;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.simulation.ScriptedRemovals.Planner;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What gateways, shards and the root have learned before a removal must not outlive it. */
@ParameterizedClass
@EnumSource(names = {"LOCAL", "LOCAL_PAUSED"})
class SplitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int HEAVY_THRESHOLD = 8;

    private final ScriptedCluster script;
    private final RecordingClient client;
    private final OperationCaller caller;

    /** It hosts no shard, so all its lookups and appends are frames. */
    private final int gatewayId;

    private int operationCount;

    SplitTest(Planner planner) {
        script = ScriptedRemovals.createForPlanner(planner, 9, 2).script;
        client = script.client;
        caller = new OperationCaller(script.cluster, client, new SplittableRandom(1));
        gatewayId = script.findServerOutside(0);
    }

    @AfterEach
    void checkHistory() {
        stopDropping();
        script.recoverAndAudit();
    }

    @Test
    void resolvesRedundantEdgeAgainAfterItsEndsAreSplit() {
        writeEdges(List.of(createEdge("a", "b"), createEdge("b", "c")));
        script.runFor(Duration.ofSeconds(1));
        dropMessages(SplitTest::isAppend);
        Call<Components> write = script.sendEdge(gatewayId, "a", "c");
        script.runFor(Duration.ofMillis(50));

        removeEdges(createEdge("b", "c"));
        assertThat(write.isDone()).isFalse();
        stopDropping();

        assertThat(client.waitForCall(write).getResult().nodes().getFirst().size())
                .isEqualTo(3);
    }

    @Test
    void storesEarlierPartsOfWriteAgainIfRemovalPrecedesItsLastPart() {
        List<TextEdge> edges = new ArrayList<>(List.of(createEdge("a", "b")));
        IntStream.range(0, 3000).forEach(index -> edges.add(createEdge("x".repeat(240) + index, "hub")));
        int[] appendCount = {0};
        dropMessages(message -> isAppend(message) && appendCount[0]++ > 0);
        Call<Components> write = client.writeEdges(gatewayId, edges, List.of("a"), 30_000);
        script.runFor(Duration.ofMillis(300));
        assertThat(readNode("a").size()).isEqualTo(2);

        removeNodes("a");
        assertThat(write.isDone()).isFalse();
        stopDropping();

        assertThat(client.waitForCall(write).getResult().nodes().getFirst().size())
                .isEqualTo(2);
    }

    @Test
    void storesEarlierSlicesOfWriteAgainIfRemovalPrecedesItsLastSlice() {
        List<TextEdge> edges = new ArrayList<>(List.of(createEdge("a", "b"), createEdge("a", "blocked")));
        edges.addAll(createStar("hub", 2000));
        dropSlicesAfterTheFirst();
        Call<Components> write = client.writeEdges(gatewayId, edges, List.of("a"), 30_000);
        script.runFor(Duration.ofMillis(300));
        assertThat(readNode("a").size()).isEqualTo(3);

        removeNodes("a");
        waitForVersion(startRemoval(Selection.selectNodes(List.of("blocked"), /* blocks= */ true)));
        assertThat(write.isDone()).isFalse();
        stopDropping();

        Components result = client.waitForCall(write).getResult();
        assertThat(result.nodes().getFirst().size()).isEqualTo(2);
        assertThat(result.skippedEdges()).containsExactly(1);
    }

    @Test
    void takesWriteToShrunkenHeavyComponentFromGatewayThatMissedTheRemoval() {
        writeEdges(createStar("hub", HEAVY_THRESHOLD));
        String id = script.readNode(gatewayId, "hub").componentId();
        script.cluster
                .getNetwork()
                .setFilter((_, receiverId, frame) -> receiverId != gatewayId
                        || !containsMessage(frame, StreamMessage.VersionUpdate.class::isInstance));

        removeNodes("hub1", "hub2", "hub3", "hub4");
        client.retryCall(() ->
                client.writeEdges(gatewayId, List.of(createEdge("hub", "new")), List.of(), DEFAULT_TIMEOUT_MILLIS));

        assertThat(readNode("new").componentId()).isEqualTo(id);
        assertThat(readNode("new").size()).isEqualTo(HEAVY_THRESHOLD - 2);
    }

    /** The load has larger components than the shrunken one, so the switch must name that one for its label alone. */
    @Test
    void keepsShrunkenLabelHeavyAcrossLoadOfRemovedKeys() {
        writeEdges(createStar("hub", HEAVY_THRESHOLD));
        removeNodes(IntStream.range(1, HEAVY_THRESHOLD)
                .mapToObj(leaf -> "hub" + leaf)
                .toArray(String[]::new));
        List<TextEdge> edges = new ArrayList<>(List.of(createEdge("hub", "hub1")));
        IntStream.range(0, 300).forEach(index -> edges.addAll(createStar("other" + index + ":", 4)));
        var loader = new BulkLoader(script.cluster, client, caller, "load", edges, 1, 500);
        loader.startLoad(/* isAbandoned= */ false);
        script.cluster.waitUntil("the load is done", TIMEOUT, loader::isDone);

        script.writeEdge(gatewayId, "hub", "hub2");

        assertThat(readNode("hub1").size()).isEqualTo(4);
    }

    @Test
    void bansRemovedNodeAgainButSkipsBanThatPrecedesTheRemoval() {
        script.writeEdge(0, "a", "b");
        long banVersion = writeBan("a", OptionalLong.empty()).version();
        long removalVersion = removeNodes("a");

        assertThat(writeBan("a", OptionalLong.of(banVersion)).skippedKeys()).hasSize(1);
        assertThat(readNode("a").size()).isZero();
        assertThat(writeBan("a", OptionalLong.of(removalVersion)).skippedKeys()).isEmpty();
        assertThat(readNode("a").bannedCount()).isEqualTo(1);
        assertThat(readNode("b").bannedCount()).isZero();
    }

    @Test
    void followsBansAndEdgesOfDetachedPartAfterThePlan() {
        writeEdges(createStar("large", 20));
        writeEdges(List.of(createEdge("large", "ring"), createEdge("ring", "member")));
        boolean[] isPlanned = {false};
        dropMessages(message -> {
            boolean isPauseOrFence = message instanceof CallRequest call
                    && (call.groupRequest() instanceof StageRequest.Pause
                            || call.groupRequest() instanceof StageRequest.SetFence);
            isPlanned[0] |= isPauseOrFence;
            return isPauseOrFence;
        });
        Remover remover = startRemoval(Selection.selectEdges(List.of(createEdge("large", "ring"))));
        script.cluster.waitUntil("the removal is planned", TIMEOUT, () -> isPlanned[0]);

        writeBan("member", OptionalLong.empty());
        script.writeEdge(0, "member", "late");
        stopDropping();
        waitForVersion(remover);

        assertThat(readNode("late").size()).isEqualTo(3);
        assertThat(readNode("late").bannedCount()).isEqualTo(1);
        assertThat(readNode("large").bannedCount()).isZero();
    }

    @Test
    void continuesListingFromBeforeTheRemovalAndListsFewRemainingMembers() {
        int leafCount = 12_000;
        List<TextEdge> star = createStar("hub", leafCount);
        star.stream().gather(Gatherers.windowFixed(1000)).forEach(this::writeEdges);
        Page<byte[]> firstPage = readPage(new ListingStart.Node(Keys.encodeKey("hub"), false, ReadMode.FRESH));

        removeEdges(star.subList(0, 10_000).toArray(TextEdge[]::new));

        assertThat(countMembers(firstPage)).isEqualTo(leafCount + 1);
        assertThat(countMembers(readPage(new ListingStart.Node(Keys.encodeKey("hub"), false, ReadMode.FRESH))))
                .isEqualTo(leafCount + 1 - 10_000);
    }

    @Test
    void listsMembersByIdBehindThousandsOfFormerMembers() {
        createStar("hub", 10_000).stream().gather(Gatherers.windowFixed(1000)).forEach(this::writeEdges);
        writeEdges(createStar("ring", 20));
        writeEdges(List.of(createEdge("ring", "hub")));
        String id = readNode("hub").componentId();

        removeNodes("hub");

        assertThat(readNode("ring").componentId()).isEqualTo(id);
        assertThat(countMembers(readPage(new ListingStart.ComponentId(id, false, ReadMode.FRESH))))
                .isEqualTo(21);
    }

    /** The first block has a secret that the unblock cannot know, and the second has the same one. */
    @Test
    void unblocksNodeThatWasBlockedAfterTheUnblockWasSent() {
        for (String key : List.of("first", "second")) {
            dropMessages(message -> message instanceof CallRequest call
                    && call.groupRequest()
                            instanceof
                            GroupRequest.ManageOperations(
                                    OperationRequest.Fenced(long _, OperationChange.ChangeBlocks _)));
            Call<OperationStatus> unblock = client.sendCall(
                    "unblock",
                    gatewayId,
                    30_000,
                    (service, callback) -> service.getOperations()
                            .unblockNodes("unblock-" + key, Keys.encodeKeys(List.of(key)), 30_000, callback));
            script.runFor(Duration.ofMillis(100));
            long blockVersion =
                    waitForVersion(startRemoval(Selection.selectNodes(List.of(key, "other"), /* blocks= */ true)));
            stopDropping();
            long version =
                    client.waitForCall(unblock).getResult().record().result().version();
            client.addOperation(history -> history.unblocks().add(new History.Unblock(List.of(key), version)));

            assertThat(version).isGreaterThan(blockVersion);
            assertThat(client.retryCall(() -> script.sendEdge(0, key, "account"))
                            .skippedEdges())
                    .isEmpty();
        }
    }

    @Test
    void replaysSmallRemovalWithoutAFileOfChunks() {
        writeEdges(List.of(createEdge("a", "b"), createEdge("b", "c")));
        removeEdges(createEdge("b", "c"));
        script.runFor(Duration.ofSeconds(3));
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).crash();
            assertThat(new DiskEditor(script.getServer(serverId).getDisk()).listPaths(".*shared-labels-.*"))
                    .isEmpty();
        }
        script.cluster.getServerIds().forEach(script.cluster::startServer);

        assertThat(readNode("c").size()).isEqualTo(1);
    }

    /** One of the two keeps a label whose home is the other's shard. */
    @Test
    void exportsIsolatedNodesWithTheirFirstVersion() {
        List<String> survivors = List.of(script.findKey("survivor", 0), script.findKey("survivor", 1));
        List<String> sources = List.of(script.findKey("first", 0), script.findKey("second", 0));
        long version = writeEdges(List.of(
                createEdge(sources.getFirst(), survivors.getFirst()),
                createEdge(sources.getLast(), survivors.getLast())));
        removeNodes(sources.toArray(String[]::new));

        List<BareNode> bareNodes = new ArrayList<>();
        ExportChunk chunk = client.retryCall(() -> client.sendCall(
                "export",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.startExport(null, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS, callback)));
        for (bareNodes.addAll(chunk.bareNodes()); chunk.next() != null; bareNodes.addAll(chunk.bareNodes())) {
            ExportChunk.Position next = chunk.next();
            chunk = client.retryCall(() -> client.sendCall(
                    "continueExport",
                    0,
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.continueExport(next, DEFAULT_TIMEOUT_MILLIS, callback)));
        }

        assertThat(bareNodes).map(node -> Keys.decodeKey(node.key())).containsExactlyElementsOf(survivors);
        assertThat(bareNodes).allMatch(node -> node.version() == version);
    }

    private int countMembers(Page<byte[]> page) {
        return page.items().size()
                + (page.nextCursor() == null ? 0 : countMembers(readPage(new ListingStart.Cursor(page.nextCursor()))));
    }

    private Page<byte[]> readPage(ListingStart start) {
        return client.retryCall(() -> client.sendCall(
                "listMembers",
                gatewayId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.listMembers(start, 1000, DEFAULT_TIMEOUT_MILLIS, callback)));
    }

    /** The check makes the gateway slice its next large write. */
    private void dropSlicesAfterTheFirst() {
        script.readNode(gatewayId, "a");
        int[] appendCount = {0};
        dropMessages(message -> isAppend(message) && appendCount[0]++ > 0);
    }

    private static boolean isAppend(Message message) {
        return message instanceof CallRequest call && call.groupRequest() instanceof GroupRequest.Append;
    }

    private void dropMessages(Predicate<Message> isDropped) {
        script.cluster.getNetwork().setFilter((_, _, frame) -> !containsMessage(frame, isDropped));
    }

    private void stopDropping() {
        script.cluster.getNetwork().setFilter((_, _, _) -> true);
    }

    private static boolean containsMessage(byte[] frame, Predicate<Message> predicate) {
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        boolean isFound = false;
        while (reader.hasRemaining()) {
            isFound |= predicate.test(MessageCodec.decode(reader, Message.class));
        }
        return isFound;
    }

    private NodeState readNode(String key) {
        return script.readNode(0, key);
    }

    private BanResult writeBan(String key, OptionalLong basedOnVersion) {
        return client.retryCall(() -> client.writeBans(0, List.of(key), true, basedOnVersion, DEFAULT_TIMEOUT_MILLIS));
    }

    private long writeEdges(List<TextEdge> edges) {
        return client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS))
                .stamp()
                .version();
    }

    private void removeEdges(TextEdge... edges) {
        waitForVersion(startRemoval(Selection.selectEdges(List.of(edges))));
    }

    private long removeNodes(String... keys) {
        return waitForVersion(startRemoval(Selection.selectNodes(List.of(keys), /* blocks= */ false)));
    }

    private Remover startRemoval(Selection selection) {
        return new Remover(
                script.cluster,
                client,
                caller,
                "removal" + operationCount++,
                selection,
                /* removesIsolatedNodes= */ false,
                /* isDryRun= */ false);
    }

    private long waitForVersion(Remover remover) {
        script.cluster.waitUntil(() -> remover + " has ended", TIMEOUT, remover::isEnded);
        assertThat(remover.getRecord().state()).as(remover.toString()).isEqualTo(OperationRecord.State.DONE);
        return remover.getRecord().result().version();
    }

    private static List<TextEdge> createStar(String hub, int leafCount) {
        return IntStream.range(0, leafCount)
                .mapToObj(leaf -> createEdge(hub, hub + leaf))
                .toList();
    }

    private static TextEdge createEdge(String source, String target) {
        return new TextEdge(source, target, "link");
    }
}
