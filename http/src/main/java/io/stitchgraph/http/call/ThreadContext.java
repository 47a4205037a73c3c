package io.stitchgraph.http.call;

import io.netty.util.concurrent.EventExecutor;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.admission.CheckQueue;
import io.stitchgraph.http.admission.RefusalPacer;
import io.stitchgraph.http.metrics.RequestStatistics;
import io.stitchgraph.http.request.Limits;
import java.util.concurrent.Executor;

/**
 * What the connections of one HTTP thread share. The fields from httpThread on are specific to that thread.
 *
 * @param toProtocolLoop used on the HTTP thread only
 * @param toHttpThread used on the protocol loop only
 */
public record ThreadContext(
        String clusterId,
        Limits limits,
        AccessControl accessControl,
        Admission admission,
        RequestStatistics statistics,
        Executor workers,
        EventExecutor httpThread,
        RefusalPacer refusalPacer,
        CheckQueue writeChecks,
        CheckQueue readChecks,
        Executor toProtocolLoop,
        Executor toHttpThread) {
    public ThreadContext withToHttpThread(Executor executor) {
        return new ThreadContext(
                clusterId,
                limits,
                accessControl,
                admission,
                statistics,
                workers,
                httpThread,
                refusalPacer,
                writeChecks,
                readChecks,
                toProtocolLoop,
                executor);
    }
}
