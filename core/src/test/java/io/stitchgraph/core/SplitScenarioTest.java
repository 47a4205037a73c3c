package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scripted removals on one shard. {@link StagingPropertyTest} has the random ones. */
class SplitScenarioTest {
    private static final int HEAVY_THRESHOLD = 8;

    private final TestGraph graph = new TestGraph(new Partitioner(1, 1), 16, HEAVY_THRESHOLD);
    private final LabelIndex index = graph.indexes.getFirst();
    private final ChunkWriter writer = new ChunkWriter();

    @Test
    void acceptsAShrunkenHeavyLabelWithoutASummary() {
        long label = addStar("hub", HEAVY_THRESHOLD);
        reserveLabel();
        IntStream.range(1, HEAVY_THRESHOLD).forEach(leaf -> removeNode("hub" + leaf));
        assertThat(shrinkLabel(label, HEAVY_THRESHOLD + 1, 2)).containsExactly(new HeavyUpdate(label, 2, 0));
        assertThat(graph.stitcher.listRankedLabels().contains(label)).isTrue();

        // The window forgets the label meanwhile.
        IntStream.range(0, 100)
                .forEach(pair -> graph.addEdge("a" + pair, "b" + pair).commitVersion());
        Stitcher restored = graph.restoreStitcher(graph.writeCheckpoint());
        graph.addPair(new Endpoint(toBytes("hub"), label, null), graph.resolveKey("new"));
        StitchResult restoredResult = TestGraph.stitchVersion(
                restored, graph.partitioner, graph.version + 1, TestGraph.createReaders(graph.getPendingChanges()));

        assertThat(graph.commitVersion().heavyUpdates())
                .containsExactly(new HeavyUpdate(label, 3, 0))
                .isEqualTo(restoredResult.heavyUpdates());
        assertThat(graph.listMembers(label, graph.version, false, 10)).containsExactlyInAnyOrder("hub", "hub0", "new");
        assertThat(graph.stitcher.getLargestComponents()).containsOnlyOnce(new HeavyUpdate(label, 3, 0));
    }

    @Test
    void endsTheLabelOfARemovedComponent() {
        long otherLabel = addStar("other", 1);
        long label = addStar("hub", 3);
        reserveLabel();
        List.of("hub", "hub0", "hub1", "hub2").forEach(this::removeNode);
        writer.setTotals(label, 0, 0);
        activateStage(new StitcherSwitch(LongList.of(label), List.of(), -4, -1));
        graph.runRankingScans().forEach(graph.stitcher::addRankingResult);

        assertThat(graph.stitcher.getLargestComponents()).containsExactly(new HeavyUpdate(otherLabel, 2, 0));
        assertThat(index.findSummary(label, graph.version)).isNull();
        assertThat(graph.findSummary(label, graph.version - 1).size()).isEqualTo(4);
    }

    @Test
    void needsNoRankingScanAfterACompleteSwitch() {
        long label = addStar("hub", 3);
        reserveLabel();
        removeNode("hub0");
        shrinkLabel(label, 4, 3);

        assertThat(graph.stitcher.requestRankingScans()).isEmpty();
        assertThat(graph.stitcher.getLargestComponents()).containsExactly(new HeavyUpdate(label, 3, 0));
    }

    @Test
    void boundsTheFormerMembersThatASliceSkips() {
        int leafCount = 20_000;
        long label = addStar("hub", leafCount);
        long oldVersion = graph.version;
        byte[] oldPosition =
                index.listMembers(label, oldVersion, false, new byte[0], 100).nextPosition();
        reserveLabel();
        IntStream.range(0, leafCount).forEach(leaf -> removeNode("hub" + leaf));
        shrinkLabel(label, leafCount + 1, 1);

        Slice<byte[]> slice = index.listMembers(label, graph.version, false, new byte[0], 100);
        assertThat(slice.items().size()).isLessThan(100);
        assertThat(slice.nextPosition()).isNotNull();
        assertThat(graph.listMembers(label, graph.version, false, 100)).containsExactly("hub");
        assertThat(index.listMembers(label, oldVersion, false, oldPosition, leafCount)
                        .items())
                .hasSize(leafCount + 1 - 100);
    }

    @Test
    void givesARemovedKeyANewFirstVersionWithoutItsBan() {
        long label = addStar("hub", 2);
        long firstVersion = graph.version;
        graph.changeBan("hub0", true).commitVersion();
        reserveLabel();
        removeNode("hub0");
        shrinkLabel(label, 3, 2);
        long removalVersion = graph.version;
        graph.addEdge("hub0", "other").commitVersion();

        assertThat(graph.findNode("hub0", removalVersion - 1)).isEqualTo(new TestGraph.Node(label, true));
        assertThat(graph.findNode("hub0", removalVersion)).isEqualTo(new TestGraph.Node(Labels.NONE, false));
        assertThat(graph.findNode("hub0", graph.version)).isEqualTo(new TestGraph.Node(graph.getLabel("other"), false));
        assertThat(index.findLastRemoval(toBytes("hub0"), removalVersion - 1)).isEqualTo(BanDecision.NONE);
        assertThat(index.findLastRemoval(toBytes("hub0"), graph.version)).isEqualTo(new BanDecision(0, removalVersion));
        assertThat(index.findFirstVersion(toBytes("hub0"), removalVersion - 1)).isEqualTo(firstVersion);
        assertThat(index.findFirstVersion(toBytes("hub0"), graph.version)).isEqualTo(graph.version);
    }

    @Test
    void opensNoPageForASmallRemoval() {
        int leafCount = 2000;
        long label = addStar("hub", leafCount);
        long initialBytes = index.getMemoryBytes();
        for (int leaf = 0; leaf < leafCount; leaf++) {
            reserveLabel();
            removeNode("hub" + leaf);
            shrinkLabel(label, leafCount + 1 - leaf, leafCount - leaf);
        }
        assertThat(index.getMemoryBytes() - initialBytes).isLessThan(200L * leafCount);
    }

    @Test
    void encodesWhetherASwitchIsComplete() {
        for (boolean isComplete : List.of(false, true)) {
            var changes = new StitcherSwitch(LongList.of(7), List.of(), -1, 2, isComplete);
            var encoded = new ByteWriter();
            changes.encode(encoded);
            assertThat(StitcherSwitch.decode(new ByteReader(encoded.toByteArray())))
                    .isEqualTo(changes);
        }
    }

    private long addStar(String hub, int leafCount) {
        IntStream.range(0, leafCount).forEach(leaf -> graph.addEdge(hub, hub + leaf));
        graph.commitVersion();
        return graph.getLabel(hub);
    }

    private void reserveLabel() {
        int firstSequence = graph.stitcher.copyLabelSequences()[0] + 1;
        graph.stitcher.reserveLabels(graph.version + 1, new int[] {1});
        applyStageDelta(new StageDelta.Reserve(firstSequence, 1));
    }

    private void removeNode(String key) {
        writer.removeNode(toBytes(key), 0, key.length());
    }

    private List<HeavyUpdate> shrinkLabel(long label, long oldSize, long size) {
        writer.setTotals(label, size, 0);
        var component = new StitcherSwitch.Component(label, new Summary(size, 0, ShardSet.EMPTY));
        return activateStage(
                new StitcherSwitch(LongList.of(label), List.of(component), size - oldSize, 0, /* isComplete= */ true));
    }

    private List<HeavyUpdate> activateStage(StitcherSwitch changes) {
        List<byte[]> chunks = writer.drainChunks();
        chunks.forEach(index.getStage()::applyChunk);
        List<HeavyUpdate> updates = graph.stitcher.applySwitch(graph.version + 1, changes);
        applyStageDelta(new StageDelta.Activate(index.getStage().getStageId(), 1, chunks.size()));
        return updates;
    }

    private void applyStageDelta(StageDelta delta) {
        index.applyDeltas(++graph.version, new ByteReader(delta.encodeDeltas()));
    }

    private static byte[] toBytes(String key) {
        return key.getBytes(UTF_8);
    }
}
