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
 * @param isOffloading whether small checks without a search use mainLink. HTTP/1.1 costs two system calls for each request,
 *     which saturate a server's only HTTP thread while the protocol loop has spare time (journal/http-offload.md).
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
        ServiceLink checkLink,
        boolean isOffloading) {
    /** A larger request costs its HTTP thread little for each item, and would delay the protocol loop. */
    static final int MAX_OFFLOADED_ITEM_COUNT = 32;

    /** Returns the link for a write of edges without a search, or a read of nodes, with itemCount edges and keys. */
    ServiceLink selectLink(int itemCount) {
        return isOffloading && itemCount <= MAX_OFFLOADED_ITEM_COUNT ? mainLink : selectSearchLink(itemCount);
    }

    /** Like {@link #selectLink} for a write with a search, which is not offloaded because each gateway has its own caches. */
    ServiceLink selectSearchLink(int itemCount) {
        return GraphService.canUseAnyGateway(itemCount) ? checkLink : mainLink;
    }

    /** Returns the context for streams. They offload nothing, because their calls share system calls. */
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
                checkLink.equals(mainLink) ? newMainLink : checkLink.withCompletionHandler(handler),
                /* isOffloading= */ false);
    }
}
