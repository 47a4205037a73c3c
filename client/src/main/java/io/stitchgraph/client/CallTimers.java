package io.stitchgraph.client;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls of one loop, each with the time of its next step. Few timers ever fire, so one task scans an array
 * of their times, and setting or cancelling one is a store. Owned by the loop.
 */
final class CallTimers {
    static final int NO_INDEX = -1;

    /** Bounds the share of the loop's time that the scans take. */
    private static final long SCAN_PAUSE_NANOS_PER_CALL = 20;

    /** The delay of a timer that is not set. */
    private static final long UNSET_NANOS = Long.MAX_VALUE / 2;

    private final EventLoop eventLoop;
    private final List<Call<?>> calls = new ArrayList<>();
    private long[] dueNanos = new long[64];
    private @Nullable Future<?> scan;
    private long scanNanos;

    CallTimers(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    void addCall(Call<?> call, long nowNanos) {
        call.timerIndex = calls.size();
        if (call.timerIndex == dueNanos.length) {
            dueNanos = Arrays.copyOf(dueNanos, 2 * dueNanos.length);
        }
        dueNanos[call.timerIndex] = nowNanos + UNSET_NANOS;
        calls.add(call);
    }

    /** Like {@link #setTimer}, it ignores a call that is absent. */
    void removeCall(Call<?> call) {
        int index = call.timerIndex;
        if (index != NO_INDEX) {
            Call<?> last = calls.remove(calls.size() - 1);
            if (index < calls.size()) {
                calls.set(index, last);
                dueNanos[index] = dueNanos[calls.size()];
                last.timerIndex = index;
            }
            call.timerIndex = NO_INDEX;
        }
    }

    /** Replaces the call's timer. */
    void setTimer(Call<?> call, long delayNanos, long nowNanos) {
        if (call.timerIndex != NO_INDEX) {
            long boundedNanos = Math.min(delayNanos, UNSET_NANOS);
            dueNanos[call.timerIndex] = nowNanos + boundedNanos;
            scheduleScan(boundedNanos, nowNanos);
        }
    }

    List<Call<?>> listCalls() {
        return List.copyOf(calls);
    }

    private void scheduleScan(long minDelayNanos, long nowNanos) {
        long delayNanos = Math.max(minDelayNanos, calls.size() * SCAN_PAUSE_NANOS_PER_CALL);
        if (scan == null || nowNanos + delayNanos - scanNanos < 0) {
            if (scan != null) {
                scan.cancel(false);
            }
            scanNanos = nowNanos + delayNanos;
            scan = eventLoop.schedule(this::runDueTimers, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void runDueTimers() {
        scan = null;
        long nowNanos = System.nanoTime();
        long nextDelayNanos = UNSET_NANOS;
        List<Call<?>> dueCalls = new ArrayList<>();
        for (int index = 0; index < calls.size(); index++) {
            long delayNanos = dueNanos[index] - nowNanos;
            if (delayNanos <= 0) {
                dueNanos[index] = nowNanos + UNSET_NANOS;
                dueCalls.add(calls.get(index));
            } else {
                nextDelayNanos = Math.min(nextDelayNanos, delayNanos);
            }
        }
        if (dueCalls.size() < calls.size()) {
            scheduleScan(nextDelayNanos, nowNanos);
        }
        for (Call<?> call : dueCalls) {
            try {
                call.handleTimer();
            } catch (RuntimeException e) {
                IoLoop.logFailure(e);
            }
        }
    }
}
