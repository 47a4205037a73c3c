package io.stitchgraph.server.platform;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** The HTTP threads. Each is an event loop like protocolLoop, whose workers and failure handler it shares. */
public final class HttpLoopGroup extends MultiThreadIoEventLoopGroup {
    public HttpLoopGroup(int threadCount, ThreadFactory threadFactory, NettyEventLoop protocolLoop) {
        super(threadCount, threadFactory, Transport.createHandlerFactory(), protocolLoop);
    }

    public List<NettyEventLoop> getLoops() {
        List<NettyEventLoop> loops = new ArrayList<>();
        for (EventExecutor executor : this) {
            loops.add(((NettyEventLoop.IoLoop) executor).getOwner());
        }
        return loops;
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new NettyEventLoop((NettyEventLoop) arguments[0], this, executor).getIoLoop();
    }
}
