package io.stitchgraph.server.benchmark;

import static io.stitchgraph.server.benchmark.BenchmarkReplica.PARTITIONER;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.storage.edge.EdgeBatch;
import io.stitchgraph.storage.edge.EdgeCursor;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the edge stores of one server on real files. Arguments: a parent directory, HEX or BASE62, WRITE or STAGE,
 * replicaCount, distinctEdgeCount, repeatCount, edgesPerSecond and hubDegree. Every replica gets both entries of every
 * edge. The repeats follow once the distinct edges are at rest, and then once more in a new period. Figures for each edge
 * are also for each replica.
 */
public final class EdgeStoreBenchmark {
    private static final int MAX_BACKLOG_BYTES = 96 << 20;
    private static final int BATCHES_PER_TASK = 10;
    /** On a large cluster, a shard has an edge in about every second version. */
    private static final int VERSIONS_PER_BATCH = 2 * EdgeStream.BATCH_EDGES;

    private static final int VERSION_GAP_COUNT = 3;
    private static final long VERSION_GAP = 1L << 44;
    private static final long DISK_SAMPLE_NANOS = 100_000_000;
    private static final int MAX_DEGREE = 30;
    private static final int SEARCHED_EDGE_COUNT = 400_000;
    private static final int READ_COUNT = 20_000;
    private static final byte[] START = {};

    private final NettyEventLoop loop;
    private final Path path;
    private final Directory root;
    private final EdgeStream stream;
    private final long distinctEdgeCount;
    private final List<BenchmarkReplica> replicas;
    private final EdgeStore store;
    private long version;
    private long periodVersion;
    private long peakDiskBytes;
    private long diskSampleNanos;

    private EdgeStoreBenchmark(
            NettyEventLoop loop, Path path, EdgeStream stream, int replicaCount, long distinctEdgeCount) {
        this.loop = loop;
        this.path = path;
        this.stream = stream;
        this.distinctEdgeCount = distinctEdgeCount;
        root = FileDirectory.open(path);
        var platform = new Platform(
                loop, null, root, null, new NativeMemory(path), new Random(), System::currentTimeMillis, "benchmark");
        replicas = callOnLoop(() -> IntStream.range(0, replicaCount)
                .mapToObj(index -> new BenchmarkReplica(platform, root.openDirectory("replica-" + index)))
                .toList());
        replicas.forEach(replica -> this.<String>awaitCall(onDone -> replica.store.restoreCheckpoint(null, onDone)));
        store = replicas.getFirst().store;
    }

    public static void main(String[] arguments) throws IOException {
        Path path = Files.createTempDirectory(Path.of(arguments[0]), "edge-store-");
        long distinctEdgeCount = Long.parseLong(arguments[4]);
        long repeatCount = Long.parseLong(arguments[5]);
        long edgesPerSecond = Long.parseLong(arguments[6]);
        var stream = new EdgeStream(EdgeStream.KeyFormat.valueOf(arguments[1]), distinctEdgeCount);
        try (var loop = new NettyEventLoop(failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        })) {
            var benchmark =
                    new EdgeStoreBenchmark(loop, path, stream, Integer.parseInt(arguments[3]), distinctEdgeCount);
            benchmark.measureWrites("distinct", distinctEdgeCount, edgesPerSecond, arguments[2].equals("STAGE"));
            if (repeatCount > 0) {
                benchmark.measureWrites("repeats", repeatCount, edgesPerSecond, /* isStaged= */ false);
                benchmark.periodVersion = ++benchmark.version;
                benchmark.measureWrites("repeats in a new period", repeatCount, edgesPerSecond, /* isStaged= */ false);
            }
            benchmark.measureRestore();
            benchmark.measureRepeatSearch();
            benchmark.measureReads();
            benchmark.measureScans();
            benchmark.measureCursor();
            benchmark.measureHub(Integer.parseInt(arguments[7]));
        } finally {
            FileDirectory.open(path.getParent()).deleteEntry(path.getFileName().toString());
        }
    }

    private void measureWrites(String name, long edgeCount, long edgesPerSecond, boolean isStaged) throws IOException {
        var isDone = new AtomicBoolean();
        CompletableFuture<String> syncs = Meters.sampleLogSyncs(root, isDone::get);
        double replicaEdgeCount = (double) edgeCount * replicas.size();
        long startCpuNanos = Meters.getOtherThreadsCpuNanos();
        long startWrittenBytes = Meters.readWrittenBytes();
        long startNanos = System.nanoTime();
        peakDiskBytes = 0;
        ingestEdges(edgeCount, edgesPerSecond, isStaged);
        double rate = edgeCount * 1e9 / (System.nanoTime() - startNanos);
        isDone.set(true);
        String syncLatency = syncs.join();
        System.out.printf(
                "%s: %.0f edges/s cpu=%.0f ns/edge written=%.0f B/edge log sync: %s%n",
                name,
                rate,
                (Meters.getOtherThreadsCpuNanos() - startCpuNanos) / replicaEdgeCount,
                (Meters.readWrittenBytes() - startWrittenBytes) / replicaEdgeCount,
                syncLatency);
        waitUntilQuiet(Duration.ofSeconds(22));
        long diskBytes = measureDiskBytes();
        System.out.printf(
                "  at rest: disk=%.1f B/distinct edge peak=%.2fx files=%d%n",
                (double) diskBytes / distinctEdgeCount / replicas.size(),
                (double) peakDiskBytes / diskBytes,
                root.openDirectory("replica-0")
                        .openDirectory("work")
                        .listNames()
                        .size());
    }

    private void ingestEdges(long edgeCount, long edgesPerSecond, boolean isStaged) {
        long startNanos = System.nanoTime();
        int taskEdgeCount = BATCHES_PER_TASK * EdgeStream.BATCH_EDGES;
        for (long count = 0; count < edgeCount; count += taskEdgeCount) {
            boolean hasGap = count > 0 && count % (edgeCount / (VERSION_GAP_COUNT + 1)) < taskEdgeCount;
            version += hasGap ? VERSION_GAP : 0;
            List<byte[]> writes =
                    Stream.generate(stream::createBatch).limit(BATCHES_PER_TASK).toList();
            byte[] batch = isStaged ? addReverseRecords(writes) : createBatch(writes);
            LockSupport.parkNanos(startNanos + count * 1_000_000_000 / edgesPerSecond - System.nanoTime());
            addBatch(batch, isStaged);
            while (sampleDisk() && callOnLoop(this::getMaxBacklogBytes) > MAX_BACKLOG_BYTES) {
                LockSupport.parkNanos(DISK_SAMPLE_NANOS);
            }
        }
        long loadVersion = ++version;
        loop.execute(() -> replicas.forEach(replica -> {
            replica.store.commitStage(1, loadVersion);
            replica.requestCheckpoint();
        }));
    }

    /** Gives each of writes a new version. */
    private byte[] createBatch(List<byte[]> writes) {
        var writer = new EdgeBatch.Writer();
        writer.markPeriod(periodVersion);
        for (byte[] records : writes) {
            version += VERSIONS_PER_BATCH;
            EdgeBatch.routeEdges(version, records, 0, records.length, PARTITIONER, _ -> writer);
        }
        return writer.toByteArray();
    }

    /** Returns the records of a batch that has one group. */
    private byte[] addReverseRecords(List<byte[]> writes) {
        var writer = new EdgeBatch.Writer();
        writes.forEach(records -> EdgeBatch.routeEdges(0, records, 0, records.length, PARTITIONER, _ -> writer));
        var reader = new ByteReader(writer.toByteArray());
        reader.readVarint();
        return reader.readBytes();
    }

    /** The first replica leads, and searches the repeats for all. */
    private void addBatch(byte[] batch, boolean isStaged) {
        byte[] logged = isStaged ? batch : awaitCall(onDone -> store.dropRepeats(batch, 0, batch.length, onDone));
        loop.execute(() -> replicas.forEach(replica -> {
            replica.countLogBytes(logged.length);
            if (isStaged) {
                replica.store.addStagedEdges(1, logged, 0, logged.length);
            } else {
                replica.store.addBatch(logged, 0, logged.length);
            }
        }));
    }

    private long getMaxBacklogBytes() {
        return replicas.stream()
                .mapToLong(replica -> replica.store.getBacklogBytes() + replica.store.getStageBacklogBytes())
                .max()
                .orElseThrow();
    }

    private void measureRestore() throws IOException {
        loop.execute(replicas.getFirst()::requestCheckpoint);
        waitUntilQuiet(Duration.ofSeconds(1));
        long startNanos = System.nanoTime();
        String damage =
                awaitCall(onDone -> store.restoreCheckpoint(replicas.getFirst().openCheckpoint(), onDone));
        System.out.printf(
                "restore: %.0f ms, indexes=%.2f B/edge, damage=%s%n",
                (System.nanoTime() - startNanos) / 1e6,
                (double) callOnLoop(store::getMemoryBytes) / distinctEdgeCount,
                damage);
    }

    /** Half of the edges are stored. The figure includes whatever else the process does meanwhile. */
    private void measureRepeatSearch() {
        var random = new SplittableRandom(5);
        for (int batchEdgeCount : new int[] {500, 500, 500, 500, 10, 10}) {
            List<byte[]> batches = Stream.generate(() -> {
                        var records = new ByteWriter();
                        random.longs(batchEdgeCount, 0, 2 * distinctEdgeCount)
                                .forEach(index -> stream.createEdge(index).encode(records));
                        return createBatch(List.of(records.toByteArray()));
                    })
                    .limit(SEARCHED_EDGE_COUNT / batchEdgeCount)
                    .toList();
            long startNanos = Meters.getOtherThreadsCpuNanos();
            batches.forEach(
                    batch -> this.<byte[]>awaitCall(onDone -> store.dropRepeats(batch, 0, batch.length, onDone)));
            System.out.printf(
                    "search in batches of %d edges: cpu=%d ns/edge%n",
                    batchEdgeCount, (Meters.getOtherThreadsCpuNanos() - startNanos) / SEARCHED_EDGE_COUNT);
        }
    }

    /** Later rounds repeat 20 edges before each read, which stay unflushed. */
    private void measureReads() {
        var random = new SplittableRandom(3);
        for (int round = 0; round < 4; round++) {
            boolean hasWrites = round >= 2;
            measureRead(hasWrites ? "node, unflushed edges" : "node", () -> {
                if (hasWrites) {
                    var records = new ByteWriter();
                    random.longs(20, 0, distinctEdgeCount)
                            .forEach(index -> stream.createEdge(index).encode(records));
                    store.addEdges(++version, records.getArray(), 0, records.getLength());
                }
                return stream.drawKey(random);
            });
        }
    }

    private void measureHub(int hubDegree) throws IOException {
        byte[] hub = "ip:100.64.0.1".getBytes(US_ASCII);
        byte[] smallHub = "ip:100.64.0.2".getBytes(US_ASCII);
        addStar(hub, hubDegree);
        addStar(smallHub, MAX_DEGREE + 1);
        waitUntilQuiet(Duration.ofSeconds(22));
        for (int round = 0; round < 2; round++) {
            measureRead("degree " + (MAX_DEGREE + 1), () -> smallHub);
            measureRead("degree " + hubDegree, () -> hub);
        }
        long startNanos = System.nanoTime();
        long degree = awaitCall(callback -> store.countEdges(hub, version, callback));
        System.out.printf("count: %d edges in %.0f ms%n", degree, (System.nanoTime() - startNanos) / 1e6);
    }

    private void addStar(byte[] center, int degree) {
        var records = new ByteWriter();
        for (int index = 1; index <= degree; index++) {
            new Edge(("leaf:" + index).getBytes(US_ASCII), center, "link".getBytes(US_ASCII)).encode(records);
            if (index % 1000 == 0 || index == degree) {
                addBatch(createBatch(List.of(records.toByteArray())), /* isStaged= */ false);
                records.truncate(0);
            }
        }
    }

    /** Times calls of one node each from the loop, so they include both handoffs. nextKey runs on the loop. */
    private void measureRead(String name, Supplier<byte[]> nextKey) {
        var nanos = new long[READ_COUNT];
        Arrays.setAll(
                nanos,
                _ -> this.<Long>awaitCall(onDone -> {
                    List<byte[]> keys = List.of(nextKey.get());
                    long startNanos = System.nanoTime();
                    readNeighborhoods(keys, _ -> onDone.accept(System.nanoTime() - startNanos));
                }));
        Arrays.sort(nanos);
        List<byte[]> keys = callOnLoop(
                () -> Stream.generate(nextKey).limit(EdgeStore.MAX_SOURCE_COUNT).toList());
        long startNanos = System.nanoTime();
        this.<ByteWriter>awaitCall(onDone -> readNeighborhoods(keys, onDone));
        System.out.printf(
                "read of %s: p50=%.0f p99=%.0f us, in a batch %.1f us%n",
                name,
                nanos[READ_COUNT / 2] / 1e3,
                nanos[READ_COUNT * 99 / 100] / 1e3,
                (System.nanoTime() - startNanos) / 1e3 / keys.size());
    }

    private void readNeighborhoods(List<byte[]> keys, Consumer<ByteWriter> callback) {
        var requests = new ByteWriter();
        keys.forEach(key -> Neighborhood.writeRequest(key, MAX_DEGREE, Integer.MAX_VALUE, new byte[0], requests));
        store.readNeighborhoods(
                new ByteReader(requests.toByteArray()), version, ReadPriority.URGENT, Integer.MAX_VALUE, callback);
    }

    private void measureScans() {
        for (long scanVersion : new long[] {version, 10 * VERSIONS_PER_BATCH}) {
            long startNanos = System.nanoTime();
            long edgeCount = 0;
            for (byte[] nextPosition = START; nextPosition != null; ) {
                byte[] position = nextPosition;
                Slice<VersionedEdge> slice =
                        awaitCall(callback -> store.scanEdges(scanVersion, position, 10_000, callback));
                edgeCount += slice.items().size();
                nextPosition = slice.nextPosition();
            }
            System.out.printf("scan: %d edges in %.0f ms%n", edgeCount, (System.nanoTime() - startNanos) / 1e6);
        }
    }

    private void measureCursor() {
        EdgeSnapshot snapshot = callOnLoop(() -> store.openSnapshot(version));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 3; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long edgeCount = 0;
            for (EdgeCursor cursor = snapshot.openCursor(0, 1); cursor.advanceEdge(); ) {
                edgeCount++;
            }
            System.out.printf(
                    "cursor: %d edges at %.1f million/CPU second%n",
                    edgeCount, edgeCount * 1e3 / (threads.getCurrentThreadCpuTime() - startNanos));
        }
        loop.execute(snapshot::close);
    }

    /** Returns after delay, as soon as the process has written nothing for two seconds. */
    private void waitUntilQuiet(Duration delay) throws IOException {
        sampleDiskFor(delay);
        long writtenBytes;
        do {
            writtenBytes = Meters.readWrittenBytes();
            sampleDiskFor(Duration.ofSeconds(2));
        } while (Meters.readWrittenBytes() - writtenBytes > Directory.BLOCK_SIZE);
    }

    private void sampleDiskFor(Duration duration) {
        for (long count = duration.toNanos() / DISK_SAMPLE_NANOS; count > 0; count--) {
            LockSupport.parkNanos(DISK_SAMPLE_NANOS);
            sampleDisk();
        }
    }

    /** Updates peakDiskBytes and returns true, unless the last sample is recent. */
    private boolean sampleDisk() {
        if (System.nanoTime() - diskSampleNanos < DISK_SAMPLE_NANOS) {
            return false;
        }
        diskSampleNanos = System.nanoTime();
        peakDiskBytes = Math.max(peakDiskBytes, measureDiskBytes());
        return true;
    }

    /** Returns the size of the run files. The name of one identifies it among its hard links. */
    private long measureDiskBytes() {
        Map<String, Long> sizesByName = new HashMap<>();
        collectRunFiles(path.toFile(), sizesByName);
        return sizesByName.values().stream().mapToLong(Long::longValue).sum();
    }

    private static void collectRunFiles(File directory, Map<String, Long> sizesByName) {
        for (File entry : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
            if (entry.getName().startsWith("shared-")) {
                sizesByName.merge(entry.getName(), entry.length(), Math::max);
            } else {
                collectRunFiles(entry, sizesByName);
            }
        }
    }

    private <T> T callOnLoop(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, loop).join();
    }

    private <T> T awaitCall(Consumer<Consumer<T>> call) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> call.accept(result::complete));
        return result.join();
    }
}
