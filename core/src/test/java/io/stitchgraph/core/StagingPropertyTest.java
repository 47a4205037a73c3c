package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.BaseLoader;
import io.stitchgraph.core.label.BaseWriter;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random writes, loads, removals and drops on two replicas of every shard. One applies chunks between the versions, and the
 * other only at the activation.
 */
class StagingPropertyTest {
    private static final int SHARD_COUNT = 3;
    private static final int HEAVY_THRESHOLD = 12;

    private record Snapshot(long version, List<SortedSet<String>> components, Set<String> bannedKeys, List<Ban> bans) {}

    private record Ban(String key, boolean banned, long version) {}

    private final ReferenceGraph reference = new ReferenceGraph();
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<ChunkWriter> writers =
            Stream.generate(() -> new ChunkWriter(64)).limit(SHARD_COUNT).toList();
    private final List<List<byte[]>> chunks =
            Stream.<List<byte[]>>generate(ArrayList::new).limit(SHARD_COUNT).toList();
    /** The changes of the nodes since they were last absent. */
    private final List<Ban> bans = new ArrayList<>();

    private TestGraph early = new TestGraph(SHARD_COUNT);
    private TestGraph late = early;
    private SplittableRandom random = new SplittableRandom(0);
    private int keyCount;

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheReferenceAtEveryVersion(int seed) {
        random = new SplittableRandom(seed);
        keyCount = seed % 8 == 0 ? 6000 : 400;
        var partitioner = new Partitioner(seed, SHARD_COUNT, seed % 8 == 1 ? 0xFF00_0000_00FF_0000L : -1L);
        early = new TestGraph(partitioner, 16, HEAVY_THRESHOLD);
        late = new TestGraph(partitioner, 16, HEAVY_THRESHOLD);
        for (int round = 0; round < 5; round++) {
            writeVersion();
            runLoad(round == 1 || random.nextInt(4) == 0);
            for (int count = random.nextInt(3); count > 0; count--) {
                runRemoval(random.nextInt(4) == 0);
            }
        }
        writeVersion();

        snapshots.forEach(this::checkSnapshot);
        snapshots.forEach(this::checkBanChanges);
        List<SortedSet<String>> components = snapshots.getLast().components();
        assertThat(early.stitcher.getComponentCount()).isEqualTo(components.size());
        assertThat(early.indexes.stream().mapToLong(LabelIndex::getNodeCount).sum())
                .isEqualTo(early.stitcher.getNodeCount())
                .isEqualTo(components.stream().mapToInt(Set::size).sum());
        assertThat(early.stitcher.getLargestComponents())
                .allMatch(component -> component.size()
                        == early.findSummary(component.label(), early.version).size());
        early.runRankingScans().forEach(early.stitcher::addRankingResult);
        assertThat(early.stitcher.getLargestComponents().stream()
                        .map(component -> (int) component.size())
                        .toList())
                .isEqualTo(components.stream()
                        .map(Set::size)
                        .sorted(Comparator.reverseOrder())
                        .limit(10)
                        .toList());
    }

    /** One replica keeps all versions, and the other repeatedly starts again from a base. Listings alternate between them. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsTheSameFromABase(int seed) {
        random = new SplittableRandom(seed);
        keyCount = seed % 8 == 0 ? 6000 : 400;
        var partitioner = new Partitioner(seed, SHARD_COUNT, -1L);
        early = new TestGraph(partitioner, 16, HEAVY_THRESHOLD);
        late = new TestGraph(partitioner, 16, HEAVY_THRESHOLD);
        for (int round = 0; round < 4; round++) {
            writeVersion();
            runLoad(random.nextInt(4) == 0);
            runRemoval(/* isDropped= */ false);
            writeVersion();
            long baseVersion = late.version;
            late.indexes.replaceAll(index -> createFromBase(index, baseVersion));
            late.indexes.replaceAll(index -> random.nextBoolean() ? index : copyThroughImage(index));
            snapshots.subList(0, snapshots.size() - 1).clear();
            if (random.nextBoolean()) {
                writeVersion();
            }
            runRemoval(random.nextInt(4) == 0);
            runLoad(random.nextInt(4) == 0);
            writeVersion();
            snapshots.forEach(this::checkSnapshot);
            snapshots.forEach(this::checkBanChanges);
            for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
                LabelIndex complete = early.indexes.get(shardId);
                for (Snapshot snapshot : snapshots) {
                    assertSameNodes(late.indexes.get(shardId), complete, snapshot.version());
                }
                assertSameNodes(createFromBase(complete, baseVersion), complete, baseVersion);
                assertThat(late.indexes.get(shardId).getNodeCount()).isEqualTo(complete.getNodeCount());
            }
            assertThat(late.runRankingScans()).isEqualTo(early.runRankingScans());
        }
    }

    private LabelIndex createFromBase(LabelIndex source, long version) {
        var index = new LabelIndex(early.partitioner, source.getShardId(), HEAVY_THRESHOLD, TestGraph.MEMORY);
        var loader = new BaseLoader(index, early.partitioner);
        for (var writer = new BaseWriter(source, new LabelBase(version, 0, List.of())); !writer.isDone(); ) {
            writer.runStep(1 << 10);
            loader.applyChunk(writer.drainChunk());
        }
        return index;
    }

    private LabelIndex copyThroughImage(LabelIndex source) {
        var index = new LabelIndex(early.partitioner, source.getShardId(), HEAVY_THRESHOLD, TestGraph.MEMORY);
        new ImageCopier(source).restoreImage(index);
        return index;
    }

    private static void assertSameNodes(LabelIndex actual, LabelIndex expected, long version) {
        assertThat(describeNodes(actual, version)).isEqualTo(describeNodes(expected, version));
    }

    private static List<String> describeNodes(LabelIndex index, long version) {
        return TestGraph.readAllSlices(position -> index.listNodes(version, position, 50), 50).stream()
                .map(node -> "%s %d %b %d %s"
                        .formatted(
                                new String(node.key(), UTF_8),
                                node.label(),
                                node.banned(),
                                index.findFirstVersion(node.key(), version),
                                Labels.getHomeShard(node.label()) == index.getShardId()
                                                && index.findSummary(node.label(), version) instanceof Summary summary
                                        ? summary.size() + "/" + summary.bannedCount()
                                        : ""))
                .toList();
    }

    @Test
    void reusesTheMemoryOfDroppedStages() {
        var graph = new TestGraph(1);
        LabelIndex index = graph.indexes.getFirst();
        int labelCount = 300_000;
        long[] stagedBytes = new long[3];
        long[] droppedBytes = new long[3];
        for (int round = 0; round < 3; round++) {
            int firstSequence = 1 + round * labelCount;
            index.applyDeltas(
                    2 * round + 1, new ByteReader(new StageDelta.Reserve(firstSequence, labelCount).encodeDeltas()));
            var writer = new ChunkWriter();
            for (int sequence = firstSequence; sequence < firstSequence + labelCount; sequence++) {
                byte[] key = ("a-key-of-typical-length:" + sequence).getBytes(UTF_8);
                writer.addNode(Labels.createLabel(0, sequence), key, 0, key.length);
                writer.addHiddenSummary(Labels.createLabel(0, sequence), 1, collectShards(graph, List.of("a")));
            }
            writer.drainChunks().forEach(index.getStage()::applyChunk);
            stagedBytes[round] = index.getMemoryBytes();
            index.applyDeltas(2 * round + 2, new ByteReader(new StageDelta.Drop().encodeDeltas()));
            while (index.getStage().needsCleanup()) {
                index.getStage().runCleanupStep();
            }
            droppedBytes[round] = index.getMemoryBytes();
        }

        assertThat(stagedBytes[0]).isGreaterThan(10 << 20);
        assertThat(Arrays.stream(droppedBytes)).allMatch(byteCount -> byteCount <= 8 << 10);
        assertThat(graph.findNode("a-key-of-typical-length:1", 6).label()).isEqualTo(Labels.NONE);
    }

    @Test
    void allocatesNothingForAReservation() {
        LabelIndex index = new TestGraph(1).indexes.getFirst();
        long emptyBytes = index.getMemoryBytes();
        index.applyDeltas(1, new ByteReader(new StageDelta.Reserve(1, 300_000).encodeDeltas()));
        assertThat(index.getMemoryBytes()).isEqualTo(emptyBytes);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    private String drawKey() {
        return "key:" + random.nextInt(keyCount);
    }

    private void writeVersion() {
        for (int count = random.nextInt(1, keyCount / 40); count > 0; count--) {
            String source = drawKey();
            String target = drawKey();
            reference.addEdge(source, target);
            List.of(early, late).forEach(graph -> graph.addEdge(source, target));
        }
        for (String key : Stream.generate(() -> "key:" + random.nextInt(keyCount / 8))
                .limit(6)
                .distinct()
                .toList()) {
            boolean banned = !reference.isBanned(key);
            reference.changeBan(key, banned);
            bans.add(new Ban(key, banned, early.version + 1));
            List.of(early, late).forEach(graph -> graph.changeBan(key, banned));
        }
        List.of(early, late).forEach(TestGraph::commitVersion);
        recordSnapshot();
    }

    private void recordSnapshot() {
        snapshots.add(
                new Snapshot(early.version, reference.findComponents(), reference.copyBannedKeys(), List.copyOf(bans)));
    }

    private void runLoad(boolean isDropped) {
        var load = new ReferenceGraph();
        List<List<String>> edges = Stream.generate(() -> List.of(drawKey(), drawKey()))
                .limit(random.nextInt(keyCount / 4))
                .toList();
        edges.forEach(edge -> load.addEdge(edge.getFirst(), edge.getLast()));
        int[] lastSequences = early.stitcher.copyLabelSequences();
        int[] labelCounts = new int[SHARD_COUNT];
        Map<String, Long> stagedLabels = new HashMap<>();
        for (SortedSet<String> component : load.findComponents()) {
            int home = early.partitioner.getShard(component.first().getBytes(UTF_8));
            labelCounts[home] += random.nextInt(1, 3);
            long label = Labels.createLabel(home, lastSequences[home] + labelCounts[home]);
            writers.get(home).addHiddenSummary(label, component.size(), collectShards(early, component));
            component.forEach(key -> stagedLabels.put(key, label));
        }
        stagedLabels.forEach((key, label) -> {
            byte[] bytes = key.getBytes(UTF_8);
            writers.get(early.partitioner.getShard(bytes)).addNode(label, bytes, 0, bytes.length);
        });
        reserveLabels(labelCounts);
        for (int count = 0; count < 3; count++) {
            applyChunks(early, random.nextDouble());
            writeVersion();
        }
        if (isDropped) {
            dropStage();
            return;
        }
        edges.forEach(edge -> reference.addEdge(edge.getFirst(), edge.getLast()));
        activateStage(writeDeferredRecords(stagedLabels));
    }

    private void reserveLabels(int[] labelCounts) {
        int[] lastSequences = early.stitcher.copyLabelSequences();
        chunks.forEach(List::clear);
        List.of(early, late).forEach(graph -> graph.stitcher.reserveLabels(graph.version + 1, labelCounts));
        applyStageDelta(shardId -> new StageDelta.Reserve(lastSequences[shardId] + 1, labelCounts[shardId]));
    }

    /** The next reservation drops the stage too. */
    private void dropStage() {
        writers.forEach(ChunkWriter::drainChunks);
        if (random.nextBoolean()) {
            applyStageDelta(_ -> new StageDelta.Drop());
            early.indexes.getFirst().getStage().runCleanupStep();
        }
    }

    /**
     * Stages successors of arbitrary keys first, also of absent ones. The final records replace those that are wrong. An
     * image that is captured before the stage must not see it.
     */
    private void runRemoval(boolean isDropped) {
        LabelIndex imagedIndex = early.indexes.getFirst();
        long imageVersion = early.version;
        ImageCopier image = imagedIndex.canSnapshot(imageVersion) ? new ImageCopier(imagedIndex) : null;
        var split = new TestSplit(early, writers, random);
        int[] labelCounts = new int[SHARD_COUNT];
        Arrays.fill(labelCounts, 2 * keyCount);
        reserveLabels(labelCounts);
        int changeCount = random.nextBoolean() ? 3 : keyCount / 4;
        for (int round = 0; round < 3; round++) {
            Stream.generate(this::drawKey).limit(changeCount).forEach(split::stageArbitrarySuccessor);
            applyChunks(early, random.nextDouble());
            writeVersion();
        }
        if (isDropped) {
            dropStage();
        } else {
            removeAtRandom(changeCount);
            activateStage(split.stageComponents(snapshots.getLast().components(), reference));
        }
        if (image != null) {
            checkImage(image, imageVersion);
        }
    }

    private void removeAtRandom(int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            String key = drawKey();
            if (random.nextInt(3) == 0) {
                reference.removeNode(key);
                bans.removeIf(ban -> ban.key().equals(key));
            } else {
                reference.listNeighbors(key).stream().limit(2).forEach(other -> reference.removeEdge(key, other));
            }
        }
    }

    private void checkImage(ImageCopier image, long version) {
        var restored = new LabelIndex(early.partitioner, 0, HEAVY_THRESHOLD, TestGraph.MEMORY);
        image.restoreImage(restored);
        List<LabeledNode> expectedNodes =
                TestGraph.readAllSlices(position -> late.indexes.getFirst().listNodes(version, position, 50), 50);
        assertThat(TestGraph.readAllSlices(position -> restored.listNodes(version, position, 50), 50).stream()
                        .map(node -> new String(node.key(), UTF_8))
                        .toList())
                .isEqualTo(expectedNodes.stream()
                        .map(node -> new String(node.key(), UTF_8))
                        .toList());
        var batch = new NodeBatch();
        expectedNodes.forEach(node -> batch.addKey(node.key(), 0, node.key().length, version));
        restored.findNodes(batch);
        assertThat(IntStream.range(0, batch.getCount())
                        .mapToObj(batch::getLabel)
                        .toList())
                .isEqualTo(expectedNodes.stream().map(LabeledNode::label).toList());
    }

    private void activateStage(StitcherSwitch changes) {
        for (TestGraph graph : List.of(early, late)) {
            applyChunks(graph, 1);
            graph.stitcher.applySwitch(graph.version + 1, changes);
            assertThat(graph.stitcher.getWindowFloor()).isEqualTo(graph.version + 1);
        }
        long stageId = early.indexes.getFirst().getStage().getStageId();
        applyStageDelta(shardId ->
                new StageDelta.Activate(stageId, 1, chunks.get(shardId).size()));
    }

    /** Each mapping and summary first gets a wrong value, and some mappings form chains. */
    private StitcherSwitch writeDeferredRecords(Map<String, Long> stagedLabels) {
        var removedLabels = new LongArrayList();
        List<StitcherSwitch.Component> added = new ArrayList<>();
        List<SortedSet<String>> components = reference.findComponents();
        for (SortedSet<String> component : components) {
            List<Long> labels = Stream.concat(
                            component.stream()
                                    .map(early::getLabel)
                                    .filter(label -> label != Labels.NONE)
                                    .sorted(Comparator.comparingLong(label -> -early.findSummary(label, early.version)
                                            .size())),
                            component.stream().filter(stagedLabels::containsKey).map(stagedLabels::get))
                    .distinct()
                    .toList();
            if (component.stream().noneMatch(stagedLabels::containsKey)) {
                continue;
            }
            long survivor = labels.getFirst();
            MutableShardSet shards = collectShards(early, component);
            component.stream()
                    .map(early::getLabel)
                    .filter(label -> label != Labels.NONE)
                    .distinct()
                    .flatMapToInt(label -> Arrays.stream(
                            early.findSummary(label, early.version).shards().toArray()))
                    .forEach(shards::addShard);
            long bannedCount = component.stream().filter(reference::isBanned).count();
            if (labels.size() > 1) {
                writers.forEach(writer -> writer.addLink(survivor, labels.getLast()));
                writers.get(Labels.getHomeShard(survivor)).addSummary(survivor, 1, 1, shards);
                for (int index = 1; index < labels.size(); index++) {
                    long label = labels.get(index);
                    long target = labels.get(random.nextInt(index));
                    writers.forEach(writer -> writer.addLink(label, target));
                }
                writers.forEach(writer -> writer.addLink(survivor, survivor));
                writers.get(Labels.getHomeShard(survivor)).addSummary(survivor, component.size(), bannedCount, shards);
            }
            removedLabels.addAll(labels);
            added.add(new StitcherSwitch.Component(
                    survivor, new Summary(component.size(), bannedCount, ShardSet.copyOf(shards))));
        }
        return new StitcherSwitch(
                removedLabels,
                added,
                components.stream().mapToInt(Set::size).sum() - early.stitcher.getNodeCount(),
                components.size() - early.stitcher.getComponentCount());
    }

    private static MutableShardSet collectShards(TestGraph graph, Collection<String> keys) {
        var shards = new MutableShardSet();
        keys.forEach(key -> shards.addShard(graph.partitioner.getShard(key.getBytes(UTF_8))));
        return shards;
    }

    private void applyChunks(TestGraph graph, double share) {
        for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
            chunks.get(shardId).addAll(writers.get(shardId).drainChunks());
            LabelStage stage = graph.indexes.get(shardId).getStage();
            while (stage.getChunkCount() < share * chunks.get(shardId).size()) {
                stage.applyChunk(chunks.get(shardId).get(stage.getChunkCount()));
            }
        }
    }

    private void applyStageDelta(IntFunction<StageDelta> deltas) {
        for (TestGraph graph : List.of(early, late)) {
            graph.version++;
            for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
                graph.indexes
                        .get(shardId)
                        .applyDeltas(
                                graph.version,
                                new ByteReader(deltas.apply(shardId).encodeDeltas()));
            }
        }
        recordSnapshot();
    }

    private void checkSnapshot(Snapshot snapshot) {
        long version = snapshot.version();
        Map<String, Long> expectedLabels = new HashMap<>();
        for (SortedSet<String> component : snapshot.components()) {
            long label = early.findNode(component.first(), version).label();
            component.forEach(key -> expectedLabels.put(key, label));
            List<String> banned =
                    component.stream().filter(snapshot.bannedKeys()::contains).toList();
            assertThat(List.of(
                            early.findSummary(label, version).size(),
                            early.findSummary(label, version).bannedCount()))
                    .isEqualTo(List.of((long) component.size(), (long) banned.size()));
            List<String> members = early.listMembers(label, version, false, 100);
            assertThat(members.stream().sorted().toList()).isEqualTo(List.copyOf(component));
            assertThat(early.listMembers(label, version, true, 2).stream()
                            .sorted()
                            .toList())
                    .isEqualTo(banned);
            List<String> alternating = new ArrayList<>();
            for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
                int shard = shardId;
                TestGraph.readAllSlices(position -> drawIndex(shard).listMembers(label, version, false, position, 3), 3)
                        .forEach(key -> alternating.add(new String(key, UTF_8)));
            }
            assertThat(alternating).isEqualTo(members);
            assertThat(IntStream.range(0, SHARD_COUNT)
                            .mapToObj(shardId -> TestGraph.readAllSlices(
                                    position -> drawIndex(shardId).listMembers(label, version, true, position, 1), 1))
                            .flatMap(List::stream)
                            .map(key -> new String(key, UTF_8))
                            .sorted()
                            .toList())
                    .isEqualTo(banned);
        }
        Map<String, Long> listedLabels = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId ->
                        TestGraph.readAllSlices(position -> drawIndex(shardId).listNodes(version, position, 7), 7))
                .flatMap(List::stream)
                .collect(Collectors.toMap(node -> new String(node.key(), UTF_8), LabeledNode::label));
        assertThat(listedLabels).isEqualTo(expectedLabels);
        for (int index = 0; index < keyCount; index++) {
            String key = "key:" + index;
            assertThat(early.findNode(key, version))
                    .isEqualTo(new TestGraph.Node(
                            expectedLabels.getOrDefault(key, Labels.NONE),
                            snapshot.bannedKeys().contains(key)));
        }
    }

    private void checkBanChanges(Snapshot snapshot) {
        long version = snapshot.version();
        assertThat(IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shardId -> TestGraph.readAllSlices(
                                position -> drawIndex(shardId).listBanChanges(version, position, 3), 3))
                        .flatMap(List::stream)
                        .map(change -> new Ban(new String(change.node(), UTF_8), change.banned(), change.version())))
                .containsExactlyInAnyOrderElementsOf(snapshot.bans());
        Map<String, BanDecision> expectedDecisions = snapshot.bans().stream()
                .collect(Collectors.toMap(
                        Ban::key, ban -> BanDecision.createFor(ban.banned(), ban.version()), BanDecision::mergeWith));
        for (int index = 0; index < keyCount / 8; index++) {
            byte[] key = ("key:" + index).getBytes(UTF_8);
            assertThat(drawIndex(early.partitioner.getShard(key)).findLastBanChanges(key, version))
                    .isEqualTo(expectedDecisions.getOrDefault("key:" + index, BanDecision.NONE));
        }
    }

    private LabelIndex drawIndex(int shardId) {
        return (random.nextBoolean() ? early : late).indexes.get(shardId);
    }
}
