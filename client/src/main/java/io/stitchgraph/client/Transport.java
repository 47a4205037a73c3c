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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The I/O threads of one client, each with its own dispatcher, and the limit on pending calls. Thread-safe. */
final class Transport implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final List<Dispatcher> dispatchers = new ArrayList<>();
    private final Connector connector;
    private final long timeoutNanos;
    private final int maxAttempts;
    private final int maxPendingCalls;
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Transport(ClientOptions options) {
        connector = new Connector(options);
        timeoutNanos = options.timeout.toNanos();
        maxAttempts = options.maxAttempts;
        maxPendingCalls = options.maxPendingCalls;
        eventLoops = new MultiThreadIoEventLoopGroup(
                options.ioThreadCount, new DefaultThreadFactory("stitchgraph-client", true), NioIoHandler.newFactory());
        for (EventExecutor executor : eventLoops) {
            dispatchers.add(new Dispatcher((EventLoop) executor, connector, options));
        }
    }

    /** The future completes on an I/O thread, exceptionally only with a StitchgraphException. */
    CompletableFuture<Call.Body> send(Request request) {
        return send(request, 0);
    }

    /** Sends a further request of a call that has already used elapsedNanos of its timeout. */
    CompletableFuture<Call.Body> send(Request request, long elapsedNanos) {
        URI server = request.server();
        String refusal = server == null ? null : connector.findRefusal(server);
        if (refusal != null) {
            return CompletableFuture.failedFuture(new StitchgraphException(ErrorCode.INVALID_ARGUMENT, refusal));
        }
        // A call to a named server asks about that server, so its first failure is the answer.
        Call call = new Call(request, Math.max(0, timeoutNanos - elapsedNanos), server == null ? maxAttempts : 1);
        if (pendingCallCount.incrementAndGet() > maxPendingCalls) {
            call.fail(new StitchgraphException(
                    ErrorCode.RESOURCE_EXHAUSTED, "the client has reached maxPendingCalls=" + maxPendingCalls));
        } else {
            Dispatcher dispatcher = dispatchers.get(ThreadLocalRandom.current().nextInt(dispatchers.size()));
            try {
                dispatcher.eventLoop.execute(() -> dispatcher.submitCall(call));
            } catch (RejectedExecutionException e) {
                call.fail(Dispatcher.createClosedError());
            }
        }
        CompletableFuture<Call.Body> result = new CompletableFuture<>();
        call.result.whenComplete((body, error) -> {
            pendingCallCount.decrementAndGet();
            if (error == null) {
                result.complete(body);
            } else {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    /** Waits for a future of this transport and throws its StitchgraphException with the caller's stack trace. */
    <T> T await(Supplier<CompletableFuture<T>> operation) {
        if (isIoThread()) {
            throw new IllegalStateException("a blocking call on the client's I/O thread would deadlock");
        }
        try {
            return operation.get().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StitchgraphException(ErrorCode.CANCELLED, "the calling thread was interrupted", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof StitchgraphException error) {
                throw (StitchgraphException) error.fillInStackTrace();
            }
            throw new IllegalStateException("a call failed with an unexpected exception", e);
        }
    }

    private boolean isIoThread() {
        return dispatchers.stream().anyMatch(dispatcher -> dispatcher.eventLoop.inEventLoop());
    }

    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        for (Dispatcher dispatcher : dispatchers) {
            dispatcher.eventLoop.execute(() -> {
                try {
                    dispatcher.close();
                } finally {
                    dispatcher.eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
                }
            });
        }
        if (!isIoThread()) {
            eventLoops.terminationFuture().awaitUninterruptibly();
        }
    }
}
