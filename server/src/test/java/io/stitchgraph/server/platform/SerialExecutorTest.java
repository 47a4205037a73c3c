package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SerialExecutorTest {
    private final CompletableFuture<Void> submissionEnd = new CompletableFuture<>();

    @Test
    void keepsItsThreadWhileNoOtherExecutorWaits() throws Exception {
        try (var pool = new WorkerPool(Executors.defaultThreadFactory(), 2, /* isShared= */ true)) {
            var executor = new SerialExecutor(pool);
            executor.execute(submissionEnd::join);
            var lastTask = CompletableFuture.runAsync(() -> {}, executor);
            submissionEnd.complete(null);
            lastTask.get();
            assertThat(pool.getLargestPoolSize()).isEqualTo(1);
        }
    }

    @Test
    void yieldsItsThreadToWaitingExecutor() throws Exception {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        try (var pool = new WorkerPool(Executors.defaultThreadFactory(), 1, /* isShared= */ true)) {
            var executor = new SerialExecutor(pool);
            executor.execute(submissionEnd::join);
            executor.execute(() -> events.add("same executor"));
            new SerialExecutor(pool).execute(() -> events.add("other executor"));
            submissionEnd.complete(null);
            assertThat(List.of(events.take(), events.take())).containsExactly("other executor", "same executor");
        }
    }
}
