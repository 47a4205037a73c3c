package io.stitchgraph.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the checks in flight to a server that refuses some with a 429. Even a refusal costs that server some work, so
 * a large excess, such as that of callers who retry at once, must fail here. Each refusal shrinks the window by 1, and
 * each success grows it by a fraction of that. So the refusals settle at that fraction of the successes, and the server
 * stays busy. A timeout shrinks it too, but starts no limit if the call was sent, so a stall is never throttled. Thread-safe.
 */
final class CallWindow {
    private static final double GROWTH_PER_SUCCESS = 0.1;

    /** After this long without a refusal or a timeout, the window doubles in each round trip. */
    private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With this many calls in flight, one that expires unsent shows that the client itself is saturated. */
    private static final int MIN_BACKLOG_COUNT = 1024;

    /** This many refusals in a row hold back no call. */
    private static final int TOLERATED_REFUSAL_COUNT = 32;

    private static final int MIN_SIZE = 2;

    /** The limit ends this long after the last refusal. Successes usually make it irrelevant much sooner. */
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without a success for this long, the refusals have another cause than load, such as a full disk. */
    private static final long SERVING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final @Nullable CallWindow slowerWindow;
    private int inFlightCount;
    private double size;
    private long refusalNanos;
    private long successNanos;
    private long congestionNanos;
    private @Nullable StitchgraphException refusal;

    /** @param slowerWindow while it is full, this one refuses too. Its own faster calls would otherwise take all capacity. */
    CallWindow(@Nullable CallWindow slowerWindow, long nowNanos) {
        this.slowerWindow = slowerWindow;
        successNanos = nowNanos - SERVING_NANOS;
    }

    /** Returns null if the call has a slot, which it must release, and else the error to report. */
    synchronized @Nullable StitchgraphException tryAcquire(long nowNanos) {
        StitchgraphException error = findRefusal(nowNanos);
        if (error == null && slowerWindow != null) {
            error = slowerWindow.findOverloadRefusal(nowNanos);
        }
        inFlightCount += error == null ? 1 : 0;
        return error;
    }

    private synchronized @Nullable StitchgraphException findRefusal(long nowNanos) {
        return isLimited(nowNanos) && inFlightCount >= size ? refusal : null;
    }

    private synchronized @Nullable StitchgraphException findOverloadRefusal(long nowNanos) {
        return nowNanos - successNanos < SERVING_NANOS ? findRefusal(nowNanos) : null;
    }

    synchronized void release() {
        inFlightCount--;
    }

    synchronized boolean isLimited(long nowNanos) {
        return refusal != null && nowNanos - refusalNanos < LIMIT_NANOS;
    }

    synchronized void recordSuccess(long nowNanos) {
        successNanos = nowNanos;
        size += nowNanos - congestionNanos < CONGESTION_NANOS ? GROWTH_PER_SUCCESS : 1;
    }

    /** The flood before the first refusal makes the window far too large, and most of its calls expire unsent. */
    synchronized void recordTimeout(boolean isSent, long nowNanos) {
        if (!isSent && inFlightCount >= MIN_BACKLOG_COUNT) {
            recordRefusal("they expire before the client can send them", nowNanos);
        } else {
            size = Math.max(MIN_SIZE, size - 1);
            congestionNanos = nowNanos;
        }
    }

    synchronized void recordRefusal(String detail, long nowNanos) {
        double maxSize = inFlightCount + TOLERATED_REFUSAL_COUNT;
        size = Math.max(MIN_SIZE, (isLimited(nowNanos) ? Math.min(size, maxSize) : maxSize) - 1);
        refusal = StitchgraphException.createSharedRefusal(
                "not sent, because other calls to this server have just failed: " + detail);
        refusalNanos = nowNanos;
        congestionNanos = nowNanos;
    }
}
