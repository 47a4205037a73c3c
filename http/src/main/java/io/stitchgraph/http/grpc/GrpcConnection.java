package io.stitchgraph.http.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.concurrent.ScheduledFuture;
import io.stitchgraph.http.admission.ClientBuffers;
import io.stitchgraph.http.admission.ConnectionLimiter;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.http.transport.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One HTTP/2 connection, which carries only streams of the gRPC method. Any other request is reset with
 * HTTP_1_1_REQUIRED. Owned by the channel's HTTP thread.
 */
final class GrpcConnection extends Http2EventAdapter implements ClientBuffers.Owner {
    static final int STREAM_WINDOW_BYTES = 256 << 10;

    private static final String METHOD_PATH = "/stitchgraph.v1.Stitchgraph/Exchange";
    private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");
    private static final int MAX_STREAM_COUNT = 100;
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** The codec renews a window once half of it is consumed, so paused streams cannot stop the others. */
    private static final int CONNECTION_WINDOW_BYTES = 2 * MAX_STREAM_COUNT * STREAM_WINDOW_BYTES;

    /** The state of a stream, besides its headers. */
    private static final int STREAM_OVERHEAD_BYTES = 1 << 10;

    /** The streams of an ordinary connection stay below this, and the connection limit bounds them. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    private static final long MAX_CHECK_PERIOD_MILLIS = 1000;

    final StreamHub hub;

    private final SocketChannel channel;
    private final boolean isOverLimit;
    private final Http2Codec codec;
    private final ChannelHandlerContext codecContext;
    private final IntObjectMap<GrpcStream> streams = new IntObjectHashMap<>();

    private boolean isFlushScheduled;
    private long idleMillis;
    private long progressCount;

    /** Adds its handlers to the end of the channel's pipeline. */
    GrpcConnection(SocketChannel channel, StreamHub hub, boolean isOverLimit) {
        this.channel = channel;
        this.hub = hub;
        this.isOverLimit = isOverLimit;
        channel.config().setAllowHalfClosure(false);
        codec = Http2Codec.create(
                this,
                new Http2Settings()
                        .initialWindowSize(STREAM_WINDOW_BYTES)
                        .maxConcurrentStreams(MAX_STREAM_COUNT)
                        .maxHeaderListSize(MAX_HEADER_BYTES));
        codec.connection().addListener(this);
        // The setting would apply only once the client has acknowledged it.
        codec.connection().remote().maxActiveStreams(MAX_STREAM_COUNT);
        channel.pipeline().addLast(codec, new FailureHandler());
        codecContext = channel.pipeline().context(codec);
        Http2Connection connection = codec.connection();
        try {
            int windowBytes = connection.local().flowController().windowSize(connection.connectionStream());
            connection
                    .local()
                    .flowController()
                    .incrementWindowSize(connection.connectionStream(), CONNECTION_WINDOW_BYTES - windowBytes);
        } catch (Http2Exception e) {
            codec.onError(codecContext, true, e);
        }
        long periodMillis =
                Math.min(MAX_CHECK_PERIOD_MILLIS, hub.context.limits().stallTimeoutMillis() / 4);
        ScheduledFuture<?> timer = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> checkProgress(periodMillis), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean isExclusive,
            int padding,
            boolean isEnd)
            throws Http2Exception {
        markActivity();
        GrpcStream stream = streams.get(streamId);
        if (stream == null) {
            if (!AsciiString.regionMatches(
                    headers.get(HttpHeaderNames.CONTENT_TYPE, ""), true, 0, CONTENT_TYPE, 0, CONTENT_TYPE.length())) {
                resetStream(streamId, Http2Error.HTTP_1_1_REQUIRED);
                return;
            }
            RequestHead head = RequestHead.fromRequest(HttpConversionUtil.toHttpRequest(streamId, headers, false));
            boolean isLoopback = channel.localAddress().getAddress().isLoopbackAddress();
            stream = new GrpcStream(
                    this,
                    streamId,
                    hub.context.accessControl().new Session(head, isLoopback),
                    STREAM_OVERHEAD_BYTES + countBytes(headers));
            streams.put(streamId, stream);
            try {
                admitStream(head);
                stream.start();
            } catch (ApiException refusal) {
                stream.refuse(refusal);
            }
        }
        if (isEnd) {
            stream.receiveData(Unpooled.EMPTY_BUFFER, true);
        }
    }

    private static int countBytes(Http2Headers headers) {
        int byteCount = 0;
        for (Map.Entry<CharSequence, CharSequence> header : headers) {
            byteCount += header.getValue().length();
        }
        return byteCount;
    }

    private void markActivity() {
        idleMillis = 0;
        codec.markFrameDelivered();
    }

    @Override
    public long measureBufferedBytes(long socketQueueBytes) {
        long stateBytes = codec.getBufferedBytes();
        long waitingBytes = socketQueueBytes;
        for (GrpcStream stream : streams.values()) {
            stateBytes += stream.stateBytes;
            waitingBytes += stream.getWaitingBytes();
        }
        return Math.max(0, stateBytes - UNCOUNTED_BYTES) + waitingBytes;
    }

    /** A connection has made no more progress than its slowest stream. */
    @Override
    public long getProgressCount() {
        long slowestCount = progressCount;
        for (GrpcStream stream : streams.values()) {
            slowestCount =
                    stream.getWaitingBytes() > 0 ? Math.min(slowestCount, stream.getProgressCount()) : slowestCount;
        }
        return slowestCount;
    }

    /** Returns the new count. */
    long markProgress() {
        return ++progressCount;
    }

    /** A refusal would queue behind the output that the client does not read. */
    @Override
    public void sendRefusal(ApiException refusal) {}

    private void admitStream(RequestHead head) {
        head.checkCluster(hub.context.clusterId());
        if (isOverLimit) {
            throw ConnectionLimiter.createRefusal(hub.context.limits().getHttp2ConnectionCount());
        }
        hub.checkDraining();
        if (!head.method().equals("POST") || !head.target().equals(METHOD_PATH)) {
            throw ApiException.createNotFound(head.target());
        }
    }

    /** The stream returns the window of data later, when it can accept more. */
    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEnd) {
        markActivity();
        GrpcStream stream = streams.get(streamId);
        if (stream == null) {
            return data.readableBytes() + padding;
        }
        stream.receiveData(data, isEnd);
        return padding;
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) {
        markActivity();
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) {
        codec.markFrameDelivered();
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
        codec.markFrameDelivered();
    }

    @Override
    public void onStreamClosed(Http2Stream closedStream) {
        GrpcStream stream = streams.remove(closedStream.id());
        if (stream != null) {
            stream.handleClose();
        }
    }

    void sendRouting() {
        List.copyOf(streams.values()).forEach(GrpcStream::sendRouting);
    }

    /** Sends GOAWAY, and ends each stream with refusal once its running calls have their responses. */
    void drainStreams(ApiException refusal) {
        int lastStreamId = codec.connection().remote().lastStreamCreated();
        codec.goAway(
                codecContext, lastStreamId, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, channel.newPromise());
        List.copyOf(streams.values()).forEach(stream -> stream.refuse(refusal));
        scheduleFlush();
        Connection.closeWhenIdle(channel, streams::isEmpty, this::close);
    }

    boolean isActive() {
        return channel.isActive();
    }

    ByteBuf allocateBuffer(int expectedBytes) {
        return channel.alloc().ioBuffer(expectedBytes);
    }

    /** Makes everything that the tasks of this loop iteration write leave together. */
    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            channel.eventLoop().execute(this::flushStreams);
        }
    }

    private void flushStreams() {
        isFlushScheduled = false;
        // A failed write closes streams, which changes the map.
        for (GrpcStream stream : streams.values().toArray(new GrpcStream[0])) {
            stream.writeOutput();
        }
        channel.flush();
    }

    Http2Headers createResponseHeaders() {
        return new DefaultHttp2Headers()
                .status(HttpResponseStatus.OK.codeAsText())
                .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(RequestHead.CLUSTER_ID, hub.context.clusterId())
                .addInt("stitchgraph-thread-count", hub.threadCount)
                .add("grpc-accept-encoding", "identity");
    }

    ChannelFuture writeHeaders(int streamId, Http2Headers headers, boolean isEnd) {
        return codec.encoder().writeHeaders(codecContext, streamId, headers, 0, isEnd, channel.newPromise());
    }

    ChannelFuture writeData(int streamId, ByteBuf data) {
        return codec.encoder().writeData(codecContext, streamId, data, 0, false, channel.newPromise());
    }

    /** Does nothing if the stream is closed. */
    void resetStream(int streamId, Http2Error error) {
        if (codec.connection().stream(streamId) != null) {
            codec.resetStream(codecContext, streamId, error.code(), channel.newPromise());
            scheduleFlush();
        }
    }

    /** Lets the client send byteCount more bytes on the stream. */
    void returnWindow(int streamId, int byteCount) {
        try {
            if (codec.decoder().flowController().consumeBytes(codec.connection().stream(streamId), byteCount)) {
                scheduleFlush();
            }
        } catch (Http2Exception e) {
            codec.onError(codecContext, false, e);
        }
    }

    void close() {
        // A close from the codec's own context skips its GOAWAY, which a client that does not read would block.
        codecContext.close();
    }

    private void checkProgress(long periodMillis) {
        boolean hasCalls = false;
        for (GrpcStream stream : List.copyOf(streams.values())) {
            stream.checkProgress(periodMillis);
            hasCalls |= stream.hasCalls();
        }
        idleMillis = hasCalls ? 0 : idleMillis + periodMillis;
        if (isOverLimit || idleMillis >= hub.context.limits().idleTimeoutMillis()) {
            close();
        }
    }

    private final class FailureHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslCloseCompletionEvent) {
                close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Connection.logFailure(cause);
            close();
        }
    }
}
