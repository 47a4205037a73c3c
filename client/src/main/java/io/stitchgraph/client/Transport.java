package io.stitchgraph.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the calls of one client, and holds what they share: threads, servers and limits. Thread-safe. */
final class Transport implements AutoCloseable {
    /** A short-lived program stays below this, and so connects to no server that it does not use. */
    private static final int CALLS_BEFORE_STREAMS = 16;

    final Router router;
    final ClusterBinding binding;
    final ClusterDiscovery discovery;
    final RetryBudget retryBudget = new RetryBudget();
    final long failoverDelayNanos;

    private final EventLoopGroup eventLoops;
    /** For small calls. */
    private final List<IoLoop> checkLoops;
    /** For all others, whose bodies may take many milliseconds to encrypt and decode. */
    private final List<IoLoop> bulkLoops;

    private final Connector connector;
    private final Monitor monitor;
    private final Map<URI, Endpoint> endpoints = new ConcurrentHashMap<>();
    private final HedgeDelay readHedgeDelay;
    private final HedgeDelay writeHedgeDelay;
    private final long promptNanos;
    private final boolean isHttpOnly;
    private final int maxPoolConnections;
    private final int maxPendingCalls;
    private final AtomicInteger endpointCount = new AtomicInteger();
    private final AtomicInteger smallCallCount = new AtomicInteger();
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Transport(ClientOptions options) {
        connector = new Connector(options);
        binding = Objects.requireNonNullElseGet(options.clusterBinding, ClusterBinding::new);
        failoverDelayNanos = options.failoverDelay.toNanos();
        promptNanos = Math.min(failoverDelayNanos, options.timeout.toNanos());
        readHedgeDelay = new HedgeDelay(failoverDelayNanos);
        writeHedgeDelay = new HedgeDelay(failoverDelayNanos);
        isHttpOnly = options.httpOnly;
        maxPoolConnections = Math.max(1, options.maxConnectionsPerServer / options.ioThreadCount);
        maxPendingCalls = options.maxPendingCalls;
        // A loop starts its thread with its first task.
        eventLoops = new MultiThreadIoEventLoopGroup(
                2 * options.ioThreadCount,
                new DefaultThreadFactory("stitchgraph-client", true),
                NioIoHandler.newFactory());
        List<IoLoop> loops = new ArrayList<>();
        for (EventExecutor executor : eventLoops) {
            loops.add(new IoLoop((EventLoop) executor));
        }
        checkLoops = loops.subList(0, options.ioThreadCount);
        bulkLoops = loops.subList(options.ioThreadCount, loops.size());
        List<Endpoint> seeds = options.urls.stream().map(this::getEndpoint).toList();
        router = new Router(seeds);
        IoLoop monitorLoop = bulkLoops.get(0);
        discovery = new ClusterDiscovery(this, monitorLoop, seeds);
        long callsPerSecondPerStream = options.callsPerSecondPerStream;
        monitor = new Monitor(
                this,
                monitorLoop,
                () -> new StreamManager(
                        monitorLoop,
                        checkLoops,
                        callsPerSecondPerStream,
                        connector,
                        new Membership(seeds, this::getEndpoint, connector, binding, discovery),
                        router));
    }

    /** The future completes on an I/O thread, exceptionally only with a StitchgraphException. */
    <T> CompletableFuture<T> send(StreamOperation<T> operation, CallSettings settings) {
        boolean isWrite = operation.getKind().isWrite();
        if (!operation.isStreamable() || settings.requiredVersion() != null || settings.restoreId() != null) {
            return startCall(operation, new Route(false, isWrite, null, null, null, null), settings);
        }
        if (smallCallCount.get() < CALLS_BEFORE_STREAMS && smallCallCount.incrementAndGet() == CALLS_BEFORE_STREAMS) {
            startStreams();
        }
        // A search takes as long as its graph requires, so its latency must neither cause hedges nor delay those of
        // checks.
        boolean isHedged =
                !(operation instanceof Operations.WriteBans || operation instanceof SearchOperations.FindPath);
        HedgeDelay hedgeDelay = !isHedged ? null : isWrite ? writeHedgeDelay : readHedgeDelay;
        return startCall(
                operation, new Route(true, isWrite, operation.findRoutingKey(), null, null, hedgeDelay), settings);
    }

    <T> CompletableFuture<T> send(HttpOperation<T> operation, CallSettings settings) {
        Request request = operation.request();
        URI url = request.server();
        String refusal = url == null ? null : connector.findRefusal(url);
        if (refusal != null) {
            return CompletableFuture.failedFuture(new StitchgraphException(ErrorCode.INVALID_ARGUMENT, refusal));
        }
        Endpoint server = url == null ? null : getEndpoint(url);
        // A call to a named server asks about that server, so its first failure is the answer.
        return startCall(
                operation,
                new Route(false, request.kind().isWrite(), request.routingKey(), server, request.affinity(), null),
                url == null ? settings : settings.withSingleAttempt());
    }

    /** A probe does not count against maxPendingCalls, so that a full client still finds a recovered server. */
    <T> CompletableFuture<T> sendProbe(Operation<T> operation, Endpoint server, CallSettings settings) {
        Route route = new Route(operation instanceof StreamOperation, false, null, server, null, null);
        Call<T> call = new Call<>(this, operation, route, settings, System.nanoTime());
        pendingCallCount.incrementAndGet();
        call.submit();
        return call.result;
    }

    /** The future completes when each server has been tried. */
    CompletableFuture<Void> startStreams() {
        return isHttpOnly
                ? CompletableFuture.completedFuture(null)
                : discovery.discoverCluster().exceptionally(error -> null).thenCompose(value -> monitor.startStreams());
    }

    boolean isRouted() {
        return router.getView().shardMap() != null;
    }

    /** Waits for a future of this transport and throws its StitchgraphException with the caller's stack trace. */
    <T> T await(Supplier<CompletableFuture<T>> operation) {
        if (isIoThread()) {
            throw new IllegalStateException("a blocking call on the client's I/O thread would deadlock");
        }
        CompletableFuture<T> result = operation.get();
        try {
            try {
                return result.get();
            } catch (InterruptedException e) {
                CallFuture.abortCall(
                        result, new StitchgraphException(ErrorCode.CANCELLED, "the calling thread was interrupted", e));
                Thread.currentThread().interrupt();
                return result.join();
            }
        } catch (ExecutionException | CompletionException e) {
            if (e.getCause() instanceof StitchgraphException error) {
                throw (StitchgraphException) error.fillInStackTrace();
            }
            throw new IllegalStateException("a call failed with an unexpected exception", e);
        }
    }

    IoLoop selectHttpLoop(boolean isSmallCall) {
        List<IoLoop> loops = isSmallCall ? checkLoops : bulkLoops;
        return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
    }

    /** It is called on loop. */
    HttpPool getHttpPool(IoLoop loop, Endpoint endpoint) {
        return loop.httpPools.computeIfAbsent(
                endpoint, key -> new HttpPool(loop, key, connector, binding, maxPoolConnections));
    }

    int getPendingCallCount() {
        return pendingCallCount.get();
    }

    void releaseCall() {
        pendingCallCount.decrementAndGet();
    }

    boolean isClosed() {
        return isClosed.get();
    }

    static StitchgraphException createClosedError() {
        return new StitchgraphException(ErrorCode.CANCELLED, "the client is closed");
    }

    static void notifyListener(Runnable notification) {
        try {
            notification.run();
        } catch (RuntimeException e) {
            logWarning("The CallListener threw an exception", e);
        }
    }

    static void logWarning(String message, @Nullable Throwable cause) {
        System.getLogger(StitchgraphClient.class.getName()).log(System.Logger.Level.WARNING, message, cause);
    }

    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        for (List<IoLoop> loops : List.of(checkLoops, bulkLoops)) {
            for (IoLoop loop : loops) {
                loop.submit(() -> {
                    try {
                        loop.failCalls();
                    } finally {
                        loop.eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
                    }
                });
            }
        }
        connector.close();
        if (!isIoThread()) {
            eventLoops.terminationFuture().awaitUninterruptibly();
        }
    }

    private <T> CompletableFuture<T> startCall(Operation<T> operation, Route route, CallSettings givenSettings) {
        long startNanos = System.nanoTime();
        CallListener listener = givenSettings.listener();
        CallSettings settings = listener != null && givenSettings.requestId().isEmpty()
                ? givenSettings.withRequestId(
                        Long.toHexString(ThreadLocalRandom.current().nextLong()))
                : givenSettings;
        Call<T> call;
        try {
            call = new Call<>(this, operation, route, settings, startNanos);
        } catch (StitchgraphException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (listener != null) {
            notifyListener(() -> listener.onStart(operation.getName(), settings.requestId()));
        }
        if (pendingCallCount.incrementAndGet() > maxPendingCalls) {
            call.fail(new StitchgraphException(
                    ErrorCode.RESOURCE_EXHAUSTED, "the client has reached maxPendingCalls=" + maxPendingCalls));
        } else {
            call.submit();
        }
        return call.result;
    }

    private Endpoint getEndpoint(URI url) {
        return endpoints.computeIfAbsent(
                url,
                key -> new Endpoint(
                        key, checkLoops.get(endpointCount.getAndIncrement() % checkLoops.size()), promptNanos));
    }

    private boolean isIoThread() {
        for (EventExecutor executor : eventLoops) {
            if (executor.inEventLoop()) {
                return true;
            }
        }
        return false;
    }
}
