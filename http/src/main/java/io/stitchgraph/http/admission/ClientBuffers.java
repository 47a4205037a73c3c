package io.stitchgraph.http.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that only a client can free: unfinished requests and TLS records, and responses that it has not read. Refusing new
 * requests would not free it, so the connections that have held the most for the longest time are closed.
 *
 * <p>Above the soft limit, only stalled connections are closed, which leaves half of the small requests' budget to other
 * clients. Above the hard limit, any connection is closed at once. Owned by one HTTP thread.
 */
public final class ClientBuffers {
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long CHECK_PERIOD_NANOS = STALL_NANOS / 2;

    /** The protocol state of one connection. */
    public interface Owner {
        /** Returns the memory that waits for the client. socketQueueBytes is the output that the socket has not taken. */
        long measureBufferedBytes(long socketQueueBytes);

        /** Returns a count that changes when the client completes a request or takes a response. */
        long getProgressCount();

        /** Sends refusal if the protocol's state allows it. The connection is closed afterwards. */
        void sendRefusal(ApiException refusal);
    }

    private final EventExecutor httpThread;
    private final long softLimitBytes;
    private final long hardLimitBytes;
    private final Set<Meter> chargedMeters = new HashSet<>();
    private long totalBytes;
    private boolean isCheckScheduled;
    private boolean isEvicting;

    /** smallRequestBytes is this thread's share of the small requests' budget. */
    public ClientBuffers(EventExecutor httpThread, long smallRequestBytes) {
        this.httpThread = httpThread;
        softLimitBytes = smallRequestBytes / 2;
        hardLimitBytes = smallRequestBytes * 2;
    }

    private void enforceLimits() {
        if (totalBytes > hardLimitBytes && !isEvicting) {
            // The margin spreads the cost of measuring every connection over several evictions.
            evictConnections(hardLimitBytes - hardLimitBytes / 8, 0);
        }
        if (totalBytes > softLimitBytes && !isCheckScheduled) {
            isCheckScheduled = true;
            httpThread.schedule(this::evictStalledConnections, CHECK_PERIOD_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void evictStalledConnections() {
        isCheckScheduled = false;
        evictConnections(softLimitBytes, STALL_NANOS);
        enforceLimits();
    }

    private void evictConnections(long targetBytes, long minWaitNanos) {
        isEvicting = true;
        try {
            List.copyOf(chargedMeters).forEach(Meter::measure);
            long nowNanos = System.nanoTime();
            List<Meter> candidates = chargedMeters.stream()
                    .filter(meter -> nowNanos - meter.progressNanos >= minWaitNanos)
                    .sorted(Comparator.comparingDouble(
                            meter -> (double) -meter.byteCount * (nowNanos - meter.progressNanos + STALL_NANOS)))
                    .toList();
            for (int index = 0; index < candidates.size() && totalBytes > targetBytes; index++) {
                candidates.get(index).evict();
            }
        } finally {
            isEvicting = false;
        }
    }

    /**
     * Measures one connection after each read and each flush, which are the events that increase its buffers. It must be
     * the first handler of the pipeline.
     */
    public static final class Meter extends ChannelDuplexHandler {
        private ClientBuffers buffers;
        private @Nullable ChannelHandlerContext context;
        private @Nullable Owner owner;
        private @Nullable TlsInput tlsInput;
        private long byteCount;
        private long progressCount;
        private long progressNanos;

        public Meter(ClientBuffers buffers) {
            this.buffers = buffers;
        }

        /** Called on the thread of newBuffers, to which the connection has moved after {@link #release}. */
        public void setBuffers(ClientBuffers newBuffers) {
            buffers = newBuffers;
        }

        public void setOwner(Owner owner) {
            this.owner = owner;
        }

        /** Also measures the input that tlsHandler holds. Call it before the first read. */
        public void addTlsHandler(SslHandler tlsHandler) {
            tlsInput = new TlsInput(tlsHandler.handshakeFuture());
        }

        @Override
        public void handlerAdded(ChannelHandlerContext addedContext) {
            context = addedContext;
            addedContext.channel().closeFuture().addListener(_ -> release());
        }

        @Override
        public void channelRead(ChannelHandlerContext readContext, Object message) {
            if (tlsInput != null) {
                tlsInput.scanInput((ByteBuf) message);
            }
            readContext.fireChannelRead(message);
            measure();
            buffers.enforceLimits();
        }

        @Override
        public void flush(ChannelHandlerContext flushContext) {
            flushContext.flush();
            measure();
            buffers.enforceLimits();
        }

        private void measure() {
            if (owner == null || context == null) {
                return;
            }
            ChannelOutboundBuffer socketQueue = context.channel().unsafe().outboundBuffer();
            long newByteCount =
                    owner.measureBufferedBytes(socketQueue == null ? 0 : socketQueue.totalPendingWriteBytes());
            long newProgressCount = owner.getProgressCount();
            if (tlsInput != null) {
                // A complete record is progress only if it leaves nothing in the owner's buffers.
                newProgressCount += newByteCount == 0 ? tlsInput.getProgressCount() : 0;
                newByteCount += tlsInput.estimateBufferedBytes();
            }
            if (newByteCount > 0 && (byteCount == 0 || newProgressCount != progressCount)) {
                progressCount = newProgressCount;
                progressNanos = System.nanoTime();
            }
            setByteCount(newByteCount);
        }

        private void setByteCount(long newByteCount) {
            if (byteCount == 0 && newByteCount > 0) {
                buffers.chargedMeters.add(this);
            } else if (byteCount > 0 && newByteCount == 0) {
                buffers.chargedMeters.remove(this);
            }
            buffers.totalBytes += newByteCount - byteCount;
            byteCount = newByteCount;
        }

        /** Stops measuring until the next {@link #setOwner}. A second call touches no state of the thread. */
        public void release() {
            owner = null;
            if (byteCount > 0) {
                setByteCount(0);
            }
        }

        private void evict() {
            Owner evictedOwner = owner;
            release();
            if (evictedOwner != null && context != null) {
                evictedOwner.sendRefusal(new ApiException(
                        ApiError.RESOURCE_EXHAUSTED,
                        "this server is at its limit of memory for unfinished requests and unread responses"));
                // From the first handler, the close waits for no TLS or HTTP/2 farewell that the client would not read.
                context.close();
            }
        }
    }
}
