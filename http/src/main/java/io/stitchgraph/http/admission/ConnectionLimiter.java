package io.stitchgraph.http.admission;

import io.netty.channel.Channel;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the open connections of one server. Up to a quarter more than the limit stay open for one request, which gets
 * a 429 unless it is a probe. Past that, the oldest of those is closed, so idle ones cannot exclude a probe. Thread-safe.
 */
public final class ConnectionLimiter {
    private static final int MIN_TRANSIT_COUNT = 16;

    private final int limit;
    private final SequencedSet<Channel> excessChannels = new LinkedHashSet<>();
    private int admittedCount;

    public ConnectionLimiter(int limit) {
        this.limit = limit;
    }

    public static ApiException createRefusal(int limit) {
        return new ApiException(
                ApiError.RESOURCE_EXHAUSTED, "this server is at its limit of " + limit + " connections");
    }

    /** Returns a bound on the open sockets that leaves room for those that replace the oldest excess connections. */
    public int getMaxOpenCount() {
        return Math.clamp((long) limit + limit / 4 + limit / 64 + MIN_TRANSIT_COUNT, 1, Integer.MAX_VALUE);
    }

    /** Counts channel until it closes. Returns false if it is above the limit. */
    public synchronized boolean admitConnection(Channel channel) {
        boolean isAdmitted = admittedCount < limit;
        if (isAdmitted) {
            admittedCount++;
        } else {
            if (excessChannels.size() > limit / 4) {
                excessChannels.removeFirst().close();
            }
            excessChannels.add(channel);
        }
        channel.closeFuture().addListener(_ -> releaseConnection(channel, isAdmitted));
        return isAdmitted;
    }

    private synchronized void releaseConnection(Channel channel, boolean isAdmitted) {
        if (isAdmitted) {
            admittedCount--;
        } else {
            excessChannels.remove(channel);
        }
    }
}
