package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A client's request from admission until its callback has run. Owned by the event loop. */
public abstract class Request<T> {
    /** A replica has refused a version that this gateway had found readable. */
    public static final String EXPIRED_MESSAGE = "retention has deleted the version that this request reads";

    private final Callback<T> callback;
    private @Nullable Admission admission;
    private int admissionSlot;
    private @Nullable Request<?> child;
    private boolean isDone;
    private boolean isPossiblyStored;
    private long startNanos;
    private long timeoutNanos;
    private long importId;
    private long restoreId;

    public Request(Callback<T> callback) {
        this.callback = callback;
        importId = callback.getImportId();
        restoreId = callback.getRestoreId();
    }

    public abstract void start();

    /** Runs once when this request ends, before its callback. */
    public void handleDone() {}

    final void setTimeout(long newStartNanos, long newTimeoutNanos) {
        startNanos = newStartNanos;
        timeoutNanos = newTimeoutNanos;
    }

    private void inheritTimeout(Request<?> parent) {
        setTimeout(parent.startNanos, parent.timeoutNanos);
    }

    /** Starts newChild with this request's timeout, import and restore. It replaces an earlier child, and ends with this request at the latest. */
    public final void startChild(Request<?> newChild) {
        child = newChild;
        newChild.inheritTimeout(this);
        newChild.importId = importId;
        newChild.restoreId = restoreId;
        newChild.start();
    }

    public final long computeElapsedNanos(long nowNanos) {
        return nowNanos - startNanos;
    }

    public final long computeRemainingNanos(long nowNanos) {
        return startNanos + timeoutNanos - nowNanos;
    }

    /** Returns the time by which the share progress of the work must start. All of it is due at half of the timeout. */
    final long computeDueNanos(double progress) {
        return startNanos + (long) (progress * timeoutNanos / 2);
    }

    /** The inverse of {@link #computeDueNanos}. */
    public final double computeDueProgress(long nowNanos) {
        return 2.0 * (nowNanos - startNanos) / timeoutNanos;
    }

    public final void failForTimeout() {
        fail(ErrorCode.DEADLINE_EXCEEDED, "timeoutMillis=" + timeoutNanos / MILLISECOND + " passed");
    }

    final void setAdmission(Admission newAdmission, int slot) {
        admission = newAdmission;
        admissionSlot = slot;
    }

    /** Returns the number of requests in the admission that this one has passed, or 0. */
    protected final int countConcurrentRequests() {
        return admission == null ? 0 : admission.countRequests();
    }

    /** Returns true if this request has passed an admission, and others take over half of its limit. */
    protected final boolean isAdmissionHalfFull() {
        return admission != null && admission.isHalfFullWithout(admissionSlot);
    }

    /** Tells the admission, if this request has passed one, that only pairCount of its edgeCount edges reach the root. */
    protected final void releaseItems(int edgeCount, int pairCount) {
        if (admission != null && !isDone) {
            admission.releaseItems(admissionSlot, edgeCount, pairCount);
        }
    }

    public final long getImportId() {
        return importId;
    }

    public final long getRestoreId() {
        return restoreId;
    }

    public final boolean isDone() {
        return isDone;
    }

    public final void complete(T result) {
        if (markDone()) {
            callback.handleSuccess(result);
        }
    }

    /** Records that a part of this write is stored, or may be. From then on no error tells the client that nothing is. */
    public final void markPossiblyStored() {
        isPossiblyStored = true;
    }

    public final void fail(ErrorCode code, String message) {
        if (!markDone()) {
            return;
        }
        if (message.equals(EXPIRED_MESSAGE) && selectsVersion()) {
            callback.handleFailure(ErrorCode.UNAVAILABLE, message);
        } else if (isPossiblyStored && code.isRejection()) {
            callback.handleFailure(
                    ErrorCode.UNAVAILABLE, "a part of this write may be stored, and the rest is refused: " + message);
        } else {
            callback.handleFailure(code, message);
        }
    }

    /** Returns true if the client has not named the version that this request reads, so that a repeat would read a later one. */
    protected boolean selectsVersion() {
        return false;
    }

    private boolean markDone() {
        if (isDone) {
            return false;
        }
        isDone = true;
        handleDone();
        if (child != null) {
            child.fail(ErrorCode.DEADLINE_EXCEEDED, "the parent of this request has ended");
        }
        if (admission != null) {
            admission.releaseSlot(admissionSlot);
        }
        return true;
    }
}
