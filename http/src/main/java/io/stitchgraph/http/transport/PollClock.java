package io.stitchgraph.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the sockets of one HTTP thread, as during a pause of the process. Between two ticks
 * the thread has polled all of its sockets. So a socket that was not read between them was empty after the first, and
 * whatever is read from it later arrived after that tick. Owned by the HTTP thread.
 */
public final class PollClock {
    private static final long PERIOD_MILLIS = 5;
    /** The fewest sockets that one poll can report: NIO's limit. The others have their turn in the next. */
    private static final int SOCKETS_PER_POLL = 1024;

    private static final AttributeKey<Long> ACCEPT_BOUND = AttributeKey.valueOf(PollClock.class, "acceptBound");

    private final Future<?> timer;
    private int socketCount;
    private int pollCount;
    private long tickCount;
    private long tickNanos = System.nanoTime();
    private long previousTickNanos = tickNanos;

    public PollClock(EventExecutor thread) {
        // The thread polls between two runs of a scheduled task.
        timer = thread.scheduleWithFixedDelay(this::countPoll, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Thread-safe. */
    public void stop() {
        timer.cancel(false);
    }

    /** Returns the first handler for a listener that is not bound yet, and accepts maxAccepts connections in one read. */
    public Tracker createListenerTracker(int maxAccepts) {
        return new Tracker(System.nanoTime()) {
            private int acceptCount;
            private long boundBeforeLastRead = getEarliestArrivalNanos();

            @Override
            boolean isLastInput(Object message) {
                ((Channel) message).attr(ACCEPT_BOUND).set(getEarliestArrivalNanos());
                acceptCount++;
                return false;
            }

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                boundBeforeLastRead = getEarliestArrivalNanos();
                if (acceptCount < maxAccepts && context.channel().config().isAutoRead()) {
                    setEmptyNanos(tickNanos);
                }
                acceptCount = 0;
                context.fireChannelReadComplete();
            }

            // It follows channelReadComplete if that read ended for lack of descriptors, and not of connections.
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                setEmptyNanos(boundBeforeLastRead);
                context.fireExceptionCaught(cause);
            }
        };
    }

    /** Returns the first handler for a connection that a tracked listener has accepted. */
    public Tracker createConnectionTracker(Channel channel) {
        return new Tracker(Objects.requireNonNull(channel.attr(ACCEPT_BOUND).get()));
    }

    private void countPoll() {
        if (++pollCount > socketCount / SOCKETS_PER_POLL) {
            pollCount = 0;
            tickCount++;
            previousTickNanos = tickNanos;
            tickNanos = System.nanoTime();
        }
    }

    /** Follows the reads of one socket. */
    public class Tracker extends ChannelDuplexHandler {
        private long emptyNanos;
        /** The tick after which the socket was last read, or its reading was enabled. */
        private long activeTickCount;

        private Tracker(long emptyNanos) {
            this.emptyNanos = emptyNanos;
        }

        /** Returns a time before which none of the input of the current read had reached the socket. */
        public final long getEarliestArrivalNanos() {
            return emptyNanos;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            socketCount++;
            activeTickCount = tickCount;
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            socketCount--;
        }

        @Override
        public void read(ChannelHandlerContext context) {
            activeTickCount = tickCount;
            context.read();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (tickCount - activeTickCount >= 2 && context.channel().config().isAutoRead()) {
                emptyNanos = previousTickNanos;
            }
            activeTickCount = tickCount;
            boolean isLast = isLastInput(message);
            context.fireChannelRead(message);
            if (isLast) {
                emptyNanos = tickNanos;
            }
        }

        /** A read that did not fill its buffer has emptied the socket. */
        boolean isLastInput(Object message) {
            return ((ByteBuf) message).isWritable();
        }

        final void setEmptyNanos(long nanos) {
            emptyNanos = nanos;
        }
    }
}
