package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.Directory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the stitcher and the indexes with {@link ReferenceGraph} at every version, once when it is the newest and
 * again at the end. Facts are as old as the window floor allows, and a restored stitcher runs beside the original.
 * Indexes restart from images that were copied while they changed. Some runs begin with the deltas of release 0.3.0.
 */
@Tag("slow")
final class StitchingPropertyTest {
    private static final int VERSION_COUNT = 60;
    private static final int[] SHARD_COUNTS = {1, 2, 3, 16, 70, 1000};

    private record Snapshot(Map<Long, SortedSet<String>> components, Set<String> bannedKeys, List<String> banChanges) {}

    private final ReferenceGraph reference = new ReferenceGraph();
    private final TreeMap<Long, Snapshot> snapshots = new TreeMap<>();
    private final List<String> banChanges = new ArrayList<>();
    private Random random;
    private List<String> keys;
    private int heavyThreshold;
    private TestGraph graph;
    private ImageCopier image;
    private int imageShardId;
    private long imageVersion;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("stitchgraph.seedCount", 120));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesReferenceAtEveryVersion(int seed) {
        createGraph(seed);
        int maxChangeCount = 1 + random.nextInt(Math.max(2, keys.size() / 15));
        Stitcher restored = null;
        Consumer<Directory> checkpoint = null;
        List<Consumer<Stitcher>> versionsSinceCheckpoint = new ArrayList<>();
        int firstRotatingStep = random.nextBoolean() ? 0 : random.nextInt(VERSION_COUNT);
        for (int step = 0; step < VERSION_COUNT; step++) {
            graph.rotatesSummaries = step >= firstRotatingStep;
            advanceImage();
            long version =
                    graph.version + 1 + (random.nextInt(10) == 0 ? random.nextLong(1L << 47) : random.nextInt(2));
            addRandomChanges(random.nextInt(maxChangeCount + 1), version);
            Consumer<Stitcher> replay = commitVersion(version);
            versionsSinceCheckpoint.add(replay);
            if (restored != null) {
                replay.accept(restored);
            }
            if (checkpoint == null) {
                checkpoint = (restored == null ? graph.stitcher : restored).captureCheckpoint(graph.scratchDirectory);
                versionsSinceCheckpoint.clear();
            } else if (random.nextInt(8) == 0) {
                Directory directory = graph.createCheckpointDirectory();
                checkpoint.accept(directory);
                checkpoint = null;
                restored = graph.restoreStitcher(directory);
                for (Consumer<Stitcher> missedVersion : versionsSinceCheckpoint) {
                    missedVersion.accept(restored);
                }
            }
        }
        snapshots.forEach(this::checkVersion);
    }

    private void advanceImage() {
        if (image == null) {
            imageShardId = graph.partitioner.getShard(
                    keys.get(random.nextInt(keys.size())).getBytes(UTF_8));
            imageVersion = graph.version;
            image = new ImageCopier(graph.indexes.get(imageShardId));
        } else if (random.nextInt(4) > 0) {
            image.copyPages(random.nextInt(4));
        } else {
            graph.restartShard(imageShardId, image, imageVersion);
            image = null;
        }
    }

    private void createGraph(int seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        keys = IntStream.range(0, 20 + random.nextInt(300))
                .mapToObj(index -> "k".repeat(random.nextInt(10) == 0 ? 253 : random.nextInt(20)) + index)
                .toList();
        heavyThreshold = random.nextBoolean() ? 4 : 1 + random.nextInt(100);
        long hashMask = seed % 7 == 0 ? 0xC00001 : -1;
        var partitioner = new Partitioner(seed, SHARD_COUNTS[seed % SHARD_COUNTS.length], hashMask);
        graph = new TestGraph(partitioner, random.nextBoolean() ? 8 : 1 + random.nextInt(200), heavyThreshold);
        snapshots.put(0L, new Snapshot(Map.of(), Set.of(), List.of()));
    }

    private void addRandomChanges(int changeCount, long version) {
        Set<String> banChangeKeys = new HashSet<>();
        for (int index = 0; index < changeCount; index++) {
            String key = keys.get(random.nextInt(random.nextInt(4) == 0 ? 5 : keys.size()));
            if (random.nextInt(4) == 0 && banChangeKeys.add(key)) {
                boolean banned = !reference.isBanned(key);
                graph.changeBan(resolveStale(key), banned);
                reference.changeBan(key, banned);
                banChanges.add(formatBanChange(key, banned, version));
            } else {
                int distance = random.nextInt(random.nextInt(3) == 0 ? keys.size() : 4);
                String target = keys.get((keys.indexOf(key) + distance) % keys.size());
                graph.addPair(resolveStale(key), resolveStale(target));
                reference.addEdge(key, target);
            }
        }
    }

    /** Reads the label and the summary at independent versions. */
    private Endpoint resolveStale(String key) {
        long label = graph.findNode(key, chooseStaleVersion()).label();
        Summary summary = label == Labels.NONE ? null : graph.findSummary(label, chooseStaleVersion());
        boolean isBare = summary != null && summary.size() >= heavyThreshold && random.nextBoolean();
        return new Endpoint(key.getBytes(UTF_8), label, isBare ? null : summary);
    }

    private long chooseStaleVersion() {
        long floor = graph.stitcher.getWindowFloor();
        List<Long> versions = List.copyOf(snapshots.tailMap(floor).keySet());
        return random.nextBoolean() ? floor : versions.get(random.nextInt(versions.size()));
    }

    /** Returns a check that another stitcher produces the same version. */
    private Consumer<Stitcher> commitVersion(long version) {
        List<byte[]> changes = graph.getPendingChanges();
        Snapshot previous = snapshots.lastEntry().getValue();
        StitchResult result = graph.commitVersion(version);
        Map<Long, SortedSet<String>> components = new HashMap<>();
        for (SortedSet<String> component : reference.findComponents()) {
            assertThat(components.put(graph.getLabel(component.first()), component))
                    .isNull();
        }
        var snapshot = new Snapshot(components, reference.copyBannedKeys(), List.copyOf(banChanges));
        checkSurvivingLabels(previous, snapshot);
        checkStitcher(previous, snapshot, result);
        checkVersion(version, snapshot);
        snapshots.put(version, snapshot);
        List<Object> expected = describeStitcher(graph.stitcher, result);
        boolean rotatesSummaries = graph.rotatesSummaries;
        return stitcher -> assertThat(describeStitcher(
                        stitcher,
                        TestGraph.stitchVersion(
                                stitcher,
                                graph.partitioner,
                                version,
                                TestGraph.createReaders(changes),
                                rotatesSummaries)))
                .isEqualTo(expected);
    }

    private void checkSurvivingLabels(Snapshot previous, Snapshot snapshot) {
        snapshot.components().forEach((label, members) -> {
            if (previous.components().containsKey(label)
                    && previous.components().get(label).equals(members)) {
                return;
            }
            previous.components().keySet().stream()
                    .filter(oldLabel ->
                            members.contains(previous.components().get(oldLabel).first()))
                    .min(Comparator.comparingLong((Long oldLabel) ->
                                    -previous.components().get(oldLabel).size())
                            .thenComparingLong(oldLabel -> oldLabel))
                    .ifPresentOrElse(
                            expectedLabel -> assertThat(label).isEqualTo(expectedLabel),
                            () -> assertThat(snapshots.values())
                                    .noneMatch(old -> old.components().containsKey(label)));
        });
    }

    private void checkStitcher(Snapshot previous, Snapshot snapshot, StitchResult result) {
        List<HeavyUpdate> totals = listTotals(snapshot);
        List<HeavyUpdate> heavyTotals = totals.stream()
                .filter(component -> component.size() >= heavyThreshold)
                .toList();
        Set<HeavyUpdate> changedHeavyTotals = new HashSet<>(heavyTotals);
        listTotals(previous).forEach(changedHeavyTotals::remove);
        assertThat(result.heavyUpdates()).doesNotHaveDuplicates().isSubsetOf(heavyTotals);
        assertThat(changedHeavyTotals).isSubsetOf(result.heavyUpdates());
        assertThat(graph.stitcher.getLargestComponents())
                .isEqualTo(totals.stream().limit(10).toList());
        assertThat(graph.stitcher.getComponentCount()).isEqualTo(totals.size());
        assertThat(graph.stitcher.getNodeCount())
                .isEqualTo(totals.stream().mapToLong(HeavyUpdate::size).sum())
                .isEqualTo(graph.indexes.stream()
                        .mapToLong(LabelIndex::getNodeCount)
                        .sum());
    }

    private void checkVersion(long version, Snapshot snapshot) {
        Map<String, Long> expectedLabels = new HashMap<>();
        snapshot.components().forEach((label, members) -> {
            members.forEach(key -> expectedLabels.put(key, label));
            List<String> bannedMembers =
                    members.stream().filter(snapshot.bannedKeys()::contains).toList();
            Summary summary = graph.findSummary(label, version);
            assertThat(List.of(summary.size(), summary.bannedCount()))
                    .isEqualTo(List.of((long) members.size(), (long) bannedMembers.size()));
            int limit = 1 + random.nextInt(6);
            assertThat(graph.listMembers(label, version, false, limit).stream()
                            .sorted()
                            .toList())
                    .isEqualTo(List.copyOf(members));
            assertThat(graph.listMembers(label, version, true, limit).stream()
                            .sorted()
                            .toList())
                    .isEqualTo(bannedMembers);
        });
        for (String key : keys) {
            var expected = new TestGraph.Node(
                    expectedLabels.getOrDefault(key, Labels.NONE),
                    snapshot.bannedKeys().contains(key));
            assertThat(graph.findNode(key, version))
                    .as("key=%s version=%d", key, version)
                    .isEqualTo(expected);
        }
        List<String> actualBanChanges = graph.indexes.stream()
                .filter(index -> index.getNodeCount() > 0)
                .flatMap(index ->
                        TestGraph.readAllSlices(position -> index.listBanChanges(version, position, 3), 3).stream())
                .map(change -> formatBanChange(new String(change.node(), UTF_8), change.banned(), change.version()))
                .sorted()
                .toList();
        assertThat(actualBanChanges)
                .isEqualTo(snapshot.banChanges().stream().sorted().toList());
    }

    private static List<HeavyUpdate> listTotals(Snapshot snapshot) {
        return snapshot.components().entrySet().stream()
                .map(entry -> new HeavyUpdate(
                        entry.getKey(),
                        entry.getValue().size(),
                        entry.getValue().stream()
                                .filter(snapshot.bannedKeys()::contains)
                                .count()))
                .sorted(Comparator.comparingLong((HeavyUpdate component) -> -component.size())
                        .thenComparingLong(HeavyUpdate::label))
                .toList();
    }

    private static List<Object> describeStitcher(Stitcher stitcher, StitchResult result) {
        return List.of(
                result.shardDeltas().stream()
                        .map(deltas -> deltas.shardId() + ":" + HexFormat.of().formatHex(deltas.deltas()))
                        .toList(),
                result.heavyUpdates(),
                stitcher.getWindowFloor(),
                stitcher.getWindowBytes(),
                stitcher.getNodeCount(),
                stitcher.getComponentCount(),
                stitcher.getLargestComponents());
    }

    private static String formatBanChange(String key, boolean banned, long version) {
        return key + " banned=" + banned + " version=" + version;
    }
}
