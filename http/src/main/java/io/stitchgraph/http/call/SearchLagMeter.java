package io.stitchgraph.http.call;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import java.util.concurrent.TimeUnit;

/**
 * Takes the result of a write with searches from the protocol loop. The lag of a stale search counts until the response, so
 * the HTTP thread adds the time of that handoff.
 */
final class SearchLagMeter {
    private final ReadMode mode;
    private long resultNanos;

    SearchLagMeter(ReadMode mode) {
        this.mode = mode;
    }

    Callback<CheckResult> wrapCallback(Callback<CheckResult> callback) {
        return callback.mapResult(result -> {
            resultNanos = System.nanoTime();
            return result;
        });
    }

    CheckResult addElapsedTime(CheckResult result) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - resultNanos);
        if (elapsedMillis == 0 || !(mode instanceof ReadMode.Stale(long maxLagMillis))) {
            return result;
        }
        return new CheckResult(
                result.components(),
                result.nearestBans().stream()
                        .map(nearestBan -> addLag(nearestBan, elapsedMillis, maxLagMillis))
                        .toList());
    }

    /** A lag of 0 marks a fresh answer, which no delay invalidates. */
    private static NearestBan addLag(NearestBan nearestBan, long elapsedMillis, long maxLagMillis) {
        if (!(nearestBan instanceof NearestBan.Answer(GraphPath path, ReadStamp stamp)) || stamp.lagMillis() == 0) {
            return nearestBan;
        }
        long lagMillis = stamp.lagMillis() + elapsedMillis;
        return lagMillis <= maxLagMillis
                ? new NearestBan.Answer(path, new ReadStamp(stamp.version(), lagMillis))
                : new NearestBan.Failure(
                        ErrorCode.DEADLINE_EXCEEDED, "maxLagMillis=" + maxLagMillis + " passed before the response");
    }
}
