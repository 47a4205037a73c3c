package io.stitchgraph.workload.load;

import io.stitchgraph.workload.load.Stage.Phase;
import io.stitchgraph.workload.report.Measure;
import io.stitchgraph.workload.report.StepReport;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Attributes one worker's outcomes to the steps of a stage. Each request has exactly one latency sample in its rows: that
 * of its first attempt. A miss is recorded with a latency of at least the timeout.
 */
final class StageRecorder {
    private final List<StepRecorder> steps;

    /** Receives everything outside the steps, so that the warm-up runs the same code as the measurement. */
    private final StepRecorder unmeasured = new StepRecorder(new Phase(0, Stage.NEVER, 0, false), false);

    private final long timeoutNanos;

    StageRecorder(Stage stage, long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        steps = stage.getMeasuredPhases().stream()
                .map(phase -> new StepRecorder(phase, stage.hasTimeline()))
                .toList();
    }

    void recordDelay(Measure measure, long scheduledNanos, long delayNanos) {
        getStep(scheduledNanos).recordLatency(measure, scheduledNanos, delayNanos, false);
    }

    void recordSuccess(Request request, long nowNanos) {
        long scheduledNanos = request.scheduledNanos;
        long latencyNanos = nowNanos - scheduledNanos;
        StepRecorder step = getStep(scheduledNanos);
        Measure mainMeasure = request.measures.getFirst();
        if (request.failureCount > 0) {
            step.recordLatency(Measure.RETRIED_WRITE, scheduledNanos, latencyNanos, false);
        } else if (request.searchErrorCode != null) {
            recordMiss(request.measures, scheduledNanos, "search: " + request.searchErrorCode, nowNanos);
        } else {
            boolean isLate = latencyNanos > timeoutNanos;
            for (Measure measure : request.measures) {
                step.recordLatency(measure, scheduledNanos, latencyNanos, isLate);
            }
            if (request.isNegative) {
                Measure measure = request.isWrite() ? Measure.WRITE_CHECK_NEGATIVE : Measure.READ_NEGATIVE;
                step.recordLatency(measure, scheduledNanos, latencyNanos, isLate);
            }
            if (request instanceof Writes.EdgeWrite write && write.searchAnswer != null) {
                long lagNanos = TimeUnit.MILLISECONDS.toNanos(write.searchAnswer.lagMillis());
                step.recordLatency(Measure.SEARCH_LAG, scheduledNanos, lagNanos, false);
                if (write.searchAnswer.isFound()) {
                    step.recordLatency(Measure.WRITE_CHECK_NEAR_BAN, scheduledNanos, latencyNanos, isLate);
                }
            }
        }
        if (request instanceof Writes.EdgeWrite write) {
            getStep(nowNanos).recordWrite(write, nowNanos);
        } else if (mainMeasure == Measure.READ) {
            getStep(nowNanos).recordQuery(nowNanos);
        }
    }

    /** Call this before incrementing the request's failure count. */
    void recordFailure(Request request, String cause, long nowNanos) {
        if (request.failureCount == 0) {
            recordMiss(request.measures, request.scheduledNanos, cause, nowNanos);
        } else {
            getStep(request.scheduledNanos).recordFailure(cause);
        }
    }

    void recordMiss(List<Measure> measures, long scheduledNanos, String cause, long nowNanos) {
        StepRecorder step = getStep(scheduledNanos);
        step.recordFailure(cause);
        for (Measure measure : measures) {
            step.recordLatency(measure, scheduledNanos, Math.max(timeoutNanos, nowNanos - scheduledNanos), true);
        }
    }

    List<StepReport> createReports() {
        return steps.stream().map(StepRecorder::createReport).toList();
    }

    private StepRecorder getStep(long nanos) {
        for (StepRecorder step : steps) {
            if (nanos >= step.phase.startNanos() && nanos < step.phase.endNanos()) {
                return step;
            }
        }
        return unmeasured;
    }
}
