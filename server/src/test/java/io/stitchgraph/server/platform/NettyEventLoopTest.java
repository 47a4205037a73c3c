package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.EventLoop.Timer;
import io.stitchgraph.platform.EventLoop.WorkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class NettyEventLoopTest {
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @AutoClose
    private final NettyEventLoop loop = new NettyEventLoop(failures::add);

    @Test
    void reportsUseOfItsStateByAnHttpThread() throws Exception {
        var group = new HttpLoopGroup(1, Thread.ofPlatform().name("http").factory(), loop);
        try {
            NettyEventLoop httpLoop = group.getLoops().getFirst();
            httpLoop.execute(() -> {
                httpLoop.requireOwnership();
                events.add("own state");
                loop.requireOwnership();
            });

            assertThat(events.take()).isEqualTo("own state");
            assertThat(failures.take()).hasMessage("thread http has used the state of another event loop");
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void runsAfterBatchTasksAfterReadyTasksAndBeforeBlocking() throws Exception {
        loop.schedule(0, () -> {
            loop.runAfterBatch(() -> {
                events.add("first after batch");
                loop.execute(() -> events.add("next batch"));
                loop.runAfterBatch(() -> events.add("nested after batch"));
            });
            loop.runAfterBatch(() -> events.add("second after batch"));
            loop.execute(() -> events.add("task"));
        });
        for (String expected :
                List.of("task", "first after batch", "second after batch", "nested after batch", "next batch")) {
            assertThat(events.take()).isEqualTo(expected);
        }
    }

    @Test
    void wakesUpForEveryTaskFromAnotherThread() throws Exception {
        for (int index = 0; index < 20_000; index++) {
            String expected = String.valueOf(index);
            loop.execute(() -> events.add(expected));
            assertThat(events.take()).isEqualTo(expected);
        }
    }

    @Test
    void endsBatchDespiteTaskThatResubmitsItself() throws Exception {
        loop.execute(new Runnable() {
            @Override
            public void run() {
                loop.execute(this);
            }
        });
        loop.schedule(1_000_000, () -> loop.runAfterBatch(() -> events.add("timer")));
        assertThat(events.take()).isEqualTo("timer");
    }

    @Test
    void skipsTimerThatIsCancelledWhileDue() throws Exception {
        loop.execute(() -> {
            List<Timer> timers = new ArrayList<>();
            loop.schedule(0, () -> timers.getFirst().cancel());
            timers.add(loop.schedule(0, () -> events.add("cancelled")));
            loop.schedule(1_000_000, () -> events.add("last"));
        });
        assertThat(events.take()).isEqualTo("last");
    }

    @ParameterizedTest
    @EnumSource
    void runsWorkerTasksSeriallyInOrder(WorkerKind kind) throws Exception {
        Executor worker = loop.createWorker(kind);
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 10_000).forEach(index -> worker.execute(() -> order.add(index)));
        CompletableFuture.runAsync(() -> {}, worker).get();
        assertThat(order).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    }

    @Test
    void runsForegroundTaskWhileSyncWorkersBlock() throws Exception {
        var release = new CompletableFuture<Boolean>();
        try {
            for (int shardId = 0; shardId < 4096; shardId++) {
                loop.createWorker(WorkerKind.SYNC).execute(release::join);
            }
            loop.createWorker(WorkerKind.FOREGROUND).execute(() -> events.add("read"));
            assertThat(events.take()).isEqualTo("read");
        } finally {
            release.complete(true);
        }
    }

    @Test
    void reportsEveryEscapingException() throws Exception {
        var failure = new IllegalStateException("expected");
        Runnable task = () -> {
            throw failure;
        };
        loop.execute(task);
        loop.schedule(0, task);
        loop.execute(() -> loop.runAfterBatch(task));
        loop.createWorker(WorkerKind.LOG).execute(task);
        loop.createWorker(WorkerKind.BACKGROUND).execute(task);
        for (int index = 0; index < 5; index++) {
            assertThat(failures.take()).isSameAs(failure);
        }
    }
}
