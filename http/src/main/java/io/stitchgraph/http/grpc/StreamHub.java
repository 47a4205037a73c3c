package io.stitchgraph.http.grpc;

import io.netty.channel.socket.SocketChannel;
import io.stitchgraph.http.admission.ClientBuffers;
import io.stitchgraph.http.call.GraphCalls;
import io.stitchgraph.http.call.ThreadContext;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** The {@link GrpcConnection}s of one HTTP thread, which owns them, and what they share. */
public final class StreamHub {
    public final ThreadContext context;
    public final GraphCalls calls;

    /** The number of HTTP threads, and so of the connections that one client can use in parallel. */
    final int threadCount;

    private final Set<GrpcConnection> connections = new HashSet<>();
    private @Nullable RoutingMessage routing;
    private boolean isDraining;

    public StreamHub(ThreadContext context, GraphCalls calls, int threadCount) {
        this.threadCount = threadCount;
        this.context = context;
        this.calls = calls;
    }

    public ClientBuffers.Owner acceptConnection(SocketChannel channel, boolean isOverLimit) {
        var connection = new GrpcConnection(channel, this, isOverLimit);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
        return connection;
    }

    /** Returns null until the protocol loop has published the first routing. */
    @Nullable
    RoutingMessage getRouting() {
        return routing;
    }

    /** Throws the refusal of a new stream during a drain. */
    void checkDraining() {
        if (isDraining) {
            throw createDrainRefusal();
        }
    }

    /** Thread-safe. */
    public void publishRouting(RoutingMessage newRouting) {
        runOnHttpThread(() -> {
            routing = newRouting;
            Set.copyOf(connections).forEach(GrpcConnection::sendRouting);
        });
    }

    /** Thread-safe. */
    public void drainStreams() {
        runOnHttpThread(() -> {
            isDraining = true;
            Set.copyOf(connections).forEach(connection -> connection.drainStreams(createDrainRefusal()));
        });
    }

    private void runOnHttpThread(Runnable task) {
        try {
            context.httpThread().execute(task);
        } catch (RejectedExecutionException _) {
            // The thread has shut down, and its connections are closed.
        }
    }

    private static ApiException createDrainRefusal() {
        return new ApiException(ApiError.UNAVAILABLE, "this server is stopping and starts no call; use another server");
    }
}
