package io.stitchgraph.server;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.server.network.Endpoints;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.CorePinning;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.HttpLoopGroup;
import io.stitchgraph.server.platform.LatencyThreadFactory;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import io.stitchgraph.server.platform.Transport;
import io.stitchgraph.server.warmup.HeapPreallocation;
import io.stitchgraph.server.warmup.WarmUp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server process: the protocol on real threads, sockets and files, behind the HTTP API.
 *
 * <p>There is no shutdown procedure. Every acknowledged write is already durable, so a signal or a fatal error just ends
 * the process, and every start is a crash recovery.
 */
public final class Server {
    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

    private final Path configFile;
    private final ServerConfig config;
    private final int serverId;
    private final InetSocketAddress httpAddress;
    private final InetSocketAddress peerAddress;
    private final Path dataPath;
    private final @Nullable ServerSecurity security;

    /** Validates everything that needs no access to the data directory. */
    Server(Path configFile, int serverId) throws IOException {
        this.configFile = configFile.toAbsolutePath();
        this.serverId = serverId;
        config = ServerConfig.read(configFile);
        if (config.server().id() != serverId) {
            throw new IOException("%s is the configuration of server %d, not of server %d"
                    .formatted(configFile, config.server().id(), serverId));
        }
        httpAddress = resolveBindAddress(config.httpBindAddress());
        peerAddress = resolveBindAddress(config.peerBindAddress());
        dataPath = config.resolveDataDirectory(this.configFile);
        security = config.security() == null ? null : ServerSecurity.load(this.configFile, config.security(), serverId);
    }

    /** Runs the server until the process ends. Returns only by throwing, if the server cannot start. */
    public static void runServer(Path configFile, int serverId) throws IOException, InterruptedException {
        Thread heapPreallocation =
                HeapPreallocation.startThread(Long.getLong("stitchgraph.residentHeapMebibytes", 0) << 20);
        new Server(configFile, serverId).serveRequests(heapPreallocation);
    }

    private void serveRequests(Thread heapPreallocation) throws IOException, InterruptedException {
        try (DataDirectory data = DataDirectory.open(dataPath, config);
                SharedMemoryMarker marker = SharedMemoryMarker.open(config.clusterId(), serverId, configFile)) {
            boolean isFounding = readFoundingFile();
            LOGGER.info("starting server {} of cluster {} from {}", serverId, config.clusterId(), dataPath);
            Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
            var loop = new NettyEventLoop(Server::haltProcess);
            var network =
                    new TcpNetwork(loop, config.clusterId(), serverId, security == null ? null : security.peerTls());
            var platform = new Platform(
                    loop, network, data.getStateDirectory(), marker, new NativeMemory(dataPath), new Random());
            var service = new CompletableFuture<GraphService>();
            loop.execute(() -> startProtocol(platform, network, isFounding, service));
            runWarmUp();
            heapPreallocation.join();
            try {
                startHttp(loop, service.join());
            } catch (IOException exception) {
                haltProcess(exception); // The protocol is writing, so the lock must outlive it.
            }
            LOGGER.info("server {} listens at {}", serverId, config.server().url());
            Thread.currentThread().join();
        }
    }

    /**
     * Delays only the HTTP port: the replicas recover and rejoin their groups meanwhile. A failure just leaves the code
     * cold, and if its cause is the disk, the replicas report it.
     */
    private void runWarmUp() {
        long durationMillis = Long.getLong("stitchgraph.warmUpMillis", 0);
        if (durationMillis <= 0) {
            return;
        }
        LOGGER.info("warming up for {} ms on a temporary cluster inside this process", durationMillis);
        try {
            int requestCount = WarmUp.runRequests(dataPath, Duration.ofMillis(durationMillis));
            LOGGER.info("the warm-up ended after {} requests", requestCount);
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("the warm-up ended early: {}", exception.toString());
        }
    }

    /** Runs as one task, so the founding file is gone before this server exchanges its first frame. */
    private void startProtocol(
            Platform platform, TcpNetwork network, boolean isFounding, CompletableFuture<GraphService> service) {
        ProtocolServer protocol = ProtocolServer.start(platform, config.settings(), serverId, isFounding);
        if (isFounding) {
            FileDirectory directory = FileDirectory.open(configFile.resolveSibling("."));
            directory.deleteEntry(ServerConfig.getFoundingFile(configFile, serverId)
                    .getFileName()
                    .toString());
            directory.sync();
        }
        ChannelFuture binding = network.listen(peerAddress, protocol);
        binding.addListener(_ -> {
            if (binding.isSuccess()) {
                service.complete(protocol.getService());
            } else {
                haltProcess(new IOException("cannot listen on " + config.peerBindAddress() + ": "
                        + binding.cause().getMessage()));
            }
        });
    }

    private void startHttp(NettyEventLoop loop, GraphService service) throws IOException {
        // With fewer than 3 cores, a handoff between threads costs more than the parallelism gains. One polling
        // thread serves as many small requests as the protocol loop, but with 3 cores it sleeps, and that takes two.
        int processorCount = Runtime.getRuntime().availableProcessors();
        int defaultCount = switch (processorCount) {
            case 1, 2 -> 0;
            case 3 -> 2;
            default -> Math.min(processorCount / 4, 4);
        };
        int threadCount = Integer.getInteger("stitchgraph.httpThreads", defaultCount);
        EventLoopGroup group = threadCount == 0
                ? loop.getIoLoop()
                : new HttpLoopGroup(threadCount, new LatencyThreadFactory("http", false));
        CorePinning.start("protocol-", "http-");
        HttpServer.start(
                new HttpServer.Options(
                        httpAddress,
                        group,
                        Transport.getServerChannelClass(),
                        security == null ? null : security.httpContext(),
                        security == null ? null : security.tokenHashes(),
                        config.placeholderIds(),
                        dataPath),
                loop,
                service);
    }

    private boolean readFoundingFile() throws IOException {
        Path file = ServerConfig.getFoundingFile(configFile, serverId);
        if (!Files.exists(file)) {
            return false;
        }
        if (!Files.isWritable(file.resolveSibling("."))) {
            throw new IOException("the first start must delete " + file + ", but its directory is not writable");
        }
        return true;
    }

    private InetSocketAddress resolveBindAddress(String address) throws IOException {
        InetSocketAddress resolved = Endpoints.resolveAddress(address);
        if (config.security() == null && !resolved.getAddress().isLoopbackAddress()) {
            throw new IOException("refusing to listen on " + address
                    + " without TLS and tokens; 'stitchgraph cluster init' writes a secure configuration");
        }
        return resolved;
    }

    /** State in memory may be inconsistent after a failure, and a failed sync cannot be retried safely. */
    private static void haltProcess(Throwable failure) {
        try {
            if (failure instanceof IOException || failure instanceof UncheckedIOException) {
                LOGGER.error("stopping: {}", failure.getMessage());
            } else {
                LOGGER.error("stopping: {}", failure.toString(), failure);
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
