package io.stitchgraph.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;

/**
 * What the connections of one HTTP thread share. The fields from httpThread on are specific to that thread.
 *
 * @param toProtocolLoop used on the HTTP thread only
 * @param toHttpThread used on the protocol loop only
 */
record ThreadContext(
        Limits limits,
        AccessControl accessControl,
        Admission admission,
        RequestStatistics statistics,
        Router router,
        Executor workers,
        EventExecutor httpThread,
        RefusalPacer refusalPacer,
        Executor toProtocolLoop,
        Executor toHttpThread) {
    ThreadContext withToHttpThread(Executor executor) {
        return new ThreadContext(
                limits,
                accessControl,
                admission,
                statistics,
                router,
                workers,
                httpThread,
                refusalPacer,
                toProtocolLoop,
                executor);
    }
}
