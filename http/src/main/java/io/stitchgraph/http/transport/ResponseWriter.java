package io.stitchgraph.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandler;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.RequestHead;
import java.util.concurrent.TimeUnit;

/**
 * Writes the responses of one connection, one at a time. A small response is one write. A large body is written in
 * slices, each after the socket accepted the previous one and in a later loop iteration, so that copying and encrypting
 * it does not delay other connections. Methods take ownership of their buffers. Owned by the HTTP thread.
 */
public final class ResponseWriter {
    private static final DefaultHttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    /** The space for the head of a response, in front of its JSON body. */
    static final int HEADROOM_BYTES = 256 + RequestHead.MAX_REQUEST_ID_LENGTH;

    private static final byte[] OK_HEAD_PREFIX =
            "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncache-control: no-store\r\ndate: ".getBytes(US_ASCII);
    private static final byte[] REQUEST_ID_PREFIX = "\r\nx-request-id: ".getBytes(US_ASCII);
    private static final byte[] CLUSTER_ID_PREFIX = ("\r\n" + RequestHead.CLUSTER_ID + ": ").getBytes(US_ASCII);
    private static final byte[] CONTENT_LENGTH_PREFIX = "\r\ncontent-length: ".getBytes(US_ASCII);
    private static final int HEAD_SUFFIX = 0x0d0a0d0a;

    private final Channel channel;
    private final String clusterId;

    /** A write to it skips the encoder. */
    private final ChannelHandlerContext encoderContext;

    private final Runnable endListener;

    private HttpVersion requestVersion = HttpVersion.HTTP_1_1;
    private String requestId = "";
    private boolean isHeadRequest;
    private boolean isKeepAlive = true;
    private boolean isWriting;
    private long writeCount;
    private long streamTimeoutMillis;

    /** endListener runs once for each response, when it has been written or has failed. */
    ResponseWriter(Channel channel, String clusterId, Runnable endListener) {
        this.channel = channel;
        this.clusterId = clusterId;
        this.endListener = endListener;
        encoderContext = channel.pipeline().context(HttpResponseEncoder.class);
    }

    /** The headers forbid caching, because a proxy would pass an old answer or error off as a fresh one. */
    public static HttpHeaders createHeaders(CharSequence contentType) {
        return HEADERS.newHeaders()
                .add(HttpHeaderNames.CONTENT_TYPE, contentType)
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    }

    void prepareResponse(RequestHead head) {
        requestVersion = head.version();
        requestId = head.requestId();
        isHeadRequest = head.method().equals("HEAD");
        isKeepAlive = head.isKeepAlive();
        streamTimeoutMillis = 0;
    }

    /** Reads a field of each object that a write uses. The result has no meaning. */
    long prefetchChannel() {
        ChannelOutboundBuffer socketQueue = channel.unsafe().outboundBuffer();
        return requestId.length()
                + (socketQueue == null ? 0 : socketQueue.totalPendingWriteBytes())
                + channel.config().getWriteSpinCount()
                + (channel.isActive() ? 1 : 0)
                + (channel.pipeline().first() instanceof ChannelOutboundHandler ? 1 : 0)
                + (encoderContext.isRemoved() ? 1 : 0);
    }

    String getRequestId() {
        return requestId;
    }

    void disableKeepAlive() {
        isKeepAlive = false;
    }

    /** Returns true once the end of the input has been seen, which is all that a closed connection shows of itself. */
    boolean isPeerClosed() {
        return !channel.isActive() || (channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
    }

    boolean isKeepAlive() {
        return isKeepAlive;
    }

    boolean isWriting() {
        return isWriting;
    }

    long getWriteCount() {
        return writeCount;
    }

    long getStreamTimeoutMillis() {
        return streamTimeoutMillis;
    }

    ByteBufAllocator getAllocator() {
        return channel.alloc();
    }

    void sendContinue() {
        channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }

    /** Sends a 200. json is a result of {@link JsonWriter#serialize}. In the usual case the head is put in front of it. */
    void sendJson(ByteBuf json) {
        if (isHeadRequest
                || !isKeepAlive
                || !requestVersion.isKeepAliveDefault()
                || json.readableBytes() > Limits.PROGRESS_BYTES) {
            sendResponse(HttpResponseStatus.OK, createHeaders(HttpHeaderValues.APPLICATION_JSON), json);
            return;
        }
        int index = json.readerIndex() - Integer.BYTES;
        json.setInt(index, HEAD_SUFFIX);
        for (int length = json.readableBytes(); length > 0; length /= 10) {
            json.setByte(--index, '0' + length % 10);
        }
        index = prependBytes(json, index, CONTENT_LENGTH_PREFIX);
        index = prependText(json, index, clusterId);
        index = prependBytes(json, index, CLUSTER_ID_PREFIX);
        index = prependText(json, index, requestId);
        index = prependBytes(json, index, REQUEST_ID_PREFIX);
        index = prependText(json, index, DateHeader.getValue());
        json.readerIndex(prependBytes(json, index, OK_HEAD_PREFIX));
        writeMessage(encoderContext, json, endListener, endListener);
    }

    /** Writes bytes so that they end at endIndex, and returns their start index. */
    private static int prependBytes(ByteBuf buffer, int endIndex, byte[] bytes) {
        buffer.setBytes(endIndex - bytes.length, bytes);
        return endIndex - bytes.length;
    }

    private static int prependText(ByteBuf buffer, int endIndex, CharSequence text) {
        buffer.setCharSequence(endIndex - text.length(), text, US_ASCII);
        return endIndex - text.length();
    }

    void sendResponse(HttpResponseStatus status, HttpHeaders headers, ByteBuf body) {
        headers.addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        addCommonHeaders(headers);
        if (isHeadRequest) {
            body.skipBytes(body.readableBytes());
        }
        if (body.readableBytes() <= Limits.PROGRESS_BYTES) {
            writeMessage(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body, headers, EmptyHttpHeaders.INSTANCE),
                    endListener,
                    endListener);
        } else {
            channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers));
            writeBody(body, this::endStream);
        }
    }

    /** Starts a 200 of unknown length. Its client may stall for timeoutMillis, if that exceeds the stall timeout. */
    public void startStream(HttpHeaders headers, long timeoutMillis) {
        streamTimeoutMillis = timeoutMillis;
        if (requestVersion.equals(HttpVersion.HTTP_1_0)) {
            isKeepAlive = false;
        } else {
            headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        addCommonHeaders(headers);
        channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers));
    }

    /** Writes a part of a body and then runs continuation. If the write fails, the response ends instead. */
    void writeBody(ByteBuf body, Runnable continuation) {
        ByteBuf slice = body.readRetainedSlice(Math.min(body.readableBytes(), Limits.PROGRESS_BYTES));
        Runnable next = () -> {
            if (body.isReadable()) {
                writeBody(body, continuation);
            } else {
                body.release();
                continuation.run();
            }
        };
        // A scheduled task runs after the loop has polled its sockets; a task passed to execute could run before.
        writeMessage(
                new DefaultHttpContent(slice),
                () -> channel.eventLoop().schedule(next, 0, TimeUnit.NANOSECONDS),
                () -> {
                    body.release();
                    endListener.run();
                });
    }

    public void endStream() {
        writeMessage(LastHttpContent.EMPTY_LAST_CONTENT, endListener, endListener);
    }

    /** Closes the connection without the last chunk, so that HTTP clients report the response as truncated. */
    void abortStream() {
        isKeepAlive = false;
        channel.close();
        endListener.run();
    }

    private void addCommonHeaders(HttpHeaders headers) {
        headers.add(HttpHeaderNames.DATE, DateHeader.getValue())
                .add(RequestHead.X_REQUEST_ID, requestId)
                .add(RequestHead.CLUSTER_ID, clusterId);
        if (!isKeepAlive) {
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!requestVersion.isKeepAliveDefault()) {
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
    }

    private void writeMessage(HttpObject message, Runnable onSuccess, Runnable onFailure) {
        writeMessage(channel, message, onSuccess, onFailure);
    }

    private void writeMessage(ChannelOutboundInvoker target, Object message, Runnable onSuccess, Runnable onFailure) {
        isWriting = true;
        writeCount++;
        target.writeAndFlush(message).addListener(write -> {
            isWriting = false;
            if (write.isSuccess()) {
                onSuccess.run();
            } else {
                isKeepAlive = false;
                channel.close();
                onFailure.run();
            }
        });
    }
}
