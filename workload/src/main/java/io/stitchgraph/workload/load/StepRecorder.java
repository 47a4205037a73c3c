package io.stitchgraph.workload.load;

import io.stitchgraph.workload.load.Stage.Phase;
import io.stitchgraph.workload.report.Latency;
import io.stitchgraph.workload.report.Measure;
import io.stitchgraph.workload.report.ServiceRecord;
import io.stitchgraph.workload.report.StepReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One worker's measurements of one interval. Times are nanoseconds since the stage's start. */
final class StepRecorder {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private static final class LatencyRecorder {
        final Histogram micros;
        long missCount;
        long maxSuccessNanos;

        LatencyRecorder(int significantDigits) {
            micros = new Histogram(significantDigits);
        }

        void record(long latencyNanos, boolean isMiss) {
            micros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
            missCount += isMiss ? 1 : 0;
            maxSuccessNanos = Math.max(maxSuccessNanos, isMiss ? 0 : latencyNanos);
        }

        Latency summarize() {
            return Latency.summarize(micros, missCount, (double) maxSuccessNanos / NANOS_PER_MILLI);
        }
    }

    private static final class SecondRecorder {
        final LatencyRecorder writeCheck = new LatencyRecorder(2);
        final LatencyRecorder read = new LatencyRecorder(2);
        long edgeCount;
        long queryCount;
    }

    final Phase phase;
    private final List<LatencyRecorder> latencies =
            Stream.of(Measure.values()).map(_ -> new LatencyRecorder(3)).toList();
    private final List<SecondRecorder> timeline = new ArrayList<>();
    private final Map<String, Long> failures = new TreeMap<>();
    private final BitSet writeServedMillis = new BitSet();
    private final BitSet readServedMillis = new BitSet();
    private long edgeCount;
    private long mergingEdgeCount;
    private long repeatedEdgeCount;
    private long queryCount;

    StepRecorder(Phase phase, boolean hasTimeline) {
        this.phase = phase;
        while (hasTimeline && timeline.size() * NANOS_PER_SECOND < phase.endNanos() - phase.startNanos()) {
            timeline.add(new SecondRecorder());
        }
    }

    void recordLatency(Measure measure, long scheduledNanos, long latencyNanos, boolean isMiss) {
        latencies.get(measure.ordinal()).record(latencyNanos, isMiss);
        if (!timeline.isEmpty() && (measure == Measure.WRITE_CHECK || measure == Measure.READ)) {
            SecondRecorder second = getSecond(scheduledNanos);
            (measure == Measure.READ ? second.read : second.writeCheck).record(latencyNanos, isMiss);
        }
    }

    void recordFailure(String cause) {
        failures.merge(cause, 1L, Long::sum);
    }

    void recordWrite(Writes.EdgeWrite write, long nowNanos) {
        edgeCount += write.edgeCount;
        mergingEdgeCount += write.mergingEdgeCount;
        repeatedEdgeCount += write.repeatedEdgeCount;
        writeServedMillis.set(getMillis(nowNanos));
        if (!timeline.isEmpty()) {
            getSecond(nowNanos).edgeCount += write.edgeCount;
        }
    }

    void recordQuery(long nowNanos) {
        queryCount++;
        readServedMillis.set(getMillis(nowNanos));
        if (!timeline.isEmpty()) {
            getSecond(nowNanos).queryCount++;
        }
    }

    StepReport createReport() {
        Map<Measure, Latency> summaries = new TreeMap<>();
        for (Measure measure : Measure.values()) {
            summaries.put(measure, latencies.get(measure.ordinal()).summarize());
        }
        long durationMillis = getMillis(phase.endNanos());
        return new StepReport(
                durationMillis,
                phase.edgeRate(),
                new StepReport.Counts(edgeCount, mergingEdgeCount, repeatedEdgeCount, queryCount),
                summaries,
                failures,
                ServiceRecord.summarize(writeServedMillis, durationMillis),
                ServiceRecord.summarize(readServedMillis, durationMillis),
                timeline.stream()
                        .map(second -> new StepReport.Second(
                                second.edgeCount,
                                second.queryCount,
                                second.writeCheck.summarize(),
                                second.read.summarize()))
                        .toList(),
                0,
                0);
    }

    private int getMillis(long nanos) {
        return Math.toIntExact((nanos - phase.startNanos()) / NANOS_PER_MILLI);
    }

    private SecondRecorder getSecond(long nanos) {
        return timeline.get((int) ((nanos - phase.startNanos()) / NANOS_PER_SECOND));
    }
}
