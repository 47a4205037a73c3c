package io.stitchgraph.platform;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the transfers of one kind that a server's replicas run at once, and with that the heap of their buffers. Permits
 * are granted in the order of their requests. Owned by the event loop.
 */
public final class TransferLimiter {
    private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
    private int freeCount;

    public TransferLimiter(int permitCount) {
        freeCount = permitCount;
    }

    /** Returns a permit that is not held. onGranted runs inside another permit's release, if this one had to wait. */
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
            if (!isHeld && freeCount > 0) {
                freeCount--;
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
            if (waitingPermits.isEmpty()) {
                freeCount++;
            } else {
                Permit next = waitingPermits.removeFirst();
                next.isHeld = true;
                next.onGranted.run();
            }
        }
    }
}
