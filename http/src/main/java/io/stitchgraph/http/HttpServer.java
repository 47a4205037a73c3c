package io.stitchgraph.http;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.stitchgraph.http.admission.AcceptLimiter;
import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.AccessSettings;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.admission.Admission;
import io.stitchgraph.http.admission.CheckQueue;
import io.stitchgraph.http.admission.ClientBuffers;
import io.stitchgraph.http.admission.ConnectionLimiter;
import io.stitchgraph.http.admission.RefusalPacer;
import io.stitchgraph.http.call.CompletionQueue;
import io.stitchgraph.http.call.GraphCalls;
import io.stitchgraph.http.call.ServiceLink;
import io.stitchgraph.http.call.TaskBatcher;
import io.stitchgraph.http.call.ThreadContext;
import io.stitchgraph.http.endpoint.ClusterIdentity;
import io.stitchgraph.http.endpoint.GraphEndpoints;
import io.stitchgraph.http.endpoint.ImportEndpoints;
import io.stitchgraph.http.endpoint.OperationEndpoints;
import io.stitchgraph.http.endpoint.OperatorEndpoints;
import io.stitchgraph.http.endpoint.RestoreEndpoints;
import io.stitchgraph.http.endpoint.Router;
import io.stitchgraph.http.endpoint.StaticEndpoints;
import io.stitchgraph.http.grpc.ProtocolDetector;
import io.stitchgraph.http.grpc.RoutingMessage;
import io.stitchgraph.http.grpc.StreamBalancer;
import io.stitchgraph.http.grpc.StreamHub;
import io.stitchgraph.http.metrics.MetricsScrape;
import io.stitchgraph.http.metrics.RequestStatistics;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.transport.CloseNotifyHandler;
import io.stitchgraph.http.transport.Connection;
import io.stitchgraph.http.transport.PausableRequestDecoder;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.GraphService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the HTTP API, the gRPC stream, the metrics and the console of one server.
 *
 * <p>A request passes through {@link Connection} (framing and timeouts), {@link AccessControl}, {@code Exchange}
 * (admission and thread handoff) and an endpoint class. A call of a stream passes through {@code GrpcConnection},
 * {@code GrpcStream} and {@code StreamCall}. Both reach the graph through {@link GraphCalls}. Parsing and serialization run on the connection's HTTP thread,
 * or on a worker if the payload is large. A {@link GraphService} is called only on its own loop.
 */
public final class HttpServer implements AutoCloseable {
    public static final List<String> DEFAULT_PLACEHOLDER_IDS = KeyValidator.DEFAULT_PLACEHOLDER_IDS;

    /**
     * The ALPN setting of the listener's TLS context. The server's order decides, so HTTP/2, which serves only gRPC, is
     * chosen only for a client that does not offer HTTP/1.1.
     */
    public static final ApplicationProtocolConfig APPLICATION_PROTOCOLS = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_1_1,
            ApplicationProtocolNames.HTTP_2);

    private static final int MAX_ACCEPTS_PER_ITERATION = 64;
    private static final int MAX_CALL_BATCH_SIZE = 16;

    /**
     * The settings of the listener.
     *
     * @param eventLoopGroup the HTTP threads, owned by the caller; it may be the protocol loop's own thread
     * @param access the certificate and the tokens, which the caller may replace at any time
     * @param placeholderIds the cluster setting that {@link Placeholders} interprets
     * @param dataDirectory the directory whose file system the disk metrics describe
     */
    public record Options(
            InetSocketAddress bindAddress,
            EventLoopGroup eventLoopGroup,
            Class<? extends ServerChannel> channelClass,
            AccessState access,
            Collection<String> placeholderIds,
            Path dataDirectory,
            ClusterIdentity cluster) {}

    /**
     * A gateway for checks, whose loop runs on an HTTP thread.
     *
     * @param directExecutor runs a task at once as one of loop, so that a call starts while its request is in the cache
     */
    public record CheckGateway(EventLoop loop, Executor directExecutor, GraphService service) {}

    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final ExecutorService workers = createWorkers();
    private final RequestStatistics statistics = new RequestStatistics();
    private final Map<EventExecutor, StreamHub> streamHubs = new HashMap<>();
    private final Map<EventExecutor, ClientBuffers> clientBuffers = new HashMap<>();
    private final StreamBalancer streamBalancer;
    private final Admission admission;
    private final Router router;
    private final ConnectionLimiter connectionLimiter;
    private final ConnectionLimiter http2Limiter;
    private final Channel listener;

    private HttpServer(
            Options options,
            Limits limits,
            EventLoop protocolLoop,
            GraphService service,
            Map<EventExecutor, CheckGateway> checkGateways)
            throws IOException {
        var accessControl =
                new AccessControl(options.access(), options.bindAddress().getHostString());
        connectionLimiter = new ConnectionLimiter(limits.connectionCount());
        http2Limiter = new ConnectionLimiter(limits.getHttp2ConnectionCount());
        admission = new Admission(limits);
        var validator = new KeyValidator(options.placeholderIds());
        var calls = new GraphCalls(service, validator);
        router = new Router(
                new GraphEndpoints(service, calls, options.cluster()),
                new RestoreEndpoints(service),
                new ImportEndpoints(service.getImports(), options.cluster()),
                new OperationEndpoints(service.getOperations(), validator),
                new OperatorEndpoints(
                        service,
                        options.access(),
                        () -> AccessSettings.create(options.access(), options.placeholderIds()),
                        status -> new MetricsScrape(statistics, options.dataDirectory(), options.access())
                                .formatMetrics(status, connections.size(), admission.getReservedBytes())),
                new StaticEndpoints());
        Map<EventExecutor, ThreadContext> contexts = new HashMap<>();
        for (EventExecutor httpLoop : options.eventLoopGroup()) {
            CheckQueue writeChecks = createCheckQueue(httpLoop, null);
            var completions = new CompletionQueue(httpLoop);
            var toProtocolLoop = new TaskBatcher(
                    httpLoop, MAX_CALL_BATCH_SIZE, batch -> protocolLoop.execute(() -> batch.forEach(Runnable::run)));
            var mainLink = new ServiceLink(service, protocolLoop, toProtocolLoop, completions::submitBatch);
            CheckGateway own = checkGateways.get(httpLoop);
            ServiceLink checkLink = own == null
                    ? mainLink
                    : new ServiceLink(own.service(), own.loop(), own.directExecutor(), completions::submitBatch);
            contexts.put(
                    httpLoop,
                    new ThreadContext(
                            options.cluster().clusterId(),
                            limits,
                            accessControl,
                            admission,
                            statistics,
                            workers,
                            httpLoop,
                            new RefusalPacer(System.nanoTime()),
                            writeChecks,
                            createCheckQueue(httpLoop, writeChecks),
                            mainLink,
                            checkLink,
                            // The checks of several HTTP threads would saturate the protocol loop.
                            /* isOffloading= */ checkGateways.size() == 1));
        }
        for (EventExecutor httpLoop : contexts.keySet()) {
            clientBuffers.put(httpLoop, new ClientBuffers(httpLoop, limits.smallRequestBytes() / contexts.size()));
        }
        // A stream's responses share one write, so its completions are not split into slices.
        contexts.forEach((httpLoop, context) -> streamHubs.put(
                httpLoop,
                new StreamHub(
                        context.withCompletionHandler(batch -> httpLoop.execute(() -> batch.forEach(Runnable::run))),
                        calls,
                        contexts.size())));
        streamBalancer = new StreamBalancer(streamHubs.values());
        protocolLoop.execute(() -> service.watchRouting(routing -> {
            var message = new RoutingMessage(options.cluster().clusterId(), routing);
            streamHubs.values().forEach(hub -> hub.publishRouting(message));
        }));
        ChannelFuture binding = new ServerBootstrap()
                .group(options.eventLoopGroup())
                .channel(options.channelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                // By default epoll accepts one connection in each iteration, which takes milliseconds under load.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
                // By default a connection may read 1 MiB in each iteration, and checks would wait behind large bodies.
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1))
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .handler(new ChannelInitializer<ServerChannel>() {
                    @Override
                    protected void initChannel(ServerChannel channel) {
                        channel.pipeline().addLast(new AcceptLimiter(connectionLimiter.getMaxOpenCount()));
                    }
                })
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(
                                channel,
                                options.access().getSslContext(),
                                requireNonNull(contexts.get(channel.eventLoop())));
                    }
                })
                .bind(options.bindAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + options.bindAddress() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        listener = binding.channel();
    }

    /** Blocks until the port is bound, so it must not be called on a thread of options.eventLoopGroup. The checks of a thread without an entry in checkGateways go to service. */
    public static HttpServer start(
            Options options,
            EventLoop protocolLoop,
            GraphService service,
            Map<EventExecutor, CheckGateway> checkGateways)
            throws IOException {
        return new HttpServer(
                options, Limits.createForHeap(Runtime.getRuntime().maxMemory()), protocolLoop, service, checkGateways);
    }

    public static HttpServer start(Options options, Limits limits, EventLoop protocolLoop, GraphService service)
            throws IOException {
        return new HttpServer(options, limits, protocolLoop, service, Map.of());
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Returns the number of requests that have ended, with any status. Thread-safe. */
    public long countRequests() {
        return statistics.countRequests();
    }

    long getReservedBytes() {
        return admission.getReservedBytes();
    }

    /**
     * Sends GOAWAY on every gRPC connection. Running calls finish, new calls and streams are refused as UNAVAILABLE, and
     * each stream ends after its last response. It does not wait. Thread-safe.
     */
    public void drainStreams() {
        streamHubs.values().forEach(StreamHub::drainStreams);
    }

    /**
     * Closes the port, and each connection after its running requests. Returns false if some are still open after
     * timeout. It must not be called on an HTTP thread.
     */
    public boolean drainRequests(Duration timeout) throws InterruptedException {
        listener.close().await(timeout.toMillis());
        drainStreams();
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Connection.DRAIN_EVENT));
        return connections.newCloseFuture().await(timeout.toMillis());
    }

    /** Closes the port and every connection. It must not be called on an HTTP thread. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
        workers.shutdown();
    }

    private void acceptConnection(SocketChannel channel, @Nullable SslContext sslContext, ThreadContext context) {
        connections.add(channel);
        var meter = new ClientBuffers.Meter(requireNonNull(clientBuffers.get(channel.eventLoop())));
        channel.pipeline().addLast(meter);
        if (sslContext != null) {
            SslHandler tlsHandler = sslContext.newHandler(channel.alloc());
            channel.pipeline().addLast(new CloseNotifyHandler(tlsHandler.engine()), tlsHandler);
            meter.addTlsHandler(tlsHandler);
        }
        boolean isOverLimit = !connectionLimiter.admitConnection(channel);
        var connection = new Connection(channel, context, router, isOverLimit);
        meter.setOwner(connection);
        String decoderName =
                channel.pipeline().context(PausableRequestDecoder.class).name();
        var detector = new ProtocolDetector(onInstalled -> streamBalancer.assignConnection(
                channel,
                () -> {
                    connection.removeHandlers();
                    meter.release();
                },
                hub -> {
                    meter.setBuffers(requireNonNull(clientBuffers.get(channel.eventLoop())));
                    meter.setOwner(
                            hub.acceptConnection(channel, !http2Limiter.admitConnection(channel) || isOverLimit));
                    onInstalled.run();
                }));
        channel.pipeline().addBefore(decoderName, null, detector);
    }

    private static CheckQueue createCheckQueue(EventExecutor httpLoop, @Nullable CheckQueue slowerQueue) {
        return new CheckQueue(
                System::nanoTime,
                (task, delayNanos) -> httpLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS),
                slowerQueue);
    }

    /** The queue needs no bound of its own: each task belongs to an admitted request. Idle threads exit. */
    private static ExecutorService createWorkers() {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
        var pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("http-worker", true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
