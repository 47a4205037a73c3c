package io.stitchgraph.http.request;

import io.stitchgraph.platform.FileDescriptors;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.Page;

/**
 * The resource limits of one server's HTTP layer.
 *
 * @param smallRequestBytes the memory of all small requests in flight, which large requests cannot take
 * @param largeRequestBytes the memory of all other requests in flight
 * @param stallTimeoutMillis the time in which a client must send a request head, or send or receive {@link
 *     #PROGRESS_BYTES} of a body
 */
public record Limits(
        int connectionCount,
        long smallRequestBytes,
        long largeRequestBytes,
        int smallListingCount,
        int largeListingCount,
        int exportCount,
        long stallTimeoutMillis,
        long idleTimeoutMillis) {
    public static final int MAX_BODY_BYTES = 16 << 20;
    public static final int PROGRESS_BYTES = 128 << 10;

    private static final long MIB = 1 << 20;

    /** The JSON of a page that has reached {@link Page#TARGET_BYTES}, unless its keys need escapes. */
    private static final long LARGE_PAGE_BYTES = 2L * Page.TARGET_BYTES;

    private static final int MAX_CONNECTION_COUNT = 16_384;
    private static final long MAX_RESERVED_FILE_DESCRIPTORS = 8192;

    public static Limits createForHeap(long heapBytes) {
        var budget = new MemoryBudget(heapBytes);
        long largeBytes = budget.getLargeRequestBytes();
        return new Limits(
                computeConnectionLimit(),
                budget.getSmallRequestBytes(),
                largeBytes,
                Math.clamp(heapBytes / (4 * MIB), 64, 1024),
                Math.toIntExact(largeBytes / LARGE_PAGE_BYTES),
                Math.clamp(heapBytes / (16 * MIB), 16, 64),
                30_000,
                600_000);
    }

    /** One for each 128 KiB of heap. An idle HTTP/2 connection takes up to 34 KiB outside every other budget. */
    public int getHttp2ConnectionCount() {
        return (int) Math.min(connectionCount, smallRequestBytes / (8 << 10));
    }

    /**
     * A server that cannot open a data file stops, so half of the process's file descriptors are reserved for files and
     * peers. A fifth of the rest is for the excess connections of {@code ConnectionLimiter}.
     */
    private static int computeConnectionLimit() {
        long descriptorLimit = FileDescriptors.getLimit();
        long availableCount = descriptorLimit - Math.min(descriptorLimit / 2, MAX_RESERVED_FILE_DESCRIPTORS);
        return Math.clamp(availableCount / 5 * 4, 1, MAX_CONNECTION_COUNT);
    }
}
