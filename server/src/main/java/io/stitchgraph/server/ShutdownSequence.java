package io.stitchgraph.server;

import io.stitchgraph.http.HttpServer;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.HandoverState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains a server in the JVM's shutdown hook, after SIGTERM or SIGINT. It only moves work away, and writes nothing: the
 * process then ends as in a crash, and may be killed at any point. journal/process-lifecycle.md has the design.
 */
record ShutdownSequence(EventLoop loop, ProtocolServer protocol, HttpServer http) implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownSequence.class);

    /** The longest time for leadership and clients to move, during which the server still serves everything. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(Long.getLong("stitchgraph.drainMillis", 3000));

    /** The default timeout of a request. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Without leadership or a request for this long, the other servers and the clients have moved. */
    private static final Duration IDLE_DURATION = Duration.ofMillis(400);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    @Override
    public void run() {
        long startNanos = System.nanoTime();
        LOGGER.info("draining");
        try {
            loop.execute(() -> protocol.setDraining(true));
            HandoverState state = waitForHandover();
            boolean hasFinished = http.drainRequests(REQUEST_TIMEOUT);
            LOGGER.info(
                    "drained in {} ms with handoverState={}{}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    state,
                    hasFinished ? "" : "; unfinished requests are cut off");
        } catch (InterruptedException | ExecutionException | TimeoutException exception) {
            LOGGER.warn("the drain ended early: {}", exception.toString());
        }
    }

    private HandoverState waitForHandover() throws InterruptedException, ExecutionException, TimeoutException {
        long startNanos = System.nanoTime();
        long activityNanos = startNanos;
        long requestCount = http.countRequests();
        while (true) {
            HandoverState state = CompletableFuture.supplyAsync(protocol::getHandoverState, loop)
                    .get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            long nowNanos = System.nanoTime();
            if (state == HandoverState.IN_PROGRESS || requestCount != http.countRequests()) {
                activityNanos = nowNanos;
                requestCount = http.countRequests();
            }
            if (state == HandoverState.NO_SUCCESSOR
                    || nowNanos - activityNanos >= IDLE_DURATION.toNanos()
                    || nowNanos - startNanos >= HANDOVER_TIMEOUT.toNanos()) {
                return state;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
