package io.stitchgraph.platform;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What the merges of all stores of a server share: one permit for merging a whole store, which bounds their extra disk
 * use, the heap of their buffers, and the server's write activity, which paces them. Owned by the event loop.
 */
public final class MergeBudget {
    /** The first one holds the permit. */
    private final Deque<Runnable> permitRequests = new ArrayDeque<>();

    private final Set<Runnable> heapWaiters = new LinkedHashSet<>();
    private OptionalLong deferralEndNanos = OptionalLong.empty();
    private long heapBytes;
    private long addedBytes;
    private long lastAdditionNanos;

    /** Runs onGranted once all earlier requests have been released, which may be within this call. */
    public void requestPermit(Runnable onGranted) {
        permitRequests.add(onGranted);
        if (permitRequests.size() == 1) {
            onGranted.run();
        }
    }

    /** Ends the request with the same onGranted, whether or not it holds the permit. */
    public void releasePermit(Runnable onGranted) {
        boolean wasGranted = onGranted.equals(permitRequests.peek());
        permitRequests.remove(onGranted);
        if (wasGranted && !permitRequests.isEmpty()) {
            permitRequests.element().run();
        }
    }

    /**
     * Returns whether byteCount may be reserved, which is always so for the only merge. If not, onRelease runs within the
     * next call of {@link #releaseHeap}.
     */
    public boolean checkHeap(long byteCount, long maxHeapBytes, Runnable onRelease) {
        boolean fits = heapBytes == 0 || heapBytes + byteCount <= maxHeapBytes;
        if (!fits) {
            heapWaiters.add(onRelease);
        }
        return fits;
    }

    public void reserveHeap(long byteCount) {
        heapBytes += byteCount;
    }

    public void releaseHeap(long byteCount) {
        heapBytes -= byteCount;
        List<Runnable> waiters = List.copyOf(heapWaiters);
        heapWaiters.clear();
        waiters.forEach(Runnable::run);
    }

    /** Until endNanos, a store asks for the permit only if its full merge cannot wait. */
    public void deferFullMerges(long endNanos) {
        deferralEndNanos = OptionalLong.of(endNanos);
    }

    public boolean areFullMergesDeferred(long nowNanos) {
        return deferralEndNanos.isPresent() && nowNanos - deferralEndNanos.getAsLong() < 0;
    }

    public boolean isPermitHeld() {
        return !permitRequests.isEmpty();
    }

    public void recordAddition(int byteCount, long nowNanos) {
        addedBytes += byteCount;
        lastAdditionNanos = nowNanos;
    }

    /** Returns the bytes that all stores have received. */
    public long getAddedBytes() {
        return addedBytes;
    }

    public boolean hasAdditionAfter(long timeNanos) {
        return addedBytes > 0 && lastAdditionNanos - timeNanos > 0;
    }
}
