package io.stitchgraph.workload.load;

import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WriteLedger.Claim;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.report.Measure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operation of the benchmark and the state of its attempts. Owned by one worker. */
abstract class Request {
    /** The latency rows of this request, whatever the answer. The first is the main row. */
    final List<Measure> measures;

    Operation operation;
    long scheduledNanos;

    /** When the request may next be sent. */
    long readyNanos;

    int failureCount;
    int lastServerIndex = -1;
    boolean wasSent;

    /** True once the answer has said "not connected" or "no banned member". */
    boolean isNegative;

    /** The error code of the search that accompanied a successful write. It makes the request a miss. */
    @Nullable
    String searchErrorCode;

    Request(List<Measure> measures, Operation operation) {
        this.operation = operation;
        this.measures = measures;
    }

    /** Returns what the answer to an attempt that starts now must reflect. */
    Snapshot takeSnapshot(WriteLedger ledger) {
        return ledger.takeSnapshot(Claim.EMPTY);
    }

    /** Returns true for a write, which is sent until it is acknowledged, so that the graph stays known. */
    boolean isWrite() {
        return false;
    }

    /** Called once for the successful response of a write, before it is checked. */
    void acknowledge(WriteLedger ledger) {}

    /** Checks the answer. Returns false if the request has changed itself to fetch another page. */
    abstract boolean checkAnswer(Answer answer, Snapshot snapshot) throws WrongAnswerException;
}
