package io.stitchgraph.server.warmup;

import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.schema.Response;
import io.stitchgraph.server.platform.DiskReserve;
import io.stitchgraph.server.platform.FileDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Loads, links and compiles the request path before clients depend on it, by sending synthetic requests to a {@link
 * TemporaryCluster}. journal/jit-warm-up.md has the measurements.
 */
public final class WarmUp {
    private static final String DIRECTORY_NAME = "warm-up";
    private static final long MIN_SPARE_DISK_BYTES = 256 << 20;
    private static final int CONNECTION_COUNT = 48;
    private static final int STREAM_CALL_COUNT = 16;

    /** After this many HTTP requests, one stream exchanges as many calls. */
    private static final int STREAM_BATCH_SIZE = 4;

    /** Clients open their connections all at once when the port opens. Coprime with CONNECTION_COUNT. */
    private static final int REQUESTS_PER_RECONNECT = 23;

    /** A handover that has to load its classes and deoptimize the request path takes longer than a payment may. */
    private static final Duration HANDOVER_INTERVAL = Duration.ofMillis(500);

    /**
     * Replicas move after this fraction of the warm-up, when the request path is being profiled. Otherwise the first real
     * move deoptimizes it on every server at once (journal/rebuild-latency.md).
     */
    private static final int MOVE_DELAY_DIVISOR = 2;

    private WarmUp() {}

    /**
     * Blocks for about duration or until isCancelled, and returns the number of requests that succeeded. It uses and then deletes one
     * subdirectory of dataPath, which the caller must have locked.
     */
    public static int runRequests(Path dataPath, Duration duration, BooleanSupplier isCancelled) throws IOException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        FileDirectory dataDirectory = FileDirectory.open(dataPath);
        dataDirectory.deleteEntry(DIRECTORY_NAME);
        if (new DiskBudget(dataDirectory).getSpareBytes() < MIN_SPARE_DISK_BYTES) {
            throw new IOException("the disk has less than " + (MIN_SPARE_DISK_BYTES >> 20) + " MiB to spare");
        }
        List<LoopbackConnection> connections = new ArrayList<>();
        List<LoopbackStream> streams = new ArrayList<>();
        // Closing the cluster waits for its file calls, so one that waited for space would block the server's start.
        DiskReserve.setExcludedDirectory(dataPath.resolve(DIRECTORY_NAME));
        try (var _ = new LogSuppression();
                var cluster = new TemporaryCluster(dataPath.resolve(DIRECTORY_NAME))) {
            List<InetSocketAddress> addresses = cluster.startServers();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                connections.add(new LoopbackConnection(addresses.get(index % addresses.size())));
            }
            for (InetSocketAddress address : addresses) {
                streams.add(new LoopbackStream(address));
            }
            cluster.scheduleMove(
                    Duration.ofNanos(deadlineNanos - System.nanoTime()).dividedBy(MOVE_DELAY_DIVISOR));
            return exchangeRequests(
                    cluster,
                    connections,
                    streams,
                    () -> System.nanoTime() - deadlineNanos >= 0 || isCancelled.getAsBoolean());
        } finally {
            DiskReserve.setExcludedDirectory(null);
            for (LoopbackConnection connection : connections) {
                connection.close();
            }
            for (LoopbackStream stream : streams) {
                stream.close();
            }
            dataDirectory.deleteEntry(DIRECTORY_NAME);
        }
    }

    private static int exchangeRequests(
            TemporaryCluster cluster,
            List<LoopbackConnection> connections,
            List<LoopbackStream> streams,
            BooleanSupplier isDone)
            throws IOException {
        var requests = new SyntheticRequests();
        for (LoopbackConnection connection : connections) {
            connection.sendRequest(requests.createRequest());
        }
        for (LoopbackStream stream : streams) {
            sendCalls(stream, requests, STREAM_CALL_COUNT);
        }
        int successCount = 0;
        long handoverNanos = System.nanoTime();
        for (int index = 0; !isDone.getAsBoolean(); index++) {
            cluster.requireHealthy();
            LoopbackConnection connection = connections.get(index % connections.size());
            int statusCode = connection.readResponse();
            if (statusCode == 200) {
                successCount++;
            } else if (statusCode < 429) {
                throw new IOException("a synthetic request was refused with statusCode=" + statusCode);
            }
            if (System.nanoTime() - handoverNanos >= HANDOVER_INTERVAL.toNanos()) {
                handoverNanos = System.nanoTime();
                cluster.moveLeadership();
                cluster.splitComponent();
            }
            if (index % REQUESTS_PER_RECONNECT == 0) {
                connection.close();
                connection = new LoopbackConnection(connection.getAddress());
                connections.set(index % connections.size(), connection);
            }
            connection.sendRequest(requests.createRequest());
            if (index % STREAM_BATCH_SIZE == 0) {
                LoopbackStream stream = streams.get(index / STREAM_BATCH_SIZE % streams.size());
                successCount += readStreamBatch(stream);
                sendCalls(stream, requests, STREAM_BATCH_SIZE);
            }
        }
        return successCount;
    }

    private static void sendCalls(LoopbackStream stream, SyntheticRequests requests, int callCount) throws IOException {
        for (int index = 0; index < callCount; index++) {
            stream.writeRequest(requests.createStreamRequest());
        }
        stream.flush();
    }

    /** Returns the number of successes. */
    private static int readStreamBatch(LoopbackStream stream) throws IOException {
        int successCount = 0;
        for (int index = 0; index < STREAM_BATCH_SIZE; index++) {
            Response response = stream.readResponse();
            if (!response.hasError()) {
                successCount++;
            } else if (response.getError().getCode().equals("INVALID_ARGUMENT")) {
                throw new IOException(
                        "a synthetic call was refused: " + response.getError().getMessage());
            }
        }
        return successCount;
    }
}
