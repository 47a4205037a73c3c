package io.stitchgraph.http.call;

import io.netty.util.concurrent.EventExecutor;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.admission.CheckQueue;
import io.stitchgraph.http.admission.RefusalPacer;
import io.stitchgraph.http.metrics.RequestStatistics;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.protocol.api.GraphService;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the connections of one HTTP thread share. The fields from httpThread on are specific to that thread.
 *
 * @param mainLink to the gateway on the protocol loop
 * @param checkLink to the gateway for checks and unsliced batches, which is the same unless this thread has its own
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
        ServiceLink mainLink,
        ServiceLink checkLink) {
    /** Returns the link for a write of edges, or a read of nodes, with itemCount edges and keys. */
    ServiceLink selectLink(int itemCount) {
        return GraphService.canUseAnyGateway(itemCount) ? checkLink : mainLink;
    }

    public ThreadContext withCompletionHandler(Consumer<List<Runnable>> handler) {
        ServiceLink newMainLink = mainLink.withCompletionHandler(handler);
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
                newMainLink,
                checkLink.equals(mainLink) ? newMainLink : checkLink.withCompletionHandler(handler));
    }
}
