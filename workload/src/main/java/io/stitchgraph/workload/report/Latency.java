package io.stitchgraph.workload.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A latency distribution. A miss is part of it, with a value of at least the timeout.
 *
 * @param maxSuccessMillis the highest latency that is not a miss
 * @param histogram an HdrHistogram of microseconds in its compressed encoding, which has a version and a checksum
 */
public record Latency(
        long count,
        long missCount,
        double p50Millis,
        double p99Millis,
        double p999Millis,
        double maxMillis,
        double maxSuccessMillis,
        byte[] histogram) {
    private static final double MICROS_PER_MILLI = 1000;

    public static Latency summarize(Histogram micros, long missCount, double maxSuccessMillis) {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Latency(
                micros.getTotalCount(),
                missCount,
                micros.getValueAtPercentile(50) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                (double) micros.getMaxValue() / MICROS_PER_MILLI,
                maxSuccessMillis,
                Arrays.copyOf(buffer.array(), length));
    }

    Latency combine(Latency other) {
        Histogram sum = decodeHistogram();
        sum.setAutoResize(true);
        sum.add(other.decodeHistogram());
        return summarize(sum, missCount + other.missCount, Math.max(maxSuccessMillis, other.maxSuccessMillis));
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(histogram), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a histogram of the report is corrupt: " + e.getMessage(), e);
        }
    }
}
