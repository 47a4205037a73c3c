package io.stitchgraph.storage.edge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.MergeBudget;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** An edge store on a simulated server, with blocking forms of its calls. */
final class StoreFixture {
    static final Partitioner PARTITIONER = new Partitioner(7, 1);
    static final StoreLimits SMALL_LIMITS = new StoreLimits(512, 4096, 8192, 32_768, 200, 1024, 2048, 0, 50);
    static final byte[] START = {};
    private static final Duration POLL_PERIOD = Duration.ofMillis(25);

    final SimulatedCluster cluster;
    final SimulatedServer server;
    final List<String> corruptionReports = new ArrayList<>();
    private final StoreLimits limits;
    private final Partitioner partitioner;
    EdgeStore store;
    Directory root;
    MergeBudget mergeBudget;
    CacheBudget cacheBudget;
    String lastCheckpointName;
    long peakDiskBytes;
    private int checkpointCount;

    record TextEdge(String source, String target, String type) {
        Edge toEdge() {
            return new Edge(source.getBytes(UTF_8), target.getBytes(UTF_8), type.getBytes(UTF_8));
        }
    }

    record Row(TextEdge edge, long version) {
        static Row of(VersionedEdge stored) {
            Edge edge = stored.edge();
            return new Row(
                    new TextEdge(
                            new String(edge.source(), UTF_8),
                            new String(edge.target(), UTF_8),
                            new String(edge.type(), UTF_8)),
                    stored.version());
        }
    }

    /** Starts with an empty store. */
    StoreFixture(long seed, StoreLimits limits) {
        this(seed, limits, PARTITIONER);
    }

    StoreFixture(long seed, StoreLimits limits, Partitioner partitioner) {
        this.limits = limits;
        this.partitioner = partitioner;
        cluster = new SimulatedCluster(seed);
        server = cluster.getServer(0);
        startServer();
        assertThat(restoreCheckpoint(null)).isNull();
    }

    void startServer() {
        Platform platform = server.start();
        root = platform.dataDirectory();
        mergeBudget = platform.diskBudget().getMergeBudget();
        cacheBudget = platform.cacheBudget();
        store = new EdgeStore(
                new StoreContext(
                        platform,
                        root.openDirectory("work"),
                        Checkpoints.MANIFEST_NAME,
                        MergeRule.REMOVABLE,
                        partitioner,
                        limits),
                corruptionReports::add);
    }

    void runFor(Duration duration) {
        cluster.getScheduler().runFor(duration);
    }

    /** Writes the checkpoints that the store asks for, and updates peakDiskBytes. Ends early if the server stops. */
    void runWithCheckpoints(Duration duration) {
        for (long count = duration.dividedBy(POLL_PERIOD); count > 0 && server.isRunning(); count--) {
            runFor(POLL_PERIOD);
            peakDiskBytes = Math.max(peakDiskBytes, measureDiskBytes());
            if (server.isRunning() && store.needsCheckpoint() && corruptionReports.isEmpty()) {
                replaceCheckpoint();
            }
        }
    }

    /** Writes a checkpoint, which becomes lastCheckpointName unless the server stops first. */
    void replaceCheckpoint() {
        String name = "rolling-" + ++checkpointCount;
        var isDone = new AtomicBoolean();
        server.execute(() -> store.captureCheckpoint().accept(root.openDirectory(name), () -> {
            String previousName = lastCheckpointName;
            lastCheckpointName = name;
            isDone.set(true);
            peakDiskBytes = Math.max(peakDiskBytes, measureDiskBytes());
            if (previousName != null) {
                root.deleteEntry(previousName);
            }
        }));
        assertThat(cluster.getScheduler().runUntil(() -> isDone.get() || !server.isRunning(), Duration.ofMinutes(5)))
                .isTrue();
    }

    <T> T awaitResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        assertThat(results).as("results within the call").isEmpty();
        assertThat(cluster.getScheduler().runUntil(() -> !results.isEmpty(), Duration.ofMinutes(5)))
                .as("the callback has run")
                .isTrue();
        return results.getFirst();
    }

    String restoreCheckpoint(String name) {
        return awaitResult(onDone -> store.restoreCheckpoint(name == null ? null : root.openDirectory(name), onDone));
    }

    void writeCheckpoint(String name) {
        this.<String>awaitResult(
                onDone -> store.captureCheckpoint().accept(root.openDirectory(name), () -> onDone.accept(name)));
    }

    void addEdges(long version, List<TextEdge> edges) {
        byte[] array = encodeEdges(edges);
        store.addEdges(version, array, Integer.BYTES, array.length - 2 * Integer.BYTES);
    }

    /** Returns a batch with both entries of each edge. */
    static byte[] createBatch(long version, List<TextEdge> edges) {
        var writer = new EdgeBatch.Writer();
        routeEdges(version, edges, writer);
        return writer.toByteArray();
    }

    static void routeEdges(long version, List<TextEdge> edges, EdgeBatch.Writer writer) {
        byte[] array = encodeEdges(edges);
        EdgeBatch.routeEdges(version, array, Integer.BYTES, array.length - 2 * Integer.BYTES, PARTITIONER, _ -> writer);
    }

    void addBatch(byte[] batch) {
        store.addBatch(batch, 0, batch.length);
    }

    byte[] dropRepeats(byte[] batch) {
        return awaitResult(callback -> store.dropRepeats(batch, 0, batch.length, callback));
    }

    /** Stages both entries of each edge. */
    void stageEntries(long stageId, List<TextEdge> edges) {
        byte[] batch = createBatch(0, edges);
        EdgeBatch.readBatch(
                batch,
                0,
                batch.length,
                (_, array, offset, length) -> store.addStagedEdges(stageId, array, offset, length));
    }

    List<Row> listNeighbors(String key, long version, int limit) {
        List<Row> rows = new ArrayList<>();
        for (byte[] nextPosition = START; nextPosition != null; ) {
            byte[] position = nextPosition;
            Slice<VersionedEdge> slice = awaitResult(
                    callback -> store.readNeighbors(key.getBytes(UTF_8), version, position, limit, callback));
            assertThat(slice.items().size()).isLessThanOrEqualTo(limit);
            slice.items().forEach(edge -> rows.add(Row.of(edge)));
            nextPosition = slice.nextPosition();
        }
        return rows;
    }

    /** A node's degree under a cap, and the edges of all of its pages. */
    record Neighbors(long degree, List<Row> edges) {}

    /** Reads the first pages of keys in as few calls as maxResultBytes allows, and then each further page. */
    List<Neighbors> readNeighborhoods(
            List<String> keys, long version, int maxDegree, int pageBytes, int maxResultBytes) {
        List<Neighbors> results = new ArrayList<>();
        while (results.size() < keys.size()) {
            var requests = new ByteWriter();
            for (String key : keys.subList(results.size(), keys.size())) {
                Neighborhood.writeRequest(key.getBytes(UTF_8), maxDegree, pageBytes, new byte[0], requests);
            }
            ByteReader pages = readPages(requests, version, maxResultBytes);
            while (pages.hasRemaining()) {
                assertThat(pages.getPosition()).isLessThan(maxResultBytes);
                Neighborhood page = Neighborhood.decode(pages);
                byte[] key = keys.get(results.size()).getBytes(UTF_8);
                results.add(new Neighbors(page.degree(), listPages(key, page, version, pageBytes)));
            }
            if (results.size() < keys.size()) {
                assertThat(pages.getPosition()).isGreaterThanOrEqualTo(maxResultBytes);
            }
        }
        return results;
    }

    private List<Row> listPages(byte[] key, Neighborhood page, long version, int pageBytes) {
        List<Row> rows = new ArrayList<>();
        while (page.entries().hasRemaining()) {
            rows.add(Row.of(new NeighborEntry().readEntry(page.entries()).copyEdge(key)));
        }
        if (page.nextPosition().length > 0) {
            var request = new ByteWriter();
            Neighborhood.writeRequest(key, Neighborhood.NO_MAX_DEGREE, pageBytes, page.nextPosition(), request);
            rows.addAll(listPages(key, Neighborhood.decode(readPages(request, version, 1)), version, pageBytes));
        }
        return rows;
    }

    private ByteReader readPages(ByteWriter requests, long version, int maxResultBytes) {
        ByteWriter pages = awaitResult(callback -> store.readNeighborhoods(
                new ByteReader(requests.toByteArray()), version, ReadPriority.URGENT, maxResultBytes, callback));
        return new ByteReader(pages.toByteArray());
    }

    Long countEdges(String key, long version) {
        return awaitResult(callback -> store.countEdges(key.getBytes(UTF_8), version, callback));
    }

    void addStagedEdges(long stageId, List<TextEdge> edges) {
        byte[] array = encodeEdges(edges);
        store.addStagedEdges(stageId, array, Integer.BYTES, array.length - 2 * Integer.BYTES);
    }

    /** Surrounds the records by bytes that are not edges. */
    private static byte[] encodeEdges(List<TextEdge> edges) {
        var writer = new ByteWriter().writeInt(-1);
        edges.forEach(edge -> edge.toEdge().encode(writer));
        return writer.writeInt(-1).toByteArray();
    }

    /** Reads snapshot in partCount parts, and closes it. */
    static List<Row> readSnapshot(EdgeSnapshot snapshot, int partCount) {
        List<Row> rows = new ArrayList<>();
        try (snapshot) {
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                String lastSource = null;
                for (EdgeCursor cursor = snapshot.openCursor(partIndex, partCount); cursor.advanceEdge(); ) {
                    byte[] array = cursor.getArray();
                    var edge = new TextEdge(
                            new String(array, cursor.getSourceOffset(), cursor.getSourceLength(), UTF_8),
                            new String(array, cursor.getTargetOffset(), cursor.getTargetLength(), UTF_8),
                            new String(array, cursor.getTypeOffset(), cursor.getTypeLength(), UTF_8));
                    assertThat(cursor.isNewSource()).isEqualTo(!edge.source().equals(lastSource));
                    lastSource = edge.source();
                    rows.add(new Row(edge, cursor.getVersion()));
                }
            }
            assertThat(snapshot.getMaxEdgeCount()).isGreaterThanOrEqualTo(rows.size());
        }
        return rows;
    }

    /** Returns the size of the run files on the disk, with each hard-linked file counted once. */
    long measureDiskBytes() {
        Map<String, Long> sizesByName = new HashMap<>();
        server.getDisk().getFileSizes().forEach((path, size) -> {
            if (path.contains("/shared-")) {
                sizesByName.put(path.substring(path.indexOf('/')), size);
            }
        });
        return sizesByName.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Null sources select all edges. */
    Slice<VersionedEdge> readSlice(List<String> sources, long version, byte[] position, int limit) {
        return awaitResult(callback -> {
            if (sources == null) {
                store.scanEdges(version, position, limit, callback);
            } else {
                List<byte[]> keys =
                        sources.stream().map(source -> source.getBytes(UTF_8)).toList();
                store.readEdges(keys, version, position, limit, callback);
            }
        });
    }

    /** Appends the slices from position to rows, and returns false if a read failed before the end. */
    boolean collectRows(List<String> sources, long version, byte[] position, int limit, List<Row> rows) {
        for (byte[] nextPosition = position; nextPosition != null; ) {
            Slice<VersionedEdge> slice = readSlice(sources, version, nextPosition, limit);
            if (slice == null) {
                return false;
            }
            assertThat(slice.items().size()).isLessThanOrEqualTo(limit);
            slice.items().forEach(edge -> rows.add(Row.of(edge)));
            nextPosition = slice.nextPosition();
        }
        return true;
    }

    List<Row> listRows(List<String> sources, long version, int limit) {
        List<Row> rows = new ArrayList<>();
        assertThat(collectRows(sources, version, START, limit, rows))
                .as("the listing completed; corruptionReports=%s", corruptionReports)
                .isTrue();
        return rows;
    }
}
