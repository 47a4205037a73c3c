package io.stitchgraph.peers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Blocking connections with a daemon thread each, which take requests from one queue. The caller bounds the queue. */
final class BlockingPool<T> {
    /** One connection. It returns one answer for each request. */
    interface Session<T> {
        List<Boolean> sendRequests(List<T> requests) throws Exception;
    }

    private record Task<T>(T request, CompletableFuture<Boolean> answer) {}

    private final BlockingQueue<Task<T>> tasks = new LinkedBlockingQueue<>();

    /** A session receives up to pipelineDepth requests at once, if that many are waiting. */
    BlockingPool(int connectionCount, int pipelineDepth, Callable<Session<T>> connector) throws Exception {
        for (int index = 0; index < connectionCount; index++) {
            Session<T> session = connector.call();
            Thread.ofPlatform().daemon().start(() -> serveTasks(session, pipelineDepth));
        }
    }

    CompletableFuture<Boolean> submitRequest(T request) {
        var task = new Task<>(request, new CompletableFuture<>());
        tasks.add(task);
        return task.answer();
    }

    private void serveTasks(Session<T> session, int pipelineDepth) {
        while (true) {
            List<Task<T>> batch = new ArrayList<>();
            try {
                batch.add(tasks.take());
                tasks.drainTo(batch, pipelineDepth - 1);
                List<Boolean> answers =
                        session.sendRequests(batch.stream().map(Task::request).toList());
                for (int index = 0; index < batch.size(); index++) {
                    batch.get(index).answer().complete(answers.get(index));
                }
            } catch (Exception e) {
                batch.forEach(task -> task.answer().completeExceptionally(e));
            }
        }
    }
}
