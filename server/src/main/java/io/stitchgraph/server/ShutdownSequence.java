package io.stitchgraph.server;

import io.stitchgraph.http.HttpServer;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.HandoverState;
import io.stitchgraph.protocol.api.ServerStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains a server in the JVM's shutdown hook, after SIGTERM or SIGINT. It moves work away, and ends with the
 * stop record, which only spares the next start a wait: the process may be killed at any point. journal/process-lifecycle.md has the design.
 */
record ShutdownSequence(EventLoop loop, ProtocolServer protocol, HttpServer http) implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownSequence.class);

    /** The longest time for leadership and clients to move, during which the server still serves everything. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    /** The shortest time for which the port stays open. A pause in its requests does not show that a load balancer has noticed. */
    private static final Duration MIN_DRAIN_DURATION = Duration.ofMillis(Long.getLong("stitchgraph.drainMillis", 0));

    /** The longest time for which the drain waits until the server is restartable. For supervisors that cannot ask first. */
    private static final Duration RESTARTABLE_TIMEOUT =
            Duration.ofMillis(Long.getLong("stitchgraph.restartableTimeoutMillis", 0));

    /** The longest wait for a stalled event loop or disk. Without the stop record, the next start may be unable to serve. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** The default timeout of a request. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Without leadership or a request for this long, the other servers and the clients have moved. */
    private static final Duration IDLE_DURATION = Duration.ofMillis(400);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    @Override
    public void run() {
        try {
            waitUntilRestartable();
            long startNanos = System.nanoTime();
            LOGGER.info("draining");
            loop.execute(() -> protocol.setDraining(true));
            HandoverState state = waitForHandover();
            Thread.sleep(MIN_DRAIN_DURATION.minusNanos(System.nanoTime() - startNanos));
            boolean hasFinished = http.drainRequests(REQUEST_TIMEOUT);
            recordStop();
            LOGGER.info(
                    "drained in {} ms with handoverState={}{}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    state,
                    hasFinished ? "" : "; unfinished requests are cut off");
        } catch (InterruptedException | ExecutionException | TimeoutException exception) {
            LOGGER.warn("the drain ended early: {}", exception.toString());
        }
    }

    /** A server that is not ready serves nobody by waiting, as when all servers stop. */
    private void waitUntilRestartable() throws InterruptedException, ExecutionException, TimeoutException {
        long startNanos = System.nanoTime();
        String loggedBlocker = null;
        while (System.nanoTime() - startNanos < RESTARTABLE_TIMEOUT.toNanos()) {
            ServerStatus status = CompletableFuture.supplyAsync(protocol::getStatus, loop)
                    .get(STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            if (status.restartBlocker() == null || !status.ready()) {
                return;
            }
            if (loggedBlocker == null) {
                loggedBlocker = status.restartBlocker();
                LOGGER.info(
                        "the drain waits for up to {} ms, because {}", RESTARTABLE_TIMEOUT.toMillis(), loggedBlocker);
            }
            Thread.sleep(POLL_INTERVAL.multipliedBy(10));
        }
    }

    private void recordStop() throws InterruptedException {
        var durability = new CountDownLatch(1);
        loop.execute(() -> protocol.recordStop(durability::countDown));
        if (!durability.await(STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
            LOGGER.warn(
                    "the log was not synced within {} ms, so this stop may count as a crash", STALL_TIMEOUT.toMillis());
        }
    }

    private HandoverState waitForHandover() throws InterruptedException, ExecutionException, TimeoutException {
        long startNanos = System.nanoTime();
        long activityNanos = startNanos;
        long requestCount = http.countRequests();
        while (true) {
            HandoverState state = CompletableFuture.supplyAsync(protocol::getHandoverState, loop)
                    .get(STALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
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
