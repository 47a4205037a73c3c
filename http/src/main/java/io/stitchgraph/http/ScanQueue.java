package io.stitchgraph.http;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Runs at most two expensive service calls at a time, in arrival order. Each running scan lengthens every iteration of
 * the protocol loops, and a check takes several iterations (see journal/overload.md). {@link Admission} bounds the number
 * of waiting calls, and the wait counts toward their timeouts. Owned by the protocol loop.
 */
final class ScanQueue {
    static final int MAX_RUNNING_COUNT = 2;

    /** One service call. */
    interface Scan<T> {
        void start(long timeoutMillis, Callback<T> callback);
    }

    private final EventLoop loop;

    /** The start of each waiting call, with the timer of its timeout. */
    private final SequencedMap<Runnable, EventLoop.Timer> waitingScans = new LinkedHashMap<>();

    private int runningCount;

    ScanQueue(EventLoop loop) {
        this.loop = loop;
    }

    <T> void submitScan(long timeoutMillis, Callback<T> callback, Scan<T> scan) {
        if (runningCount < MAX_RUNNING_COUNT) {
            runningCount++;
            scan.start(timeoutMillis, releaseBefore(callback));
            return;
        }
        long startNanos = loop.getNanoTime();
        Runnable start = () -> {
            long waitMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNanos);
            scan.start(Math.max(1, timeoutMillis - waitMillis), releaseBefore(callback));
        };
        waitingScans.put(start, loop.schedule(TimeUnit.MILLISECONDS.toNanos(timeoutMillis), () -> {
            waitingScans.remove(start);
            callback.handleFailure(
                    ErrorCode.DEADLINE_EXCEEDED, "timeoutMillis=" + timeoutMillis + " passed behind other scans");
        }));
    }

    private <T> Callback<T> releaseBefore(Callback<T> callback) {
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                startNextScan();
                callback.handleSuccess(result);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                startNextScan();
                callback.handleFailure(code, message);
            }
        };
    }

    private void startNextScan() {
        if (waitingScans.isEmpty()) {
            runningCount--;
            return;
        }
        var next = requireNonNull(waitingScans.pollFirstEntry());
        next.getValue().cancel();
        loop.execute(next.getKey());
    }
}
