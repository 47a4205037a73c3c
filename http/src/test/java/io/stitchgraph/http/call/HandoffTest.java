package io.stitchgraph.http.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.stitchgraph.http.NettyProtocolLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandoffTest {
    @Test
    void handsOverFullBatchesAtOnceAndTheRestAfterTheIteration() {
        List<Runnable> deferredTasks = new ArrayList<>();
        List<Integer> batchSizes = new ArrayList<>();
        var batcher = new TaskBatcher(deferredTasks::add, 4, batch -> batchSizes.add(batch.size()));
        IntStream.range(0, 9).forEach(_ -> batcher.execute(() -> {}));
        assertThat(batchSizes).containsExactly(4, 4);
        deferredTasks.forEach(Runnable::run);
        assertThat(batchSizes).containsExactly(4, 4, 1);
    }

    @Test
    void offloadsOnlySmallChecksWithoutASearch() {
        ThreadContext context = createOffloadingContext();
        assertThat(context.selectLink(ThreadContext.MAX_OFFLOADED_ITEM_COUNT)).isSameAs(context.mainLink());
        assertThat(context.selectLink(ThreadContext.MAX_OFFLOADED_ITEM_COUNT + 1))
                .isSameAs(context.checkLink());
        assertThat(context.selectSearchLink(1)).isSameAs(context.checkLink());
    }

    @Test
    void offloadsNoCallOfAStream() {
        ThreadContext context = createOffloadingContext().withCompletionHandler(_ -> {});
        assertThat(context.selectLink(1)).isSameAs(context.checkLink()).isNotSameAs(context.mainLink());
    }

    @Test
    void runsCompletionsInOrderAndYieldsBetweenSlices() throws InterruptedException {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            BlockingQueue<Integer> events = new LinkedBlockingQueue<>();
            List<Runnable> batch = new ArrayList<>();
            batch.add(() -> group.execute(() -> events.add(-1)));
            IntStream.range(1, 50).forEach(index -> batch.add(() -> events.add(index)));
            var queue = new CompletionQueue(group.next());
            queue.submitBatch(batch);
            queue.submitBatch(List.of(() -> events.add(50)));
            for (int index = 1; index <= 50; index++) {
                if (index == CompletionQueue.MIN_SLICE_COUNT) {
                    assertThat(events.take()).isEqualTo(-1);
                }
                assertThat(events.take()).isEqualTo(index);
            }
        } finally {
            group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static ThreadContext createOffloadingContext() {
        var loop = new NettyProtocolLoop(null);
        var mainLink = new ServiceLink(null, loop, null, (Executor) _ -> {});
        var checkLink = new ServiceLink(null, loop, null, (Executor) Runnable::run);
        return new ThreadContext(
                "test", null, null, null, null, null, null, null, null, null, mainLink, checkLink, true);
    }
}
