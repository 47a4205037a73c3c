package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import java.util.ArrayDeque;

/** When this server learned of each recent version. Owned by the event loop. */
final class VersionTimeline {
    private static final long INTERVAL_NANOS = 10 * MILLISECOND;
    /** Above the longest timeout of a request. */
    private static final long RETENTION_NANOS = 61_000 * MILLISECOND;

    private record Sample(long timeNanos, long version) {}

    /** The last sample of each interval, oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long expiredVersion;
    private long expiredNanos;

    void addVersion(long version, long nowNanos) {
        if (!samples.isEmpty() && samples.getLast().timeNanos() / INTERVAL_NANOS == nowNanos / INTERVAL_NANOS) {
            samples.removeLast();
        }
        samples.add(new Sample(nowNanos, version));
        while (nowNanos - samples.getFirst().timeNanos() > RETENTION_NANOS) {
            Sample expired = samples.removeFirst();
            expiredVersion = expired.version();
            expiredNanos = expired.timeNanos();
        }
    }

    /** Returns a version that was committed by timeNanos, or 0. */
    long findVersion(long timeNanos) {
        for (Sample sample : samples.reversed()) {
            if (sample.timeNanos() - timeNanos <= 0) {
                return sample.version();
            }
        }
        return expiredNanos - timeNanos <= 0 ? expiredVersion : 0;
    }
}
