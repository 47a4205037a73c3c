package io.stitchgraph.server.benchmark;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.storage.EdgeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Measures one edge store on real files, with a checkpoint every 32 MiB. Arguments: a parent directory, HEX or BASE62,
 * distinctEdgeCount, totalEdgeCount and edgesPerSecond. A rate of 0 ingests at full speed and reports CPU and disk use.
 * Any other rate reports the latency of concurrent reads and log syncs.
 */
public final class EdgeStoreBenchmark {
    private static final int CHECKPOINT_BYTES = 32 << 20;
    private static final int MAX_BACKLOG_BYTES = 128 << 20;
    private static final int BATCHES_PER_TASK = 10;
    private static final byte[] START = {};

    private final NettyEventLoop loop;
    private final Directory root;
    private final EdgeStream stream;
    private final EdgeStore store;
    private CompletableFuture<?> lastCheckpoint = CompletableFuture.completedFuture(null);
    private int checkpointCount;
    private long version;

    private EdgeStoreBenchmark(NettyEventLoop loop, Directory root, EdgeStream stream) {
        this.loop = loop;
        this.root = root;
        this.stream = stream;
        var platform = new Platform(loop, null, root, null, null, new Random(), System::currentTimeMillis, "benchmark");
        store = new EdgeStore(platform, root.openDirectory("work"), new Partitioner(1, 1), reason -> {
            throw new IllegalStateException(reason);
        });
        this.<String>submitCall(onDone -> store.restoreCheckpoint(null, onDone)).join();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path path = Files.createTempDirectory(Path.of(arguments[0]), "edge-store-");
        long distinctEdgeCount = Long.parseLong(arguments[2]);
        long totalEdgeCount = Long.parseLong(arguments[3]);
        long edgesPerSecond = Long.parseLong(arguments[4]);
        var stream = new EdgeStream(EdgeStream.KeyFormat.valueOf(arguments[1]), distinctEdgeCount);
        try (var loop = new NettyEventLoop(failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        })) {
            var benchmark = new EdgeStoreBenchmark(loop, FileDirectory.open(path), stream);
            if (edgesPerSecond == 0) {
                benchmark.measureCost(distinctEdgeCount, totalEdgeCount);
            } else {
                benchmark.measureLatency(totalEdgeCount, edgesPerSecond);
            }
        } finally {
            FileDirectory.open(path.getParent()).deleteEntry(path.getFileName().toString());
        }
    }

    private void measureCost(long distinctEdgeCount, long totalEdgeCount) throws IOException, InterruptedException {
        long startCpuNanos = Meters.getOtherThreadsCpuNanos();
        long peakDiskBytes = ingestEdges(totalEdgeCount, Long.MAX_VALUE);
        waitUntilQuiet(Duration.ofMillis(500));
        System.out.printf(
                "ingest: cpu=%.0f ns/edge written=%.1f B/edge disk=%.1f peakDisk=%.1f B/distinct edge%n",
                (double) (Meters.getOtherThreadsCpuNanos() - startCpuNanos) / totalEdgeCount,
                (double) Meters.readWrittenBytes() / totalEdgeCount,
                (double) getDiskBytes() / distinctEdgeCount,
                (double) peakDiskBytes / distinctEdgeCount);
        waitUntilQuiet(Duration.ofSeconds(21));
        System.out.printf("idle: disk=%.1f B/distinct edge%n", (double) getDiskBytes() / distinctEdgeCount);
        writeCheckpoint().join();
        long startNanos = System.nanoTime();
        String damage = this.<String>submitCall(
                        onDone -> store.restoreCheckpoint(root.openDirectory("checkpoint-" + checkpointCount), onDone))
                .join();
        System.out.printf("restore: %.0f ms damage=%s%n", (System.nanoTime() - startNanos) / 1e6, damage);
        startNanos = System.nanoTime();
        long edgeCount = countEdges();
        System.out.printf(
                "scan: edgeCount=%d at %.1f million/s%n",
                edgeCount, edgeCount * 1e3 / (System.nanoTime() - startNanos));
    }

    private void measureLatency(long totalEdgeCount, long edgesPerSecond) {
        var isDone = new AtomicBoolean();
        var random = new SplittableRandom(2);
        Runnable readSources = () -> {
            List<byte[]> sources =
                    Stream.generate(() -> stream.drawKey(random)).limit(1000).toList();
            this.<Slice<VersionedEdge>>submitCall(
                            callback -> store.readEdges(sources, Long.MAX_VALUE, START, 100_000, callback))
                    .join();
        };
        CompletableFuture<String> reads = Meters.sampleLatency(readSources, Duration.ofMillis(20), isDone::get);
        CompletableFuture<String> syncs = Meters.sampleLogSyncs(root, isDone::get);
        long peakDiskBytes = ingestEdges(totalEdgeCount, edgesPerSecond);
        isDone.set(true);
        System.out.println("peakDiskBytes=" + peakDiskBytes);
        System.out.println("all edges of 1,000 sources: " + reads.join());
        System.out.println("log sync: " + syncs.join());
    }

    /** Returns the peak of getDiskBytes. */
    private long ingestEdges(long edgeCount, long edgesPerSecond) {
        long startNanos = System.nanoTime();
        long peakDiskBytes = 0;
        long bytesSinceCheckpoint = 0;
        for (long count = 0; count < edgeCount; count += BATCHES_PER_TASK * EdgeStream.BATCH_EDGES) {
            List<byte[]> batches =
                    Stream.generate(stream::createBatch).limit(BATCHES_PER_TASK).toList();
            LockSupport.parkNanos(startNanos + count * 1_000_000_000 / edgesPerSecond - System.nanoTime());
            loop.execute(() -> batches.forEach(batch -> store.addEdges(++version, batch, 0, batch.length)));
            bytesSinceCheckpoint +=
                    batches.stream().mapToInt(batch -> batch.length).sum();
            if (bytesSinceCheckpoint >= CHECKPOINT_BYTES) {
                bytesSinceCheckpoint = 0;
                writeCheckpoint();
                peakDiskBytes = Math.max(peakDiskBytes, getDiskBytes());
                while (getBacklogBytes() > MAX_BACKLOG_BYTES) {
                    LockSupport.parkNanos(1_000_000);
                }
            }
        }
        writeCheckpoint().join();
        return peakDiskBytes;
    }

    /** Starts once the previous checkpoint is complete, and then deletes that one. */
    private CompletableFuture<?> writeCheckpoint() {
        lastCheckpoint.join();
        String previousName = "checkpoint-" + checkpointCount;
        Directory directory = root.openDirectory("checkpoint-" + ++checkpointCount);
        lastCheckpoint = submitCall(onDone -> store.captureCheckpoint().accept(directory, () -> onDone.accept(null)))
                .thenRunAsync(() -> root.deleteEntry(previousName));
        return lastCheckpoint;
    }

    private long countEdges() {
        long edgeCount = 0;
        for (byte[] nextPosition = START; nextPosition != null; ) {
            byte[] position = nextPosition;
            Slice<VersionedEdge> slice = this.<Slice<VersionedEdge>>submitCall(
                            callback -> store.scanEdges(version, position, 10_000, callback))
                    .join();
            edgeCount += slice.items().size();
            nextPosition = slice.nextPosition();
        }
        return edgeCount;
    }

    /** Returns after delay, as soon as the process has written nothing for half a second. */
    private static void waitUntilQuiet(Duration delay) throws IOException, InterruptedException {
        Thread.sleep(delay);
        long writtenBytes;
        do {
            writtenBytes = Meters.readWrittenBytes();
            Thread.sleep(500);
        } while (Meters.readWrittenBytes() - writtenBytes > Directory.BLOCK_SIZE);
    }

    private long getDiskBytes() {
        return CompletableFuture.supplyAsync(store::getDiskBytes, loop).join();
    }

    private long getBacklogBytes() {
        return CompletableFuture.supplyAsync(store::getBacklogBytes, loop).join();
    }

    private <T> CompletableFuture<T> submitCall(Consumer<Consumer<T>> call) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> call.accept(result::complete));
        return result;
    }
}
