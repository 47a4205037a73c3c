package io.stitchgraph.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many streams one server gets. A stream has one thread on each side, so a high rate needs several, while each
 * one costs system calls of its own. Owned by the monitor's thread.
 */
final class StreamScaler {

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final long callsPerSecondPerStream;
    private long windowStartNanos;
    private long windowStartCount;

    StreamScaler(long callsPerSecondPerStream, long sentCount, long nowNanos) {
        this.callsPerSecondPerStream = callsPerSecondPerStream;
        windowStartCount = sentCount;
        windowStartNanos = nowNanos;
    }

    /** Returns 1 to add a stream, -1 to retire one, or 0. sentCount counts the calls on all of the server's streams. */
    int computeChange(int streamCount, long sentCount, long nowNanos) {
        if (nowNanos - windowStartNanos < WINDOW_NANOS) {
            return 0;
        }
        double callsPerSecond = (sentCount - windowStartCount) * 1e9 / (nowNanos - windowStartNanos);
        windowStartCount = sentCount;
        windowStartNanos = nowNanos;
        if (callsPerSecond > streamCount * callsPerSecondPerStream) {
            return 1;
        }
        return 2 * callsPerSecond < (streamCount - 1) * callsPerSecondPerStream ? -1 : 0;
    }
}
