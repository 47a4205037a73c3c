package io.stitchgraph.workload.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * The result of one measured step. Latencies and misses belong to the step in which the request was scheduled. Edge and
 * query counts belong to the step in which the request succeeded.
 *
 * @param offeredEdgeRate edges per second; 0 in a closed loop
 * @param failures the number of failed attempts, by cause
 * @param timeline one entry for each second, or empty
 * @param serverCpuSeconds 0 unless the servers run on the same machine and their process ids are known
 */
public record StepReport(
        long durationMillis,
        double offeredEdgeRate,
        Counts counts,
        Map<Measure, Latency> latencies,
        Map<String, Long> failures,
        ServiceRecord writeService,
        ServiceRecord readService,
        List<Second> timeline,
        double generatorCpuSeconds,
        double serverCpuSeconds) {
    /** Acknowledged edges and answered queries. */
    public record Counts(long edgeCount, long mergingEdgeCount, long repeatedEdgeCount, long queryCount) {
        Counts combine(Counts other) {
            return new Counts(
                    edgeCount + other.edgeCount,
                    mergingEdgeCount + other.mergingEdgeCount,
                    repeatedEdgeCount + other.repeatedEdgeCount,
                    queryCount + other.queryCount);
        }
    }

    /** One second of the timeline. */
    public record Second(long edgeCount, long queryCount, Latency writeCheck, Latency read) {
        Second combine(Second other) {
            return new Second(
                    edgeCount + other.edgeCount,
                    queryCount + other.queryCount,
                    writeCheck.combine(other.writeCheck),
                    read.combine(other.read));
        }
    }

    /** Adds the result of another thread or process for the same interval. */
    public StepReport combine(StepReport other) {
        if (durationMillis != other.durationMillis) {
            throw new IllegalArgumentException("cannot combine steps with durationMillis=%d and %d"
                    .formatted(durationMillis, other.durationMillis));
        }
        return new StepReport(
                durationMillis,
                offeredEdgeRate + other.offeredEdgeRate,
                counts.combine(other.counts),
                combineMaps(latencies, other.latencies, Latency::combine),
                combineMaps(failures, other.failures, Long::sum),
                writeService.combine(other.writeService, durationMillis),
                readService.combine(other.readService, durationMillis),
                combineLists(timeline, other.timeline, Second::combine),
                generatorCpuSeconds + other.generatorCpuSeconds,
                // Processes that know the servers' process ids all measure the same servers.
                Math.max(serverCpuSeconds, other.serverCpuSeconds));
    }

    /** Returns the sum of the timeline's seconds from firstSecond to lastSecond, or to its end. */
    public Second combineSeconds(int firstSecond, int lastSecond) {
        return timeline.stream()
                .limit(lastSecond + 1L)
                .skip(firstSecond)
                .reduce(Second::combine)
                .orElseThrow(() -> new IllegalArgumentException("the timeline has %d seconds, and none from %d to %d"
                        .formatted(timeline.size(), firstSecond, lastSecond)));
    }

    public StepReport withCpuSeconds(double generatorSeconds, double serverSeconds) {
        return new StepReport(
                durationMillis,
                offeredEdgeRate,
                counts,
                latencies,
                failures,
                writeService,
                readService,
                timeline,
                generatorSeconds,
                serverSeconds);
    }

    /** Returns count divided by the step's duration in seconds. */
    public double toRate(double count) {
        return count * 1000 / (double) durationMillis;
    }

    public Latency getLatency(Measure measure) {
        return Objects.requireNonNull(latencies.get(measure), () -> "the report has no latency for " + measure);
    }

    public long countMisses() {
        return List.of(Measure.WRITE_CHECK, Measure.READ, Measure.LISTING, Measure.BAN, Measure.HUGE_MERGE).stream()
                .map(this::getLatency)
                .mapToLong(Latency::missCount)
                .sum();
    }

    /** Combines the elements with equal indexes. */
    public static <T> List<T> combineLists(List<T> first, List<T> second, BinaryOperator<T> combiner) {
        if (first.size() != second.size()) {
            throw new IllegalArgumentException("cannot combine reports with %d and %d steps or timeline entries"
                    .formatted(first.size(), second.size()));
        }
        return IntStream.range(0, first.size())
                .mapToObj(index -> combiner.apply(first.get(index), second.get(index)))
                .toList();
    }

    private static <K extends Comparable<K>, V> Map<K, V> combineMaps(
            Map<K, V> first, Map<K, V> second, BinaryOperator<V> combiner) {
        Map<K, V> result = new TreeMap<>(first);
        second.forEach((key, value) -> result.merge(key, value, combiner));
        return result;
    }
}
