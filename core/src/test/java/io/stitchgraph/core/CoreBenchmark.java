package io.stitchgraph.core;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures the stitcher and the label index on one thread with 24-byte keys. It needs the server module on the class
 * path, for the production {@link Memory}.
 *
 * <pre>
 * CoreBenchmark new-pairs SHARD_COUNT PAIRS_PER_VERSION PAIR_COUNT
 * CoreBenchmark graph SHARD_COUNT PAIRS_PER_VERSION NODES GIANT_PERCENT shuffled|ordered
 * </pre>
 */
public final class CoreBenchmark {
    private static final int KEY_BYTES = 24;
    private static final int WINDOW_ENTRY_COUNT = 1 << 20;
    /** The default checkpointBytes holds about this many pairs of new keys. */
    private static final int PAIRS_PER_CHECKPOINT = 640_000;

    private static final int HEAVY_THRESHOLD = 1 << 16;

    private final Partitioner partitioner;
    private final Stitcher stitcher;
    private final LabelIndex[] indexes;
    private final int pairsPerVersion;
    private final Memory memory;
    private final ByteWriter firstShardDeltas = new ByteWriter();
    private final NodeBatch batch = new NodeBatch();
    private final ByteWriter changes = new ByteWriter();
    private final LongArrayList stitchNanos = new LongArrayList();
    private final LongArrayList applyNanos = new LongArrayList();
    private final Random random = new Random(1);
    private long version = 1L << 32;
    private long changeBytes;
    private long deltaBytes;

    private CoreBenchmark(int shardCount, int pairsPerVersion, Memory memory) {
        this.partitioner = new Partitioner(1, shardCount);
        this.memory = memory;
        this.pairsPerVersion = pairsPerVersion;
        this.stitcher = new Stitcher(partitioner, WINDOW_ENTRY_COUNT, HEAVY_THRESHOLD, memory);
        this.indexes = new LabelIndex[shardCount];
        Arrays.setAll(indexes, shardId -> new LabelIndex(partitioner, shardId, HEAVY_THRESHOLD, memory));
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        Memory memory = createNativeMemory();
        var benchmark = new CoreBenchmark(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), memory);
        int count = Integer.parseInt(arguments[3]);
        if (arguments[0].equals("new-pairs")) {
            benchmark.measureNewPairs(count);
        } else {
            benchmark.measureGraph(count, Integer.parseInt(arguments[4]), arguments[5].equals("shuffled"));
        }
    }

    public static Memory createNativeMemory() throws ReflectiveOperationException {
        return Class.forName("io.stitchgraph.server.platform.NativeMemory")
                .asSubclass(Memory.class)
                .getConstructor(Path.class)
                .newInstance(Path.of(System.getProperty("java.io.tmpdir")));
    }

    private void measureNewPairs(int pairCount) {
        for (int pair = 1; pair <= pairCount; pair++) {
            GraphChanges.writePair(
                    changes,
                    new Endpoint(createKey(2 * pair), Labels.NONE, null),
                    new Endpoint(createKey(2 * pair + 1), Labels.NONE, null));
            if (pair % pairsPerVersion == 0 || pair == pairCount) {
                stitchVersion();
            }
            if (pair % PAIRS_PER_CHECKPOINT == 0) {
                Directory directory = TestGraph.createDirectory();
                stitcher.captureCheckpoint(directory.openDirectory("scratch")).accept(directory);
            }
        }
        requireEqual(pairCount, stitcher.getComponentCount());
        printStitchResults(pairCount);
        Directory scratchDirectory = TestGraph.createDirectory();
        stitcher.captureCheckpoint(scratchDirectory);
        long startNanos = System.nanoTime();
        stitcher.captureCheckpoint(scratchDirectory);
        System.out.printf("second checkpoint capture: %d us%n", (System.nanoTime() - startNanos) / 1000);
    }

    /** Each component is a random recursive tree. Sizes other than the giant's are Pareto (minimum 2, shape 1.5). */
    private void measureGraph(int nodeCount, int giantPercent, boolean isShuffled) {
        int[] parents = new int[nodeCount];
        int componentCount = 0;
        for (int start = 0; start < nodeCount; componentCount++) {
            double size = start == 0 ? nodeCount / 100.0 * giantPercent : 2 / Math.pow(random.nextDouble(), 1 / 1.5);
            int end = (int) Math.min(nodeCount, start + Math.max(size, 2));
            for (int node = start; node < end; node++) {
                parents[node] = node == start ? Math.min(node + 1, end - 1) : start + random.nextInt(node - start);
            }
            start = end;
        }
        int[] order = IntStream.range(0, nodeCount).toArray();
        if (isShuffled) {
            IntArrays.shuffle(order, random);
        }
        int pairCount = 0;
        for (int node : order) {
            Endpoint source = resolveNode(node);
            Endpoint target = resolveNode(parents[node]);
            if (source.label() == Labels.NONE || source.label() != target.label()) {
                GraphChanges.writePair(changes, source, target);
                if (++pairCount % pairsPerVersion == 0) {
                    applyDeltas(stitchVersion());
                }
            }
        }
        applyDeltas(stitchVersion());
        requireEqual(componentCount, stitcher.getComponentCount());
        requireEqual(nodeCount, stitcher.getNodeCount());
        printStitchResults(pairCount);
        System.out.printf(
                "index: %.1f bytes/node, apply %.0f ns/node, %s%n",
                Arrays.stream(indexes).mapToLong(LabelIndex::getMemoryBytes).sum() / (double) nodeCount,
                applyNanos.longStream().sum() / (double) nodeCount,
                formatPercentiles(applyNanos));
        measureReplay();
        measureLookups(nodeCount);
        measureListing(resolveNode(0).label());
    }

    /** Rebuilds shard 0 as a restart does. Unlike the first application, no lookup has just loaded the same records. */
    private void measureReplay() {
        var index = new LabelIndex(partitioner, 0, HEAVY_THRESHOLD, memory);
        var history = new ByteReader(firstShardDeltas.getArray(), 0, firstShardDeltas.getLength());
        long startNanos = System.nanoTime();
        while (history.hasRemaining()) {
            index.applyDeltas(history.readVarint(), history.readSlice());
        }
        System.out.printf("replay: %d ns/node%n", (System.nanoTime() - startNanos) / index.getNodeCount());
        requireEqual(indexes[0].getNodeCount(), index.getNodeCount());
    }

    private void measureListing(long label) {
        long startNanos = System.nanoTime();
        long memberCount = 0;
        for (LabelIndex index : indexes) {
            for (byte[] position = new byte[0]; position != null; ) {
                Slice<byte[]> slice = index.listMembers(label, version, false, position, 1000);
                memberCount += slice.items().size();
                position = slice.nextPosition();
            }
        }
        System.out.printf("listing: %d ns/member%n", (System.nanoTime() - startNanos) / memberCount);
        requireEqual(stitcher.getLargestComponents().getFirst().size(), memberCount);
    }

    /** Runs each batch size twice, and reports the second run. */
    private void measureLookups(int nodeCount) {
        int shardCount = indexes.length;
        byte[][] keys = random.ints(Math.min(200_000 * shardCount, 8_000_000), 0, nodeCount)
                .mapToObj(CoreBenchmark::createKey)
                .toArray(byte[][]::new);
        var keysByShard = new ByteWriter[shardCount];
        Arrays.setAll(keysByShard, _ -> new ByteWriter());
        for (byte[] key : keys) {
            keysByShard[partitioner.getShard(key)].writeRaw(key, 0, KEY_BYTES);
        }
        for (int batchSize : new int[] {1, 8, 64}) {
            lookUpKeys(keysByShard, batchSize);
            long startNanos = System.nanoTime();
            requireEqual(keys.length, lookUpKeys(keysByShard, batchSize));
            System.out.printf(
                    "lookup, batches of %d: %d ns/key%n", batchSize, (System.nanoTime() - startNanos) / keys.length);
        }
    }

    private long lookUpKeys(ByteWriter[] keysByShard, int batchSize) {
        long foundCount = 0;
        for (int shardId = 0; shardId < indexes.length; shardId++) {
            var keys = new ByteReader(keysByShard[shardId].getArray(), 0, keysByShard[shardId].getLength());
            while (keys.hasRemaining()) {
                batch.clear();
                while (batch.getCount() < batchSize && keys.hasRemaining()) {
                    batch.addKey(keys.getArray(), keys.skipBytes(KEY_BYTES), KEY_BYTES, version);
                }
                indexes[shardId].findNodes(batch);
                for (int index = 0; index < batch.getCount(); index++) {
                    foundCount += batch.getLabel(index) == Labels.NONE ? 0 : 1;
                }
            }
        }
        return foundCount;
    }

    private Endpoint resolveNode(int node) {
        byte[] key = createKey(node);
        batch.clear();
        batch.addKey(key, 0, KEY_BYTES, version);
        indexes[partitioner.getShard(key)].findNodes(batch);
        long label = batch.getLabel(0);
        Summary summary = label != Labels.NONE
                        && indexes[Labels.getHomeShard(label)].findSummary(label, version) instanceof Summary found
                ? found
                : null;
        return new Endpoint(key, label, summary != null && summary.size() >= HEAVY_THRESHOLD ? null : summary);
    }

    private StitchResult stitchVersion() {
        long startNanos = System.nanoTime();
        StitchResult result = TestGraph.stitchVersion(
                stitcher, partitioner, ++version, List.of(new ByteReader(changes.getArray(), 0, changes.getLength())));
        stitchNanos.add(System.nanoTime() - startNanos);
        changeBytes += changes.getLength();
        changes.truncate(0);
        result.shardDeltas().forEach(deltas -> deltaBytes += deltas.deltas().length);
        return result;
    }

    private void applyDeltas(StitchResult result) {
        for (ShardDeltas deltas : result.shardDeltas()) {
            long startNanos = System.nanoTime();
            indexes[deltas.shardId()].applyDeltas(version, new ByteReader(deltas.deltas()));
            applyNanos.add(System.nanoTime() - startNanos);
            if (deltas.shardId() == 0) {
                firstShardDeltas.writeVarint(version).writeBytes(deltas.deltas());
            }
        }
    }

    private void printStitchResults(int pairCount) {
        System.out.printf(
                "stitch: %.2f million pairs/s, %d bytes in and %d out per pair, window %d MB, %s%n",
                1e3 * pairCount / stitchNanos.longStream().sum(),
                changeBytes / pairCount,
                deltaBytes / pairCount,
                stitcher.getWindowBytes() >> 20,
                formatPercentiles(stitchNanos));
    }

    /** Omits the first tenth of the calls, which includes the JIT warm-up. */
    public static String formatPercentiles(LongArrayList nanos) {
        long[] sorted = nanos.longStream().skip(nanos.size() / 10).sorted().toArray();
        return "call p50 %.1f, p99.9 %.0f, max %.0f us"
                .formatted(
                        sorted[sorted.length / 2] / 1e3,
                        sorted[(int) (sorted.length * 0.999)] / 1e3,
                        sorted[sorted.length - 1] / 1e3);
    }

    private static byte[] createKey(int node) {
        return ByteBuffer.allocate(KEY_BYTES)
                .putLong(HashCommon.murmurHash3((long) node))
                .putLong(node)
                .array();
    }

    private static void requireEqual(long expected, long actual) {
        if (expected != actual) {
            throw new IllegalStateException("expected=" + expected + " differs from actual=" + actual);
        }
    }
}
