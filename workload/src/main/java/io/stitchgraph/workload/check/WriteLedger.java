package io.stitchgraph.workload.check;

import io.stitchgraph.workload.graph.SyntheticGraph;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Records which payments of a stream have been sent, and which merging payments have been acknowledged and in what
 * order. Payments are sent in stream order and may be acknowledged in any order. Thread-safe and lock-free.
 *
 * <p>Invariant: every merging payment below the watermark is acknowledged, and none at or above watermark + WINDOW_SIZE
 * is sent.
 */
public final class WriteLedger {
    private static final int WINDOW_SIZE = 1 << 21;
    private static final int SEQUENCE_BITS = 44;

    /** The payments at the positions [start, end), of which the merging ones have the indexes [startMerge, endMerge). */
    public record Claim(long start, long end, long startMerge, long endMerge) {
        public static final Claim EMPTY = new Claim(0, 0, 0, 0);
    }

    /**
     * What a request's answer must reflect: the writes acknowledged before it was sent, and its own edges.
     *
     * @param sequence the number of acknowledgements so far
     * @param version the highest acknowledged version
     * @param isBridged true if the edge between the two giants must be reflected
     */
    public record Snapshot(long watermark, long sequence, long version, boolean isBridged, Claim ownClaim) {
        public Snapshot withBridge() {
            return new Snapshot(watermark, sequence, version, true, ownClaim);
        }
    }

    private final SyntheticGraph graph;
    private final AtomicLong position;
    private final AtomicLong watermark;
    private final AtomicLong sequence = new AtomicLong();
    private final AtomicLong version = new AtomicLong();

    /** For each merge index modulo WINDOW_SIZE: its tag in the high bits, and its acknowledgement's sequence number. */
    private final AtomicLongArray acknowledgements = new AtomicLongArray(WINDOW_SIZE);

    private volatile long lastAcknowledgedMerge;
    private volatile boolean isBridgeSent;
    private volatile boolean isBridgeAcknowledged;

    /** The cluster must hold the payments before startPosition, and none after it. */
    public WriteLedger(SyntheticGraph graph, long startPosition) {
        this.graph = graph;
        position = new AtomicLong(startPosition);
        watermark = new AtomicLong(graph.countMerges(startPosition));
        lastAcknowledgedMerge = Math.max(0, watermark.get() - 1);
    }

    /** Marks up to paymentCount payments as sent. Returns null at endPosition, and while the window is full. */
    public @Nullable Claim claimPayments(int paymentCount, long endPosition) {
        while (true) {
            long start = position.get();
            long end = Math.min(start + paymentCount, endPosition);
            long endMerge = graph.countMerges(end);
            if (end <= start || endMerge > watermark.get() + WINDOW_SIZE) {
                return null;
            }
            if (position.compareAndSet(start, end)) {
                return new Claim(start, end, graph.countMerges(start), endMerge);
            }
        }
    }

    /** Records the version of any acknowledged write. */
    public void recordVersion(long acknowledgedVersion) {
        if (acknowledgedVersion > version.get()) {
            version.accumulateAndGet(acknowledgedVersion, Math::max);
        }
    }

    /** Records that the claim's edges and its bans are acknowledged. */
    public void acknowledgeClaim(Claim claim) {
        if (claim.startMerge() == claim.endMerge()) {
            return;
        }
        long claimSequence = sequence.incrementAndGet();
        for (long mergeIndex = claim.startMerge(); mergeIndex < claim.endMerge(); mergeIndex++) {
            acknowledgements.set((int) (mergeIndex % WINDOW_SIZE), getTag(mergeIndex) << SEQUENCE_BITS | claimSequence);
        }
        lastAcknowledgedMerge = claim.endMerge() - 1;
        for (long index = watermark.get(); hasAcknowledgement(index, Long.MAX_VALUE); index = watermark.get()) {
            watermark.compareAndSet(index, index + 1);
        }
    }

    public void markBridgeSent() {
        isBridgeSent = true;
    }

    public void acknowledgeBridge() {
        isBridgeAcknowledged = true;
    }

    /** Call this before sending the request. */
    public Snapshot takeSnapshot(Claim ownClaim) {
        return new Snapshot(watermark.get(), sequence.get(), version.get(), isBridgeAcknowledged, ownClaim);
    }

    public long getSentPosition() {
        return position.get();
    }

    public long getSentMergeCount() {
        return graph.countMerges(position.get());
    }

    public long getWatermark() {
        return watermark.get();
    }

    public long getLastAcknowledgedMerge() {
        return lastAcknowledgedMerge;
    }

    boolean isBridgeSent() {
        return isBridgeSent;
    }

    /** Returns true only if the merging payment was acknowledged before the snapshot was taken. */
    boolean isAcknowledged(long mergeIndex, Snapshot snapshot) {
        return mergeIndex < snapshot.watermark() || hasAcknowledgement(mergeIndex, snapshot.sequence());
    }

    private boolean hasAcknowledgement(long mergeIndex, long maxSequence) {
        long entry = acknowledgements.get((int) (mergeIndex % WINDOW_SIZE));
        return entry >>> SEQUENCE_BITS == getTag(mergeIndex) && (entry & ((1L << SEQUENCE_BITS) - 1)) <= maxSequence;
    }

    private static long getTag(long mergeIndex) {
        return mergeIndex / WINDOW_SIZE + 1;
    }
}
