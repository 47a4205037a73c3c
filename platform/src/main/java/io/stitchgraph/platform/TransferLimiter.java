package io.stitchgraph.platform;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the transfers of one kind that a server's replicas run at once, and with that the heap of their buffers. Permits
 * are granted in the order of their requests. Owned by the event loop.
 */
public final class TransferLimiter {
    /** Responses share their link with heartbeats, so their queue must drain well within the contact timeout. */
    public static final long MAX_RESPONSE_NANOS = 500_000_000;

    private static final int MIN_PERMIT_COUNT = 2;

    private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
    private final int maxPermitCount;
    private int permitCount;
    private int heldCount;

    public TransferLimiter(int permitCount) {
        this(permitCount, permitCount);
    }

    public TransferLimiter(int initialPermitCount, int maxPermitCount) {
        permitCount = initialPermitCount;
        this.maxPermitCount = maxPermitCount;
    }

    /** Adapts the permit count to the link's bandwidth. responseNanos is the time from a request to its response. */
    public void recordResponseTime(long responseNanos) {
        if (responseNanos > MAX_RESPONSE_NANOS) {
            setPermitCount(Math.max(MIN_PERMIT_COUNT, Math.min(permitCount, heldCount) - 1));
        } else if (responseNanos < MAX_RESPONSE_NANOS / 2) {
            addPermitIfAwaited();
        }
    }

    public void addPermitIfAwaited() {
        if (hasWaiters()) {
            setPermitCount(permitCount + 1);
        }
    }

    public void restoreMaxPermitCount() {
        setPermitCount(maxPermitCount);
    }

    private void setPermitCount(int count) {
        permitCount = Math.min(count, maxPermitCount);
        grantPermits();
    }

    private void grantPermits() {
        while (heldCount < permitCount && hasWaiters()) {
            Permit next = waitingPermits.removeFirst();
            heldCount++;
            next.isHeld = true;
            next.onGranted.run();
        }
    }

    /** Returns a permit that is not held. onGranted runs inside the call that frees a permit, if this one had to wait. */
    public Permit createPermit(Runnable onGranted) {
        return new Permit(onGranted);
    }

    public boolean hasWaiters() {
        return !waitingPermits.isEmpty();
    }

    /** One transfer's reusable claim. Its owner must release it after each grant, also one that it no longer needs. */
    public final class Permit {
        private final Runnable onGranted;
        private boolean isHeld;

        private Permit(Runnable onGranted) {
            this.onGranted = onGranted;
        }

        public boolean isHeld() {
            return isHeld;
        }

        /** Returns whether the permit is held. Otherwise it waits for its turn. */
        public boolean tryAcquire() {
            if (!isHeld && heldCount < permitCount) {
                heldCount++;
                isHeld = true;
            } else if (!isHeld) {
                waitingPermits.add(this);
            }
            return isHeld;
        }

        /** Passes a held permit on, or ends the wait for it. Otherwise does nothing. */
        public void release() {
            if (!isHeld) {
                waitingPermits.remove(this);
                return;
            }
            isHeld = false;
            heldCount--;
            grantPermits();
        }
    }
}
