package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.delta.SummaryFinder;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.testkit.HeapMemory;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A stitcher and one label index for each shard, connected as the protocol connects them. */
public final class TestGraph {
    public static final Memory MEMORY = new HeapMemory();

    public record Node(long label, boolean banned) {}

    public final Partitioner partitioner;
    public final SimulatedDisk disk = new SimulatedCluster(1).getServer(0).getDisk();
    public final Directory scratchDirectory = disk.openRoot().openDirectory("scratch");
    public final Stitcher stitcher;
    public final List<LabelIndex> indexes;
    public long version;
    public boolean rotatesSummaries = true;

    private final int windowEntryCount;
    private final int heavyThreshold;
    private final TreeSet<Long> stitchedVersions = new TreeSet<>();
    private final NodeBatch batch = new NodeBatch();
    private final List<byte[]> pendingChanges = new ArrayList<>();
    private final List<NavigableMap<Long, byte[]>> histories = new ArrayList<>();

    public TestGraph(int shardCount) {
        this(new Partitioner(1, shardCount), 1 << 12, 64);
    }

    public TestGraph(Partitioner partitioner, int windowEntryCount, int heavyThreshold) {
        this.partitioner = partitioner;
        this.windowEntryCount = windowEntryCount;
        this.heavyThreshold = heavyThreshold;
        this.stitcher = new Stitcher(partitioner, windowEntryCount, heavyThreshold, MEMORY);
        this.indexes = IntStream.range(0, partitioner.getShardCount())
                .mapToObj(this::createIndex)
                .collect(Collectors.toCollection(ArrayList::new));
        indexes.forEach(_ -> histories.add(new TreeMap<>()));
    }

    /** Replaces the index of a shard by one that starts from an image of imageVersion, and replays the deltas after it. */
    void restartShard(int shardId, ImageCopier image, long imageVersion) {
        LabelIndex index = createIndex(shardId);
        image.restoreImage(index);
        histories
                .get(shardId)
                .tailMap(imageVersion, false)
                .forEach((blockVersion, deltas) -> index.applyDeltas(blockVersion, new ByteReader(deltas)));
        indexes.set(shardId, index);
    }

    long countHistoryBytes(int shardId) {
        return histories.get(shardId).values().stream()
                .mapToLong(deltas -> deltas.length)
                .sum();
    }

    private LabelIndex createIndex(int shardId) {
        return new LabelIndex(partitioner, shardId, heavyThreshold, MEMORY);
    }

    static Directory createDirectory() {
        return new SimulatedCluster(1).getServer(0).getDisk().openRoot();
    }

    /** Returns a new directory beside scratchDirectory: checkpoint-1, checkpoint-2 and so on. */
    Directory createCheckpointDirectory() {
        Directory root = disk.openRoot();
        return root.openDirectory("checkpoint-" + root.listNames().size());
    }

    public Directory writeCheckpoint() {
        Directory directory = createCheckpointDirectory();
        stitcher.captureCheckpoint(scratchDirectory).accept(directory);
        return directory;
    }

    static List<ByteReader> createReaders(List<byte[]> changes) {
        return changes.stream().map(ByteReader::new).toList();
    }

    public Stitcher restoreStitcher(Directory directory) {
        return Stitcher.restore(directory, partitioner, windowEntryCount, heavyThreshold, MEMORY);
    }

    public TestGraph addEdge(String source, String target) {
        return addPair(resolveKey(source), resolveKey(target));
    }

    public TestGraph addPair(Endpoint source, Endpoint target) {
        var writer = new ByteWriter();
        GraphChanges.writePair(writer, source, target);
        pendingChanges.add(writer.toByteArray());
        return this;
    }

    public TestGraph changeBan(String key, boolean banned) {
        return changeBan(resolveKey(key), banned);
    }

    TestGraph changeBan(Endpoint node, boolean banned) {
        var writer = new ByteWriter();
        GraphChanges.writeBanChange(writer, node, banned);
        pendingChanges.add(writer.toByteArray());
        return this;
    }

    public List<byte[]> getPendingChanges() {
        return List.copyOf(pendingChanges);
    }

    public StitchResult commitVersion() {
        return commitVersion(version + 1);
    }

    public StitchResult commitVersion(long newVersion) {
        version = newVersion;
        stitchedVersions.add(version);
        StitchResult result =
                stitchVersion(stitcher, partitioner, version, createReaders(pendingChanges), rotatesSummaries);
        pendingChanges.clear();
        for (ShardDeltas deltas : result.shardDeltas()) {
            assertThat(deltas.deltas()).isNotEmpty();
            histories.get(deltas.shardId()).put(version, deltas.deltas());
            indexes.get(deltas.shardId()).applyDeltas(version, new ByteReader(deltas.deltas()));
        }
        return result;
    }

    /** Answers the stitcher's requests for scans, without passing it the results. */
    List<RankingScan.Result> runRankingScans() {
        return stitcher.requestRankingScans().stream()
                .map(request ->
                        new RankingScan(request).runStep(indexes.get(request.shardId()), version, Integer.MAX_VALUE))
                .toList();
    }

    public Endpoint resolveKey(String key) {
        long label = getLabel(key);
        return new Endpoint(key.getBytes(UTF_8), label, label == Labels.NONE ? null : findSummary(label, version));
    }

    public long getLabel(String key) {
        return findNode(key, version).label();
    }

    public Node findNode(String key, long readVersion) {
        byte[] bytes = key.getBytes(UTF_8);
        batch.clear();
        batch.addKey(bytes, 0, bytes.length, readVersion);
        indexes.get(partitioner.getShard(bytes)).findNodes(batch);
        return new Node(batch.getLabel(0), batch.isBanned(0));
    }

    public Summary findSummary(long label, long readVersion) {
        StoredSummary stored = indexes.get(Labels.getHomeShard(label)).findSummary(label, readVersion);
        if (!(stored instanceof SummaryReference reference)) {
            return (Summary) stored;
        }
        long afterVersion = SummaryRotation.create(partitioner.getShardCount(), heavyThreshold)
                .getVersionBeforePeriod(reference.version());
        var finder = new SummaryFinder(partitioner.getShardCount(), label);
        var blocks = histories
                .get(reference.shardId())
                .subMap(afterVersion, false, reference.version(), true)
                .reversed();
        if (blocks.values().stream().noneMatch(finder::searchDeltas)) {
            assertThat(stitchedVersions.subSet(afterVersion + 1, reference.version() + 1))
                    .as("%s has a record unless its period has no stitched version", reference)
                    .isEmpty();
            return findSummary(label, stitchedVersions.floor(afterVersion));
        }
        return new Summary(finder.getSummary().size(), finder.getSummary().bannedCount(), reference.shards());
    }

    /** Reads only the shards that the summary names. */
    List<String> listMembers(long label, long readVersion, boolean bannedOnly, int limit) {
        List<String> members = new ArrayList<>();
        for (int shardId : findSummary(label, readVersion).shards().toArray()) {
            LabelIndex index = indexes.get(shardId);
            readAllSlices(position -> index.listMembers(label, readVersion, bannedOnly, position, limit), limit)
                    .forEach(key -> members.add(new String(key, UTF_8)));
        }
        return members;
    }

    static <T> List<T> readAllSlices(Function<byte[], Slice<T>> reader, int limit) {
        List<T> items = new ArrayList<>();
        for (byte[] position = new byte[0]; position != null; ) {
            Slice<T> slice = reader.apply(position);
            assertThat(slice.items().size()).isLessThanOrEqualTo(limit);
            items.addAll(slice.items());
            position = slice.nextPosition();
        }
        return items;
    }

    /** Runs all three stages of a version on this thread. */
    public static StitchResult stitchVersion(
            Stitcher stitcher, Partitioner partitioner, long version, List<ByteReader> changes) {
        return stitchVersion(stitcher, partitioner, version, changes, true);
    }

    static StitchResult stitchVersion(
            Stitcher stitcher,
            Partitioner partitioner,
            long version,
            List<ByteReader> changes,
            boolean rotatesSummaries) {
        var buffer = new VersionBuffer(partitioner);
        buffer.decodeChanges(changes);
        stitcher.stitchVersion(version, buffer, rotatesSummaries);
        return buffer.encodeResult();
    }
}
