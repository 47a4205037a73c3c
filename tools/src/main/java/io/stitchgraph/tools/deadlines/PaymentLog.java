package io.stitchgraph.tools.deadlines;

import io.stitchgraph.example.CheckoutService;
import io.stitchgraph.example.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The outcome of each payment of one service process, by its position in the schedule. Thread-safe. */
final class PaymentLog {
    /** The payments from startPosition to below endPosition. */
    record Range(int startPosition, int endPosition) {
        int countPayments() {
            return endPosition - startPosition;
        }
    }

    private static final class Entry {
        final long scheduledNanos;
        long latencyNanos = Long.MAX_VALUE;
        Decision decision = Decision.UNCHECKED;

        Entry(long scheduledNanos) {
            this.scheduledNanos = scheduledNanos;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    synchronized int countPayments() {
        return entries.size();
    }

    /** The latency counts from scheduledNanos, however late the payment is sent. */
    synchronized void addPayment(long scheduledNanos) {
        entries.add(new Entry(scheduledNanos));
    }

    synchronized void recordDecision(int position, Decision decision, long nowNanos) {
        Entry entry = entries.get(position);
        entry.decision = decision;
        entry.latencyNanos = nowNanos - entry.scheduledNanos;
    }

    /** Counts the payments that are unchecked, late or unanswered. */
    synchronized long countMisses(Range range) {
        return entries.subList(range.startPosition(), range.endPosition()).stream()
                .filter(entry -> entry.decision == Decision.UNCHECKED
                        || entry.latencyNanos > CheckoutService.CHECK_TIMEOUT.toNanos())
                .count();
    }

    /** Returns the misses in range above those that the miss ratio of baseline predicts, and at least 0. */
    double computeExcessMisses(Range range, Range baseline) {
        double missRatio = (double) countMisses(baseline) / baseline.countPayments();
        return Math.max(0, countMisses(range) - missRatio * range.countPayments());
    }

    synchronized double computePercentileMillis(Range range, double percentile) {
        long[] latencies = IntStream.range(range.startPosition(), range.endPosition())
                .mapToLong(position -> entries.get(position).latencyNanos)
                .sorted()
                .toArray();
        return (double) latencies[(int) Math.ceil(latencies.length * percentile / 100) - 1] / 1e6;
    }
}
