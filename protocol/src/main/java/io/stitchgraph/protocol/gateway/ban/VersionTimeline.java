package io.stitchgraph.protocol.gateway.ban;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import java.util.ArrayDeque;

/** When this server learned of each recent version. Owned by the event loop. */
public final class VersionTimeline {
    private record Sample(long timeNanos, long version) {}

    /** Covers 61 s or more, which is above the longest timeout of a request. */
    private final SampleSeries fineSeries = new SampleSeries(10 * MILLISECOND, 6100);
    /** Covers 2 hours or more, for pipelined requests. Its interval is below the concurrency window of bans. */
    private final SampleSeries coarseSeries = new SampleSeries(200 * MILLISECOND, 36_000);

    public void addVersion(long version, long nowNanos) {
        var sample = new Sample(nowNanos, version);
        fineSeries.addSample(sample);
        coarseSeries.addSample(sample);
    }

    /** Returns a version that was committed by timeNanos, or 0. */
    long findVersion(long timeNanos) {
        long version = fineSeries.findVersion(timeNanos);
        return version > 0 ? version : coarseSeries.findVersion(timeNanos);
    }

    private static final class SampleSeries {
        private final long intervalNanos;
        private final int maxSampleCount;
        /** The last sample of each interval, oldest first. */
        private final ArrayDeque<Sample> samples = new ArrayDeque<>();

        SampleSeries(long intervalNanos, int maxSampleCount) {
            this.intervalNanos = intervalNanos;
            this.maxSampleCount = maxSampleCount;
        }

        void addSample(Sample sample) {
            if (!samples.isEmpty()
                    && samples.getLast().timeNanos() / intervalNanos == sample.timeNanos() / intervalNanos) {
                samples.removeLast();
            }
            samples.add(sample);
            if (samples.size() > maxSampleCount) {
                samples.removeFirst();
            }
        }

        long findVersion(long timeNanos) {
            for (Sample sample : samples.reversed()) {
                if (sample.timeNanos() - timeNanos <= 0) {
                    return sample.version();
                }
            }
            return 0;
        }
    }
}
