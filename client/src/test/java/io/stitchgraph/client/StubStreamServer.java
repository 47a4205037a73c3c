package io.stitchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.handler.ssl.SslContext;
import io.stitchgraph.schema.BansWritten;
import io.stitchgraph.schema.Components;
import io.stitchgraph.schema.Connected;
import io.stitchgraph.schema.EdgesWritten;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.Response;
import io.stitchgraph.schema.Routing;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A scripted server on loopback that speaks both protocols on one port. Its answers carry its id as the version. */
final class StubStreamServer implements AutoCloseable {
    final int id;
    /** The streamed requests, other than probes and those of warmUp. */
    final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    final Queue<String> httpTargets = new ConcurrentLinkedQueue<>();
    final List<String> authorizations = new CopyOnWriteArrayList<>();
    final AtomicInteger connectionCount = new AtomicInteger();
    /** Returns null to leave a request unanswered. */
    volatile Function<Request, Response.Builder> handler = this::createAnswer;

    /** The responses of HTTP/1.1 never have that header. */
    volatile boolean hasClusterHeaderInStreams;

    /** Delays everything that the server receives, as a distance would. */
    volatile long delayMillis;

    volatile int threadCount = 1;

    private final SslContext sslContext;
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<Channel> streams = new CopyOnWriteArrayList<>();
    private final int port;
    private volatile Routing routing = Routing.getDefaultInstance();

    /** @param port 0 for any */
    StubStreamServer(int id, int port, SslContext sslContext) {
        this.id = id;
        this.sslContext = sslContext;
        Channel listener = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        connectionCount.incrementAndGet();
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                        }
                        channel.pipeline().addLast(new InputDelayer(), new ProtocolDetector());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly()
                .channel();
        this.port = ((InetSocketAddress) listener.localAddress()).getPort();
    }

    static Response.Builder createError(String code) {
        return Response.newBuilder()
                .setError(io.stitchgraph.schema.Error.newBuilder().setCode(code).setMessage("scripted"));
    }

    URI getUrl() {
        return URI.create((sslContext == null ? "http" : "https") + "://127.0.0.1:" + port);
    }

    int getStreamCount() {
        return streams.size();
    }

    void publishRouting(Routing.Builder newRouting) {
        routing = newRouting.clone().setServerId(id).build();
        streams.forEach(stream -> writeResponse(stream, Response.newBuilder().setRouting(routing)));
    }

    /** While it is false, the streams' flow control windows stay closed. */
    void setReading(boolean isReading) {
        eventLoop
                .submit(() -> streams.forEach(stream -> stream.config().setAutoRead(isReading)))
                .syncUninterruptibly();
    }

    void sendGoAway() {
        streams.forEach(stream -> stream.parent().writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR)));
    }

    /** Answers on the oldest stream. */
    void sendLateAnswer(Request request) {
        writeResponse(streams.get(0), createAnswer(request).setId(request.getId()));
    }

    Response.Builder createAnswer(Request request) {
        NodeState state = NodeState.newBuilder()
                .setComponentId("c1")
                .setSize(3)
                .setBannedCount(2)
                .build();
        Response.Builder response = Response.newBuilder();
        return switch (request.getCallCase()) {
            case WRITE_EDGES ->
                response.setEdgesWritten(EdgesWritten.newBuilder()
                        .setVersion(id)
                        .addAllComponents(
                                Collections.nCopies(request.getWriteEdges().getCheckCount(), state)));
            case WRITE_BANS -> response.setBansWritten(BansWritten.newBuilder().setVersion(id));
            case READ_CONNECTED ->
                response.setConnected(Connected.newBuilder().setConnected(true).setVersion(id));
            default ->
                response.setComponents(Components.newBuilder()
                        .setVersion(id)
                        .addAllComponents(
                                Collections.nCopies(request.getReadComponents().getNodesCount(), state)));
        };
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static void writeResponse(Channel stream, Response.Builder response) {
        byte[] bytes = response.build().toByteArray();
        stream.writeAndFlush(new DefaultHttp2DataFrame(
                Unpooled.buffer().writeByte(0).writeInt(bytes.length).writeBytes(bytes)));
    }

    private static boolean isProbe(Request request) {
        return request.hasReadComponents()
                ? request.getReadComponents().getNodesList().stream()
                        .allMatch(key -> key.toStringUtf8().startsWith("probe:"))
                : request.getReadConnected().getA().toStringUtf8().startsWith("probe:");
    }

    private final class InputDelayer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            if (delayMillis == 0) {
                context.fireChannelRead(input);
            } else {
                context.executor()
                        .schedule(
                                () -> context.fireChannelRead(input).fireChannelReadComplete(),
                                delayMillis,
                                TimeUnit.MILLISECONDS);
            }
        }
    }

    private final class ProtocolDetector extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.readableBytes() < 3) {
                return;
            }
            if (input.toString(input.readerIndex(), 3, UTF_8).equals("PRI")) {
                context.pipeline()
                        .addLast(
                                Http2FrameCodecBuilder.forServer().build(),
                                new Http2MultiplexHandler(new ChannelInitializer<Channel>() {
                                    @Override
                                    protected void initChannel(Channel stream) {
                                        stream.pipeline().addLast(new StreamHandler());
                                    }
                                }));
            } else {
                context.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 24), new HttpHandler());
            }
            context.pipeline().remove(this);
        }
    }

    private final class HttpHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            httpTargets.add(request.uri());
            String body = "{\"version\":" + id + ",\"connected\":true}";
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.copiedBuffer(body, UTF_8));
            HttpUtil.setContentLength(response, body.length());
            context.writeAndFlush(response);
        }
    }

    private final class StreamHandler extends SimpleChannelInboundHandler<Http2StreamFrame> {
        private final ByteBuf input = Unpooled.buffer();

        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame)
                throws InvalidProtocolBufferException {
            if (frame instanceof Http2HeadersFrame head) {
                authorizations.add(String.valueOf(head.headers().get("authorization")));
                streams.add(context.channel());
                var headers = new DefaultHttp2Headers().status("200").addInt("stitchgraph-thread-count", threadCount);
                if (hasClusterHeaderInStreams) {
                    headers.add(ClusterBinding.HEADER, routing.getClusterId());
                }
                context.write(new DefaultHttp2HeadersFrame(headers));
                writeResponse(context.channel(), Response.newBuilder().setRouting(routing));
            } else if (frame instanceof Http2DataFrame data) {
                input.writeBytes(data.content());
                while (input.readableBytes() >= 5
                        && input.readableBytes() >= 5 + input.getInt(input.readerIndex() + 1)) {
                    Request request = Request.parseFrom(
                            input.readSlice(input.skipBytes(1).readInt()).nioBuffer());
                    if (!isProbe(request)) {
                        requests.add(request);
                    }
                    Response.Builder response = handler.apply(request);
                    if (response != null) {
                        writeResponse(context.channel(), response.setId(request.getId()));
                    }
                }
                input.discardSomeReadBytes();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            streams.remove(context.channel());
        }
    }
}
