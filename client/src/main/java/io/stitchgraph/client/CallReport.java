package io.stitchgraph.client;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The end of one call.
 *
 * @param operation one of a small set of names, such as writeEdges or GET /v1/members
 * @param requestId the id under which a server logs the call if it is slow
 * @param attemptCount above 1 if the call was retried or hedged
 * @param server the server that answered or, failing that, the last one tried
 * @param streamed true if that attempt used the streaming protocol
 * @param error null if the call succeeded
 */
public record CallReport(
        String operation,
        String requestId,
        long durationNanos,
        int attemptCount,
        @Nullable URI server,
        boolean streamed,
        @Nullable StitchgraphException error) {}
