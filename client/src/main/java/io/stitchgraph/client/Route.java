package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * What determines the servers of a call.
 *
 * @param key the key whose shard should get the call
 * @param server the only server that may receive the call
 * @param hedgeDelay null if only an unhealthy server is a reason to hedge
 */
record Route(
        boolean isStreamable,
        boolean isWrite,
        @Nullable String key,
        @Nullable Endpoint server,
        @Nullable ServerAffinity affinity,
        @Nullable HedgeDelay hedgeDelay) {
    /** Returns true for a small write of edges. */
    boolean isEdgeCheck() {
        return isWrite && hedgeDelay != null;
    }

    /** Returns null unless the call is a check. */
    @Nullable
    CallWindow findWindow(Endpoint endpoint) {
        return hedgeDelay == null ? null : isWrite ? endpoint.writeWindow : endpoint.readWindow;
    }

    void recordEndpoint(Endpoint endpoint) {
        if (affinity != null) {
            affinity.endpoint = endpoint;
        }
    }
}
