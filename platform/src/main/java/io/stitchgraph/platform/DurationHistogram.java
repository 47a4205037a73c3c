package io.stitchgraph.platform;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts durations in fixed buckets. Recording allocates nothing. Thread-safe. */
public final class DurationHistogram {
    private static final long[] BUCKET_BOUNDS_MICROS = {
        250, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000, Long.MAX_VALUE
    };

    private final AtomicLongArray bucketCounts = new AtomicLongArray(BUCKET_BOUNDS_MICROS.length);
    private final AtomicLong totalMicros = new AtomicLong();

    public static double[] getBucketBoundsSeconds() {
        return Arrays.stream(BUCKET_BOUNDS_MICROS)
                .mapToDouble(micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
                .toArray();
    }

    public void addDuration(long durationNanos) {
        long micros = durationNanos / 1000;
        int bucketIndex = 0;
        while (micros > BUCKET_BOUNDS_MICROS[bucketIndex]) {
            bucketIndex++;
        }
        bucketCounts.incrementAndGet(bucketIndex);
        totalMicros.addAndGet(micros);
    }

    /** Returns the count of each bucket, not cumulative. */
    public long[] getBucketCounts() {
        long[] counts = new long[BUCKET_BOUNDS_MICROS.length];
        Arrays.setAll(counts, bucketCounts::get);
        return counts;
    }

    public long getCount() {
        return Arrays.stream(getBucketCounts()).sum();
    }

    public double getTotalSeconds() {
        return totalMicros.get() / 1e6;
    }
}
