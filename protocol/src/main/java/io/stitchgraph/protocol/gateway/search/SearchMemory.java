package io.stitchgraph.protocol.gateway.search;

/** Bounds the memory of the visited nodes of one gateway's searches. Owned by the event loop. */
final class SearchMemory {
    /** Admission bounds the number of searches, so one of up to this size is never refused. */
    private static final int SMALL_SEARCH_BYTES = 16 << 10;

    private final long maxBytes;
    private long usedBytes;

    SearchMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The share of one request. */
    final class Share {
        private long byteCount;

        /** Returns false if the request must end. It still holds the bytes until {@link #release}. */
        boolean addBytes(long addedBytes) {
            byteCount += addedBytes;
            usedBytes += addedBytes;
            return byteCount <= SMALL_SEARCH_BYTES || usedBytes <= maxBytes;
        }

        void release() {
            usedBytes -= byteCount;
            byteCount = 0;
        }
    }
}
