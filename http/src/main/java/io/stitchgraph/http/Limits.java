package io.stitchgraph.http;

/**
 * The resource limits of one server's HTTP layer.
 *
 * @param smallRequestBytes the memory of all small requests in flight, which large requests cannot take
 * @param largeRequestBytes the memory of all other requests in flight
 * @param stallTimeoutMillis the time in which a client must send a request head, or send or receive {@link
 *     #PROGRESS_BYTES} of a body
 */
record Limits(
        int connectionCount,
        long smallRequestBytes,
        long largeRequestBytes,
        int smallListingCount,
        int largeListingCount,
        int exportCount,
        long stallTimeoutMillis,
        long idleTimeoutMillis) {
    static final int MAX_BODY_BYTES = 16 << 20;
    static final int PROGRESS_BYTES = 128 << 10;

    private static final long MIB = 1 << 20;

    static Limits createForHeap(long heapBytes) {
        return new Limits(
                16_384,
                Math.clamp(heapBytes / 16, 8 * MIB, 128 * MIB),
                Math.clamp(heapBytes / 8, 24 * MIB, 256 * MIB),
                Math.clamp(heapBytes / (2 * MIB), 64, 1024),
                Math.clamp(heapBytes / (64 * MIB), 4, 32),
                Math.clamp(heapBytes / (16 * MIB), 16, 64),
                30_000,
                600_000);
    }
}
