package io.stitchgraph.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.Channel;
import io.stitchgraph.schema.Response;
import io.stitchgraph.schema.Routing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one connection of the streaming protocol. Owned by its loop.
 *
 * <p>The calls that are ready leave in one write, and only one write is unfinished at a time. So while a server does
 * not read, calls wait here, where a cancellation or a deadline still keeps them unsent.
 */
final class StreamConnection implements GrpcStream.Listener {
    private static final int MAX_BATCH_BYTES = 64 << 10;

    private static final long WATCHDOG_INTERVAL_SECONDS = 1;
    /** A peer that lost power closes nothing, and TCP's backoff would outlast a healed partition. */
    private static final int MAX_SILENT_INTERVALS = 5;

    /** This many pings follow each other at once, and their fastest is the first estimate of the round trip. */
    private static final int FIRST_PING_COUNT = 4;

    final IoLoop loop;
    final @Nullable String authorization;

    private final Endpoint endpoint;
    private final CompletableFuture<Routing> firstRouting = new CompletableFuture<>();
    private final ArrayDeque<Attempt> unsentAttempts = new ArrayDeque<>();
    /** In a map with linear probing, consecutive ids form one run, which each removal would scan. */
    private final Map<Long, Attempt> sentAttempts = new HashMap<>();

    private final Runnable writeTask = this::writeBatch;
    private @Nullable GrpcStream stream;
    private volatile @Nullable String clusterHeader;
    private @Nullable Routing routing;
    private @Nullable Future<?> watchdog;
    private long lastId;
    private int silentIntervalCount;
    private long intervalCount;
    private long pingCount;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private boolean isWriting;
    private boolean isRetired;

    StreamConnection(Endpoint endpoint, IoLoop loop, @Nullable String authorization) {
        this.loop = loop;
        this.endpoint = endpoint;
        this.authorization = authorization;
    }

    /** The future completes with the server's first routing. Thread-safe. */
    CompletableFuture<Routing> open(Connector connector) {
        connector.connect(loop, endpoint.url, true, this::handleConnect, this::handleClose);
        return firstRouting;
    }

    /** Makes this the endpoint's main stream, or an extra one if it has another loop. */
    void activate() {
        if (!isRetired && loop != endpoint.loop) {
            endpoint.extraStreams.add(this);
        } else if (!isRetired) {
            StreamConnection previous = endpoint.stream;
            publishRouting();
            endpoint.stream = this;
            sendPing();
            if (previous != null) {
                previous.retire();
            }
        }
    }

    /** Takes no more calls, and closes once those that were sent are answered. */
    @Override
    public void retire() {
        isRetired = true;
        endpoint.extraStreams.remove(this);
        if (endpoint.stream == this) {
            endpoint.stream = null;
        }
        while (!unsentAttempts.isEmpty()) {
            Attempt attempt = unsentAttempts.remove();
            attempt.call().handleUnsent(attempt);
        }
        closeIfDrained();
    }

    void send(Attempt attempt) {
        if (isRetired) {
            attempt.call().handleUnsent(attempt);
            return;
        }
        while (!unsentAttempts.isEmpty()
                && unsentAttempts.element().call().result.isDone()) {
            unsentAttempts.remove();
        }
        unsentAttempts.add(attempt);
        scheduleWrite();
    }

    @Override
    public void handleMessage(byte[] array, int offset, int length, long nowNanos)
            throws InvalidProtocolBufferException {
        silentIntervalCount = 0;
        Response response = Response.parser().parseFrom(array, offset, length);
        if (response.hasRouting()) {
            routing = response.getRouting();
            if (endpoint.stream == this) {
                publishRouting();
            }
            firstRouting.complete(routing);
            return;
        }
        Attempt attempt = sentAttempts.remove(response.getId());
        if (attempt == null) {
            return;
        }
        if (response.hasError()) {
            StitchgraphException error = MessageCodec.decodeError(response.getError());
            ErrorCode code = error.getCode();
            endpoint.recordResponse(
                    attempt.startNanos(),
                    code == ErrorCode.UNAVAILABLE || code == ErrorCode.DEADLINE_EXCEEDED,
                    nowNanos);
            if (code.isRejection()) {
                attempt.call().handleRejection(attempt, error);
            } else {
                attempt.call()
                        .handleFailure(
                                attempt, error, code == ErrorCode.RESOURCE_EXHAUSTED ? Call.OVERLOAD_RETRY_MILLIS : 0);
            }
        } else {
            endpoint.recordResponse(attempt.startNanos(), false, nowNanos);
            attempt.call().handleMessage(attempt, response, nowNanos);
        }
        closeIfDrained();
    }

    @Override
    public void handleClose(Throwable cause) {
        if (watchdog != null) {
            watchdog.cancel(false);
        }
        firstRouting.completeExceptionally(cause);
        List<Attempt> lostAttempts = List.copyOf(sentAttempts.values());
        sentAttempts.clear();
        boolean wasInUse = endpoint.stream == this || !lostAttempts.isEmpty();
        retire();
        if (wasInUse) {
            StitchgraphException error = endpoint.recordConnectionFailure(cause);
            // Each caller needs an instance of its own, for its stack trace.
            lostAttempts.forEach(attempt -> attempt.call()
                    .handleFailure(attempt, new StitchgraphException(error.getCode(), error.getDetail(), cause), 0));
        }
    }

    @Override
    public void handleClusterHeader(String clusterId) {
        clusterHeader = clusterId;
    }

    @Override
    public void handleThreadCount(int threadCount) {
        endpoint.threadCount = threadCount;
    }

    @Override
    public void handleRoundTrip(long roundTripNanos) {
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        if (++pingCount < FIRST_PING_COUNT) {
            sendPing();
        } else {
            endpoint.roundTripNanos = minRoundTripNanos;
        }
    }

    /** Any thread may call it once {@link #open} has completed. */
    @Nullable
    String getClusterHeader() {
        return clusterHeader;
    }

    private void handleConnect(Channel channel) {
        watchdog = channel.eventLoop()
                .scheduleWithFixedDelay(
                        this::runWatchdog, WATCHDOG_INTERVAL_SECONDS, WATCHDOG_INTERVAL_SECONDS, TimeUnit.SECONDS);
        stream = new GrpcStream(channel, endpoint.url, authorization, this);
    }

    private void publishRouting() {
        if (routing != null) {
            int serverId = routing.getServerId();
            endpoint.routing = routing;
            endpoint.asksToBeAvoided = routing.getServersList().stream()
                    .anyMatch(server -> server.getId() == serverId && server.getAvoid());
        }
    }

    /** Load only adds to a round trip, so the minimum converges, and the pings can become ever rarer. */
    private void runWatchdog() {
        if (Long.bitCount(++intervalCount) == 1) {
            sendPing();
        }
        checkSilence();
    }

    private void sendPing() {
        if (stream != null && endpoint.stream == this) {
            stream.sendPing();
        }
    }

    /** A server answers each call by its deadline, so only an overdue answer counts as silence. */
    private void checkSilence() {
        long nowNanos = System.nanoTime();
        boolean isOverdue = routing == null
                || sentAttempts.values().stream().anyMatch(attempt -> nowNanos - attempt.call().deadlineNanos > 0);
        silentIntervalCount = isOverdue ? silentIntervalCount + 1 : 0;
        if (silentIntervalCount >= MAX_SILENT_INTERVALS && stream != null) {
            stream.close(new IOException("no response for " + MAX_SILENT_INTERVALS * WATCHDOG_INTERVAL_SECONDS + " s"));
        }
    }

    private void closeIfDrained() {
        if (isRetired && sentAttempts.isEmpty() && stream != null) {
            stream.close(new IOException("closed by the client"));
        }
    }

    /** The task runs after those that are queued, so their calls join the batch. */
    private void scheduleWrite() {
        if (!isWriting && !unsentAttempts.isEmpty()) {
            isWriting = true;
            long delayNanos = endpoint.batchEndNanos - System.nanoTime();
            if (delayNanos > 0) {
                loop.eventLoop.schedule(writeTask, delayNanos, TimeUnit.NANOSECONDS);
            } else {
                loop.submit(writeTask);
            }
        }
    }

    private void writeBatch() {
        if (stream == null || isRetired) {
            return;
        }
        long nowNanos = System.nanoTime();
        long weight = 0;
        while (!unsentAttempts.isEmpty() && stream.getBatchBytes() < MAX_BATCH_BYTES) {
            Attempt attempt = unsentAttempts.remove();
            Call<?> call = attempt.call();
            if (call.tryMarkSent(nowNanos)) {
                sentAttempts.put(++lastId, attempt);
                weight += call.getWeight();
                stream.appendRequest(lastId, call.getServerTimeoutMillis(nowNanos), call.getMessage());
            }
        }
        endpoint.streamedCallCount.add(weight);
        stream.writeBatch(() -> {
            isWriting = false;
            scheduleWrite();
        });
    }
}
