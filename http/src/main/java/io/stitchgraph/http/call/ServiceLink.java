package io.stitchgraph.http.call;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.GraphService;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * How one HTTP thread reaches a gateway.
 *
 * @param loop the owner of service: the protocol loop, or the HTTP thread itself
 * @param toService used on the HTTP thread only
 * @param toHttpThread used on loop only
 */
public record ServiceLink(GraphService service, EventLoop loop, Executor toService, Executor toHttpThread) {
    /** completionHandler runs on loop, and passes the completions of one iteration to the HTTP thread. */
    public ServiceLink(
            GraphService service, EventLoop loop, Executor toService, Consumer<List<Runnable>> completionHandler) {
        this(service, loop, toService, new TaskBatcher(loop::runAfterBatch, Integer.MAX_VALUE, completionHandler));
    }

    ServiceLink withCompletionHandler(Consumer<List<Runnable>> completionHandler) {
        return new ServiceLink(service, loop, toService, completionHandler);
    }
}
