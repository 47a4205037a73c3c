package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the memory of one gateway's searches: their visited nodes, their hubs and the pages that they have yet to expand. At
 * the bound it fails the searches that have most recently become large, so that the older ones finish and the small ones go on.
 * Owned by the event loop.
 */
final class SearchMemory {
    private static final int SMALL_SEARCH_BYTES = 64 << 10;

    private final ServerContext context;
    private final long maxBytes;
    private final Runnable onExhausted;

    /** In the order in which they have become large. */
    private final SequencedSet<Share> largeShares = new LinkedHashSet<>();

    private long usedBytes;

    /** onExhausted runs before a search is failed. */
    SearchMemory(ServerContext context, long maxBytes, Runnable onExhausted) {
        this.context = context;
        this.maxBytes = maxBytes;
        this.onExhausted = onExhausted;
    }

    /** The share of one request, which must call {@link #release} when it ends. */
    final class Share {
        private final Request<?> request;
        private long byteCount;
        private boolean isLarge;

        Share(Request<?> request) {
            this.request = request;
        }

        /** addedBytes may be negative. This can fail the request, or others. */
        void addBytes(long addedBytes) {
            if (request.isDone()) {
                return;
            }
            byteCount += addedBytes;
            usedBytes += addedBytes;
            if (!isLarge && byteCount > SMALL_SEARCH_BYTES) {
                isLarge = true;
                largeShares.add(this);
            }
            while (addedBytes > 0 && usedBytes > maxBytes && !request.isDone()) {
                (largeShares.isEmpty() ? this : largeShares.getLast()).failRequest();
            }
        }

        void release() {
            usedBytes -= byteCount;
            byteCount = 0;
            if (isLarge) {
                isLarge = false;
                largeShares.remove(this);
            }
        }

        private void failRequest() {
            release();
            onExhausted.run();
            request.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "server %d has no memory for the nodes that this search visits; repeat it later, or lower maxVisited"
                            .formatted(context.serverId()));
        }
    }
}
