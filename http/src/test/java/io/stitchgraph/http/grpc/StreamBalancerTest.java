package io.stitchgraph.http.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.stitchgraph.http.call.ThreadContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StreamBalancerTest {
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(3, NioIoHandler.newFactory());
    private final List<EventLoop> loops = Stream.generate(group::next).limit(3).toList();
    private final StreamBalancer balancer =
            new StreamBalancer(loops.stream().map(StreamBalancerTest::createHub).toList());

    @AfterEach
    void stopThreads() {
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void movesConnectionsOfOneThreadToThreadsWithFewest() throws Exception {
        List<Channel> channels = List.of(assignChannel(), assignChannel(), assignChannel());
        assertThat(channels).extracting(Channel::eventLoop).containsExactly(loops.get(1), loops.get(0), loops.get(2));

        channels.getLast().close().sync();
        loops.get(2).submit(() -> {}).sync();
        assertThat(assignChannel().eventLoop()).isSameAs(loops.get(2));
    }

    /** Returns a channel that was accepted on the second loop. */
    private Channel assignChannel() throws Exception {
        var channel = new NioSocketChannel();
        EventLoop acceptingLoop = loops.get(1);
        acceptingLoop.register(channel).sync();
        var isDetachedOnOldThread = new CompletableFuture<Boolean>();
        var isAttachedOnNewThread = new CompletableFuture<Boolean>();
        acceptingLoop.execute(() -> balancer.assignConnection(
                channel,
                () -> isDetachedOnOldThread.complete(acceptingLoop.inEventLoop()),
                hub -> isAttachedOnNewThread.complete(
                        hub.context.httpThread().inEventLoop() && isDetachedOnOldThread.isDone())));
        assertThat(isAttachedOnNewThread.get(30, TimeUnit.SECONDS)).isTrue();
        assertThat(isDetachedOnOldThread.get()).isTrue();
        return channel;
    }

    private static StreamHub createHub(EventLoop loop) {
        return new StreamHub(
                new ThreadContext("test", null, null, null, null, null, loop, null, null, null, null, null, false),
                null,
                3);
    }
}
