package io.stitchgraph.tools.labels;

import static io.stitchgraph.tools.labels.HistoryGenerator.HEAVY_THRESHOLD;
import static io.stitchgraph.tools.labels.HistoryGenerator.LOCAL_SHARD_COUNT;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.SummaryRotation;
import io.stitchgraph.core.delta.SummaryFinder;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import io.stitchgraph.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what many versions that change the giant do to the shards' disks, to reads at old versions and to the time in
 * which one server loads its labels. It uses the real stitcher and files without a cluster, which would need half a day for
 * 100 million versions. docs/internals/benchmarking.md has the command.
 */
@Command(name = "LabelHistoryBenchmark", showDefaultValues = true)
public final class LabelHistoryBenchmark implements Callable<Integer> {
    private static final long BINDING = 1;
    private static final int SEARCH_COUNT = 2000;

    @Option(names = "--directory", required = true, description = "A new directory, deleted after the run.")
    private Path path;

    @Option(names = "--shards")
    private int shardCount = 181;

    @Option(names = "--nodes", description = "The nodes in the server's three replicas.")
    private long nodeCount = 33_000_000;

    @Option(names = "--versions", description = "The versions that change the giant after that.")
    private long versionCount = 100_000_000;

    @Option(names = "--released-deltas", description = "Send every summary to the home shard, as release 0.3.0 did.")
    private boolean hasReleasedDeltas;

    private Directory root;
    private Memory memory;
    private Partitioner partitioner;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LabelHistoryBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        root = FileDirectory.open(Files.createDirectory(path));
        memory = new NativeMemory(path);
        partitioner = new Partitioner(1, shardCount);
        try {
            List<DeltaHistory> histories = IntStream.range(0, shardCount)
                    .mapToObj(shardId -> DeltaHistory.open(openShard(shardId), BINDING, _ -> {}))
                    .toList();
            measureHistories(histories);
            measureStarts(histories);
        } finally {
            FileDirectory.open(path.toAbsolutePath().resolveSibling("."))
                    .deleteEntry(path.getFileName().toString());
        }
        return 0;
    }

    private void measureHistories(List<DeltaHistory> histories) {
        var generator = new HistoryGenerator(partitioner, histories, !hasReleasedDeltas, memory);
        generator.addLocalNodes(nodeCount);
        long[] previousBytes =
                histories.stream().mapToLong(DeltaHistory::getDiskBytes).toArray();
        long firstVersion = generator.getVersion();
        long firstSize = generator.getGiantSize();
        generator.addGiantVersions(versionCount);
        LongSummaryStatistics growth = IntStream.range(0, shardCount)
                .mapToLong(shardId -> histories.get(shardId).getDiskBytes() - previousBytes[shardId])
                .summaryStatistics();
        printResult("history_bytes_per_version", (double) growth.getSum() / versionCount);
        printResult("fullest_shard_growth_over_mean", growth.getMax() / growth.getAverage());

        SummaryRotation rotation = SummaryRotation.create(shardCount, HEAVY_THRESHOLD);
        long label = generator.getGiantLabel();
        var random = new SplittableRandom(1);
        long[] searchNanos = new long[SEARCH_COUNT];
        for (int search = 0; search < SEARCH_COUNT; search++) {
            long addedCount = 1 + random.nextLong(versionCount);
            long version = firstVersion + addedCount;
            long startNanos = System.nanoTime();
            var finder = new SummaryFinder(shardCount, label);
            histories
                    .get(hasReleasedDeltas ? Labels.getHomeShard(label) : rotation.getShard(label, version))
                    .visitBlocksBackward(
                            rotation.getVersionBeforePeriod(version),
                            version,
                            block -> finder.searchDeltas(block.deltas()));
            searchNanos[search] = System.nanoTime() - startNanos;
            requireEqual(
                    firstSize + addedCount,
                    Objects.requireNonNull(finder.getSummary()).size(),
                    "the giant's size");
        }
        Arrays.sort(searchNanos);
        printResult("old_summary_p50_millis", searchNanos[SEARCH_COUNT / 2] / 1e6);
        printResult("old_summary_p99_millis", searchNanos[SEARCH_COUNT * 99 / 100] / 1e6);
    }

    private void measureStarts(List<DeltaHistory> histories) {
        List<LabelIndex> replayed = measureReplicas("full_replay_seconds", shardId -> {
            LabelIndex index = createIndex(shardId);
            DeltaHistory.open(openShard(shardId), BINDING, createReplay(index)).close();
            return index;
        });
        printResult(
                "index_megabytes",
                replayed.stream().mapToLong(LabelIndex::getMemoryBytes).sum() / 1e6);
        printResult(
                "local_history_megabytes",
                histories.stream()
                                .limit(LOCAL_SHARD_COUNT)
                                .mapToLong(DeltaHistory::getDiskBytes)
                                .sum()
                        / 1e6);
        long snapshotBytes = 0;
        for (int shardId = 0; shardId < LOCAL_SHARD_COUNT; shardId++) {
            snapshotBytes += writeSnapshot(shardId, replayed.get(shardId), histories.get(shardId));
        }
        printResult("snapshot_megabytes", snapshotBytes / 1e6);
        List<LabelIndex> restored = measureReplicas("snapshot_start_seconds", shardId -> {
            LabelIndex index = createIndex(shardId);
            SnapshotReader.Restored snapshot =
                    Objects.requireNonNull(SnapshotReader.restoreIndex(openShard(shardId), BINDING, index));
            snapshot.history()
                    .recover(snapshot.lastBlock().version(), createReplay(index))
                    .close();
            return index;
        });
        for (int shardId = 0; shardId < LOCAL_SHARD_COUNT; shardId++) {
            requireEqual(
                    replayed.get(shardId).getNodeCount(), restored.get(shardId).getNodeCount(), "nodeCount");
        }
    }

    /** Returns the size of the file. */
    private long writeSnapshot(int shardId, LabelIndex index, DeltaHistory history) {
        long startNanos = System.nanoTime();
        ImageWriter image = index.captureImage();
        printResult("capture_millis_" + shardId, (System.nanoTime() - startNanos) / 1e6);
        var writer = new SnapshotWriter(
                openShard(shardId), BINDING, shardId, image, Objects.requireNonNull(history.getLastBlock()));
        boolean isCopied = false;
        while (!isCopied) {
            isCopied = writer.writeStep(image.takeUndoLog(), 1 << 20);
        }
        writer.commit(image.takeUndoLog(), history);
        printResult("unpaced_snapshot_seconds_" + shardId, (System.nanoTime() - startNanos) / 1e9);
        try (DiskFile file = openShard(shardId).openFile(SnapshotReader.FILE_NAME)) {
            return file.getSize();
        }
    }

    /** Loads the replicas in parallel, as a server does. */
    private static List<LabelIndex> measureReplicas(String name, IntFunction<LabelIndex> load) {
        long startNanos = System.nanoTime();
        List<LabelIndex> indexes =
                IntStream.range(0, LOCAL_SHARD_COUNT).parallel().mapToObj(load).toList();
        printResult(name, (System.nanoTime() - startNanos) / 1e9);
        return indexes;
    }

    private Directory openShard(int shardId) {
        return root.openDirectory(Integer.toString(shardId));
    }

    private LabelIndex createIndex(int shardId) {
        return new LabelIndex(partitioner, shardId, HEAVY_THRESHOLD, memory);
    }

    private static Consumer<DeltaBlock> createReplay(LabelIndex index) {
        return block -> index.applyDeltas(block.version(), new ByteReader(block.deltas()));
    }

    private static void requireEqual(long expected, long actual, String name) {
        if (expected != actual) {
            throw new IllegalStateException("%s is %d, expected %d".formatted(name, actual, expected));
        }
    }

    private static void printResult(String name, double value) {
        System.out.printf("%s %.3f%n", name, value);
    }
}
