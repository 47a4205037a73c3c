package io.stitchgraph.client;

import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable HTTP request, independent of the server that receives it.
 *
 * @param target the path and query string, without timeoutMillis
 * @param routingKey the key whose shard's leader should receive it
 * @param server the only server that may receive it, or null for any
 * @param affinity shared by the requests that should go to the same server
 * @param firstChunkListener receives the start of a 200's body before its end, for each attempt with several chunks
 */
record Request(
        Kind kind,
        HttpMethod method,
        String target,
        byte[] body,
        boolean isBinary,
        @Nullable String routingKey,
        @Nullable URI server,
        @Nullable ServerAffinity affinity,
        @Nullable Consumer<byte[]> firstChunkListener) {
    private static final byte[] NO_BODY = {};

    /** Determines whether a request may be sent twice, and how its response is read. */
    enum Kind {
        READ,
        /** A read whose successful response is handed over as a stream. */
        STREAMING_READ,
        IDEMPOTENT_WRITE,
        /** A write whose late duplicate could undo a later write. */
        AT_MOST_ONCE_WRITE;

        boolean isWrite() {
            return this == IDEMPOTENT_WRITE || this == AT_MOST_ONCE_WRITE;
        }
    }

    static Request createWithoutBody(Kind kind, HttpMethod method, String target) {
        return new Request(kind, method, target, NO_BODY, false, null, null, null, null);
    }

    static Request createGet(String target) {
        return createWithoutBody(Kind.READ, HttpMethod.GET, target);
    }

    static Request createPost(Kind kind, String target, byte[] body) {
        return new Request(kind, HttpMethod.POST, target, body, false, null, null, null, null);
    }

    static Request createBinaryWrite(String target, byte[] body, @Nullable String routingKey) {
        return new Request(Kind.IDEMPOTENT_WRITE, HttpMethod.POST, target, body, true, routingKey, null, null, null);
    }

    Request withServer(URI url) {
        return new Request(kind, method, target, body, isBinary, routingKey, url, affinity, firstChunkListener);
    }

    Request withFirstChunkListener(Consumer<byte[]> listener) {
        return new Request(kind, method, target, body, isBinary, routingKey, server, affinity, listener);
    }

    Request withAffinity(ServerAffinity newAffinity) {
        return new Request(kind, method, target, body, isBinary, routingKey, server, newAffinity, firstChunkListener);
    }
}
