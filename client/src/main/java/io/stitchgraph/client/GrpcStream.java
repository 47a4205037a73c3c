package io.stitchgraph.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.stitchgraph.schema.ProtobufWriter;
import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The one gRPC stream of an HTTP/2 connection: its headers and the framing of its messages. Owned by its loop. */
final class GrpcStream extends Http2FrameAdapter {
    interface Listener {
        /** Precedes the first message, unless the server lacks {@link ClusterBinding#HEADER}. */
        void handleClusterHeader(String clusterId);

        /** Precedes the first message. threadCount is the number of the server's threads for streams. */
        void handleThreadCount(int threadCount);

        /** array is valid only during this call. The messages of one frame share nowNanos. */
        void handleMessage(byte[] array, int offset, int length, long nowNanos) throws IOException;

        /** Answers {@link #sendPing}. */
        void handleRoundTrip(long roundTripNanos);

        /** The server wants no more calls on this connection. */
        void retire();

        /** Runs once. */
        void handleClose(Throwable cause);
    }

    private static final String PATH = "/stitchgraph.v1.Stitchgraph/Exchange";
    private static final String THREAD_COUNT_HEADER = "stitchgraph-thread-count";
    private static final int STREAM_ID = 3;
    private static final int PREFIX_BYTES = ProtobufWriter.FRAME_PREFIX_BYTES;
    private static final int MAX_MESSAGE_BYTES = 16 << 20;
    private static final int WINDOW_BYTES = 16 << 20;

    private final Listener listener;
    private final Http2ConnectionHandler http2;
    private final ChannelHandlerContext context;
    /** The received bytes of a message that is not yet complete. */
    private final ByteBuf input = Unpooled.buffer();

    private final ProtobufWriter output = new ProtobufWriter(1024);
    private boolean isClosed;

    GrpcStream(Channel channel, URI url, @Nullable String authorization, Listener listener) {
        this.listener = listener;
        http2 = new Http2ConnectionHandlerBuilder()
                .server(false)
                .frameListener(this)
                .initialSettings(
                        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES))
                .gracefulShutdownTimeoutMillis(0)
                .build();
        channel.pipeline().addLast(http2, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
                close(cause);
            }
        });
        context = channel.pipeline().context(http2);
        channel.closeFuture().addListener(future -> close(new IOException("closed by the server")));
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme(url.getScheme())
                .authority(url.getRawAuthority())
                .path(PATH)
                .add("content-type", "application/grpc")
                .add("te", "trailers");
        if (authorization != null) {
            headers.add("authorization", authorization);
        }
        http2.encoder().writeHeaders(context, STREAM_ID, headers, 0, false, context.newPromise());
        widenConnectionWindow();
        channel.flush();
    }

    /** Adds a request to the next batch. call has its other fields: two encoded messages in a row encode their union. */
    void appendRequest(long id, int timeoutMillis, ProtobufWriter call) {
        int start = output.startFrame();
        output.writeNumber(io.stitchgraph.schema.Request.ID_FIELD_NUMBER, id)
                .writeNumber(io.stitchgraph.schema.Request.TIMEOUT_MILLIS_FIELD_NUMBER, timeoutMillis)
                .writeRaw(call.getArray(), call.getLength())
                .finishFrame(start);
    }

    int getBatchBytes() {
        return output.getLength();
    }

    /** Runs onWritten once the socket has taken all of the appended requests. */
    void writeBatch(Runnable onWritten) {
        if (output.getLength() == 0) {
            onWritten.run();
            return;
        }
        ByteBuf batch =
                context.alloc().ioBuffer(output.getLength()).writeBytes(output.getArray(), 0, output.getLength());
        output.clear();
        http2.encoder()
                .writeData(context, STREAM_ID, batch, 0, false, context.newPromise())
                .addListener(write -> {
                    if (write.isSuccess()) {
                        onWritten.run();
                    } else {
                        close(write.cause());
                    }
                });
        context.channel().flush();
    }

    void sendPing() {
        http2.encoder().writePing(context, false, System.nanoTime(), context.newPromise());
        context.channel().flush();
    }

    void close(Throwable cause) {
        if (!isClosed) {
            isClosed = true;
            // The handler's own close would wait until a server that does not read has taken its GOAWAY.
            context.close();
            listener.handleClose(cause);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext ignored, int streamId, ByteBuf data, int padding, boolean isLast) {
        int byteCount = data.readableBytes();
        input.writeBytes(data);
        try {
            readMessages();
        } catch (IOException e) {
            close(e);
        }
        input.discardSomeReadBytes();
        if (isLast) {
            close(new IOException("the server ended the stream"));
        }
        return byteCount + padding;
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext ignored,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean isExclusive,
            int padding,
            boolean isLast) {
        if (isLast || headers.status() == null || !"200".contentEquals(headers.status())) {
            close(new IOException("the server ended the stream with status=" + headers.status() + ", grpc-status="
                    + headers.get("grpc-status") + ", grpc-message=" + headers.get("grpc-message")));
            return;
        }
        listener.handleThreadCount(headers.getInt(THREAD_COUNT_HEADER, 1));
        if (headers.contains(ClusterBinding.HEADER)) {
            listener.handleClusterHeader(headers.get(ClusterBinding.HEADER).toString());
        }
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext ignored, long sentNanos) {
        listener.handleRoundTrip(System.nanoTime() - sentNanos);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext ignored, int streamId, long errorCode) {
        close(new IOException("the server reset the stream with errorCode=" + errorCode));
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext ignored, int lastStreamId, long errorCode, ByteBuf debugData) {
        listener.retire();
    }

    /** The settings widen only the stream's window. */
    private void widenConnectionWindow() {
        try {
            http2.decoder()
                    .flowController()
                    .incrementWindowSize(http2.connection().connectionStream(), WINDOW_BYTES);
        } catch (Http2Exception e) {
            close(e);
        }
    }

    private void readMessages() throws IOException {
        long nowNanos = System.nanoTime();
        while (!isClosed && input.readableBytes() >= PREFIX_BYTES) {
            int flags = input.getByte(input.readerIndex());
            long length = input.getUnsignedInt(input.readerIndex() + 1);
            if (flags != 0 || length > MAX_MESSAGE_BYTES) {
                throw new IOException("received a message with flags=" + flags + " and length=" + length);
            }
            if (input.readableBytes() < PREFIX_BYTES + length) {
                return;
            }
            int offset = input.arrayOffset() + input.readerIndex() + PREFIX_BYTES;
            input.skipBytes(PREFIX_BYTES + (int) length);
            listener.handleMessage(input.array(), offset, (int) length, nowNanos);
        }
    }
}
