package io.stitchgraph.platform;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts durations in fixed buckets. Recording allocates once for each thread, which should be long-lived. Thread-safe. */
public final class DurationHistogram {
    private static final long[] BUCKET_BOUNDS_MICROS = {
        250,
        500,
        1_000,
        2_000,
        3_000,
        5_000,
        7_500,
        10_000,
        15_000,
        25_000,
        35_000,
        50_000,
        75_000,
        100_000,
        150_000,
        250_000,
        1_000_000,
        5_000_000,
        Long.MAX_VALUE
    };

    /** The index of the total in microseconds, after the buckets. */
    private static final int TOTAL_INDEX = BUCKET_BOUNDS_MICROS.length;

    /** Each thread has its own counts, so that recording needs no atomic operation and shares no cache line. */
    private final List<AtomicLongArray> allCounts = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ThreadLocalUsage") // The counts belong to this instance.
    private final ThreadLocal<AtomicLongArray> ownCounts = ThreadLocal.withInitial(() -> {
        var counts = new AtomicLongArray(TOTAL_INDEX + 1);
        allCounts.add(counts);
        return counts;
    });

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
        AtomicLongArray counts = ownCounts.get();
        counts.setOpaque(bucketIndex, counts.getPlain(bucketIndex) + 1);
        counts.setOpaque(TOTAL_INDEX, counts.getPlain(TOTAL_INDEX) + micros);
    }

    /** Returns the count of each bucket, not cumulative. */
    public long[] getBucketCounts() {
        long[] counts = new long[BUCKET_BOUNDS_MICROS.length];
        Arrays.setAll(counts, this::sumCounts);
        return counts;
    }

    public long getCount() {
        return Arrays.stream(getBucketCounts()).sum();
    }

    public double getTotalSeconds() {
        return sumCounts(TOTAL_INDEX) / 1e6;
    }

    private long sumCounts(int index) {
        return allCounts.stream().mapToLong(counts -> counts.getOpaque(index)).sum();
    }
}
