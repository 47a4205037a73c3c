package io.stitchgraph.server;

import io.stitchgraph.http.HttpServer;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.server.warmup.HeapPreallocation;
import io.stitchgraph.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the warm-up and the opening of the HTTP port, while the replicas recover on the event loop. Runs on the main
 * thread. journal/restart-time.md has the measurements.
 *
 * @param protocol completes once the protocol has started
 * @param portOpener opens the HTTP port
 */
record StartSequence(
        Path dataPath, EventLoop loop, CompletableFuture<ProtocolServer> protocol, Supplier<HttpServer> portOpener) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartSequence.class);
    private static final long WARM_UP_MILLIS = Long.getLong("stitchgraph.warmUpMillis", 0);
    private static final long RESIDENT_HEAP_BYTES = Long.getLong("stitchgraph.residentHeapMebibytes", 0) << 20;
    private static final long POLL_MILLIS = 50;

    /** After this many requests, the clients warm the server up, and synthetic requests would only delay them. */
    private static final int BUSY_REQUEST_COUNT = 1000;

    /** Clients can use other servers meanwhile, or the cluster is new. */
    void warmUpAndOpenPort() throws InterruptedException {
        Thread heapPreallocation = HeapPreallocation.startThread(RESIDENT_HEAP_BYTES);
        runWarmUp(() -> false);
        heapPreallocation.join();
        openPort();
    }

    /** No server is up, so the recovery gets all cores, and a slow answer is better than none. */
    void openPortAndWarmUp() throws InterruptedException {
        LOGGER.info("no other server is listening, so the warm-up follows the recovery");
        // An open port would tell the servers that start a moment later that the outage is over.
        waitForStatus(status -> status.root().leader() != null, WARM_UP_MILLIS);
        HttpServer http = openPort();
        if (WARM_UP_MILLIS > 0 || RESIDENT_HEAP_BYTES > 0) {
            waitForStatus(ServerStatus::ready, Long.MAX_VALUE);
            HeapPreallocation.startThread(RESIDENT_HEAP_BYTES);
            runWarmUp(() -> http.countRequests() >= BUSY_REQUEST_COUNT);
        }
    }

    private HttpServer openPort() {
        ProtocolServer server = protocol.join();
        HttpServer http = portOpener.get();
        loop.execute(() -> server.setWarmingUp(false));
        return http;
    }

    private void waitForStatus(Predicate<ServerStatus> condition, long timeoutMillis) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) < timeoutMillis
                && !condition.test(CompletableFuture.supplyAsync(protocol.join()::getStatus, loop)
                        .join())) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** A failure just leaves the code cold, and if its cause is the disk, the replicas report it. */
    private void runWarmUp(BooleanSupplier isCancelled) {
        if (WARM_UP_MILLIS <= 0 || isCancelled.getAsBoolean()) {
            return;
        }
        LOGGER.info("warming up for {} ms on a temporary cluster inside this process", WARM_UP_MILLIS);
        try {
            int requestCount = WarmUp.runRequests(dataPath, Duration.ofMillis(WARM_UP_MILLIS), isCancelled);
            LOGGER.info("the warm-up ended after {} requests", requestCount);
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("the warm-up ended early: {}", exception.toString());
        }
    }
}
