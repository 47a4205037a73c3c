package io.stitchgraph.http.call;

import java.util.ArrayDeque;

/** When each part of a byte stream arrived, for the parts that its decoder has not consumed. Owned by the HTTP thread. */
public final class ArrivalLog {
    /**
     * When some bytes arrived.
     *
     * @param earliestNanos a time before which the bytes had not reached the socket
     * @param readNanos when the server read them
     */
    public record Arrival(long earliestNanos, long readNanos) {}

    private record Part(long endOffset, Arrival arrival) {}

    private final ArrayDeque<Part> parts = new ArrayDeque<>();
    private long byteCount;

    /** Appends addedBytes that follow unconsumedBytes. */
    public void addInput(int unconsumedBytes, int addedBytes, long earliestNanos) {
        if (addedBytes == 0) {
            return;
        }
        removeConsumedParts(unconsumedBytes);
        byteCount += addedBytes;
        // One part for each tick of the clock bounds the memory that small reads take.
        boolean isMerged = !parts.isEmpty() && parts.getLast().arrival().earliestNanos() == earliestNanos;
        parts.add(new Part(
                byteCount, isMerged ? parts.removeLast().arrival() : new Arrival(earliestNanos, System.nanoTime())));
    }

    /** Returns the arrival of the first of the last unconsumedBytes, which must be at least 1. */
    public Arrival findArrival(int unconsumedBytes) {
        removeConsumedParts(unconsumedBytes);
        return parts.getFirst().arrival();
    }

    private void removeConsumedParts(int unconsumedBytes) {
        while (!parts.isEmpty() && parts.getFirst().endOffset() <= byteCount - unconsumedBytes) {
            parts.removeFirst();
        }
    }
}
