package io.stitchgraph.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the checks in flight to a server that refuses some with a 429. Even a refusal costs that server some work, so
 * a large excess, such as that of callers who retry at once, must fail here. Each refusal or timeout shrinks the window by 1.
 * A timeout starts no limit if the call was sent, so a stall is never throttled.
 *
 * <p>The server cannot see how long a call waits in this client or in a socket, so the window also follows the latency. A
 * success grows it while the queueing delay is below a target, and shrinks it above. journal/load-shedding.md has the
 * measurements. Thread-safe.
 */
final class CallWindow {
    /** The target of the queueing delay, as a share of what the timeout leaves after the latency without load. */
    private static final double TARGET_DELAY_SHARE = 0.45;

    /** The growth for a success without queueing delay. It falls linearly, to 0 at the target. */
    private static final double MAX_GROWTH = 0.5;

    /** The most growth soon after a refusal or a timeout, so the refusals stay below this fraction of the successes. */
    private static final double MAX_CONGESTED_GROWTH = 0.1;

    private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With a window up to this size, no latency counts as queueing delay. */
    private static final int MAX_UNLOADED_SIZE = 8;

    /** With this many calls in flight, one that expires unsent shows that the client itself is saturated. */
    private static final int MIN_BACKLOG_COUNT = 1024;

    /** This many refusals in a row hold back no call. */
    private static final int TOLERATED_REFUSAL_COUNT = 32;

    private static final int MIN_SIZE = 2;

    /** The limit ends this long after the last refusal, and after the last success with half of the target delay. */
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without a success for this long, the refusals have another cause than load, such as a full disk. */
    private static final long SERVING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final @Nullable CallWindow slowerWindow;

    // Written under the lock.
    private volatile int inFlightCount;
    private volatile double size;
    private volatile long overloadNanos;
    private long baseLatencyNanos;
    private volatile long successNanos;
    private long congestionNanos;
    private volatile @Nullable StitchgraphException refusal;

    /** @param slowerWindow while it is full, this one refuses too. Its own faster calls would otherwise take all capacity. */
    CallWindow(@Nullable CallWindow slowerWindow, long nowNanos) {
        this.slowerWindow = slowerWindow;
        successNanos = nowNanos - SERVING_NANOS;
    }

    /** Returns null if the call has a slot, which it must release, and else the error to report. */
    @Nullable
    StitchgraphException tryAcquire(long nowNanos) {
        // A flood is refused without the lock, for which the I/O thread would otherwise wait with each response.
        StitchgraphException error = findRefusal(nowNanos);
        if (error == null && slowerWindow != null && nowNanos - slowerWindow.successNanos < SERVING_NANOS) {
            error = slowerWindow.findRefusal(nowNanos);
        }
        return error != null ? error : acquireIfFree(nowNanos);
    }

    private synchronized @Nullable StitchgraphException acquireIfFree(long nowNanos) {
        StitchgraphException error = findRefusal(nowNanos);
        inFlightCount += error == null ? 1 : 0;
        return error;
    }

    private @Nullable StitchgraphException findRefusal(long nowNanos) {
        return isLimited(nowNanos) && inFlightCount >= size ? refusal : null;
    }

    synchronized void release() {
        inFlightCount--;
    }

    boolean isLimited(long nowNanos) {
        return refusal != null && nowNanos - overloadNanos < LIMIT_NANOS;
    }

    /** It must precede the call's {@link #release}. */
    synchronized void recordSuccess(long latencyNanos, long timeoutNanos, long nowNanos) {
        successNanos = nowNanos;
        if (!isLimited(nowNanos)) {
            return;
        }
        baseLatencyNanos = size <= MAX_UNLOADED_SIZE ? latencyNanos : Math.min(baseLatencyNanos, latencyNanos);
        double targetNanos = TARGET_DELAY_SHARE * Math.max(1, timeoutNanos - baseLatencyNanos);
        double relativeDelay = (latencyNanos - baseLatencyNanos) / targetNanos;
        if (relativeDelay >= 0.5) {
            overloadNanos = nowNanos;
        }
        double growth = Math.max(-1, MAX_GROWTH * (1 - relativeDelay));
        if (nowNanos - congestionNanos < CONGESTION_NANOS) {
            growth = Math.min(growth, MAX_CONGESTED_GROWTH);
        }
        // A window that grew without being used would admit the next flood whole.
        if (growth < 0 || size < 2 * inFlightCount + TOLERATED_REFUSAL_COUNT) {
            size = Math.max(MIN_SIZE, size + growth);
        }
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
        if (!isLimited(nowNanos)) {
            baseLatencyNanos = Long.MAX_VALUE;
        }
        double maxSize = inFlightCount + TOLERATED_REFUSAL_COUNT;
        size = Math.max(MIN_SIZE, (isLimited(nowNanos) ? Math.min(size, maxSize) : maxSize) - 1);
        refusal = StitchgraphException.createSharedRefusal(
                "not sent, because other calls to this server have just failed: " + detail);
        overloadNanos = nowNanos;
        congestionNanos = nowNanos;
    }
}
