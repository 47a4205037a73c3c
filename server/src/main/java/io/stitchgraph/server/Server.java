package io.stitchgraph.server;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.stitchgraph.http.HttpServer;
import io.stitchgraph.http.admission.AccessSettings;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.endpoint.ClusterIdentity;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.UnsupportedClusterVersionException;
import io.stitchgraph.server.network.Endpoints;
import io.stitchgraph.server.network.PeerAdmission;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.CorePinning;
import io.stitchgraph.server.platform.DiskReserve;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.HttpLoopGroup;
import io.stitchgraph.server.platform.HttpThreads;
import io.stitchgraph.server.platform.LatencyThreadFactory;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.platform.PrivateFiles;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import io.stitchgraph.server.platform.Transport;
import io.stitchgraph.server.warmup.OutageProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server process: the protocol on real threads, sockets and files, behind the HTTP API.
 *
 * <p>Every acknowledged write is already durable, so the process may end at any time, and every start is a crash
 * recovery. SIGTERM first moves its work to other servers: see {@link ShutdownSequence}.
 */
public final class Server {
    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);

    private final Path configFile;
    private final ServerConfig config;
    private final int serverId;
    private final InetSocketAddress httpAddress;
    private final InetSocketAddress peerAddress;
    private final Path dataPath;
    private final AccessState access = new AccessState();
    private final @Nullable SecurityReloader security;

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
        security = config.security() == null ? null : new SecurityReloader(this.configFile, config, access);
    }

    /**
     * Runs the server until the process ends. Returns only by throwing, if the server cannot start.
     *
     * @param excludedIds the servers that a migration does not wait for
     */
    public static void runServer(Path configFile, int serverId, List<Integer> excludedIds)
            throws IOException, InterruptedException {
        PrivateFiles.restrictNewFiles();
        new Server(configFile, serverId).serveRequests(excludedIds);
    }

    private void serveRequests(List<Integer> excludedIds) throws IOException, InterruptedException {
        try (DataDirectory data = DataDirectory.open(dataPath, config, configFile);
                SharedMemoryMarker marker = SharedMemoryMarker.open(config.clusterId(), serverId, configFile)) {
            DiskReserve reserve = DiskReserve.install(dataPath, config.countServersOnHost());
            boolean isFounding = readFoundingFile();
            // Otherwise the first peer confirms them. A cluster of one machine has no peer to wait for.
            if (isFounding
                    || config.settings().foundingServers().stream()
                                    .map(ServerAddress::machine)
                                    .distinct()
                                    .count()
                            == 1) {
                data.confirmSettings();
            }
            LOGGER.info("starting server {} of cluster {} from {}", serverId, config.clusterId(), dataPath);
            Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
            // The start sequence can wait for readiness, which needs the refill that ends a shortage of inodes.
            Thread refiller = Thread.ofPlatform().daemon().name("reserve").start(reserve::keepFilled);
            var loop = new NettyEventLoop(Server::haltProcess);
            TcpNetwork network = createNetwork(loop, data);
            var platform = new Platform(
                    loop,
                    network,
                    data.getStateDirectory(),
                    marker,
                    new NativeMemory(dataPath, config.countServersOnHost()),
                    new Random(),
                    System::currentTimeMillis,
                    config.clusterId());
            List<ServerAddress> servers = ProtocolServer.readServers(platform, config.settings(), serverId);
            var protocol = new CompletableFuture<ProtocolServer>();
            protocol.thenAccept(server -> server.excludeFromMigration(excludedIds));
            loop.execute(() -> startProtocol(platform, network, isFounding, protocol));
            var sequence = new StartSequence(dataPath, loop, protocol, () -> {
                HttpServer http = startHttp(loop, protocol.join());
                Runtime.getRuntime()
                        .addShutdownHook(new Thread(new ShutdownSequence(loop, protocol.join(), http), "drain"));
                return http;
            });
            if (!isFounding && OutageProbe.detectOutage(servers, serverId)) {
                sequence.openPortAndWarmUp();
            } else {
                sequence.warmUpAndOpenPort();
            }
            refiller.join();
        }
    }

    private TcpNetwork createNetwork(NettyEventLoop loop, DataDirectory data) {
        var admission = new PeerAdmission(
                config.clusterId(),
                serverId,
                FixedSettings.describeSettings(config.settings()),
                new AdmissionHandler(configFile, data, access, Server::haltProcess));
        var network = new TcpNetwork(loop, admission, security == null ? null : security.getPeerTls());
        if (security != null) {
            security.startThread((tls, hasTrustChanged) -> loop.execute(() -> network.setTls(tls, hasTrustChanged)));
        }
        return network;
    }

    /** Runs as one task, so the founding file is gone before this server exchanges its first frame. */
    private void startProtocol(
            Platform platform, TcpNetwork network, boolean isFounding, CompletableFuture<ProtocolServer> result) {
        ProtocolServer protocol = ProtocolServer.start(platform, config.settings(), serverId, isFounding);
        network.setClusterVersions(protocol::getClusterVersions);
        network.setNewerPeerListener(protocol::handleNewerPeer);
        protocol.setWarmingUp(true);
        protocol.setAccessDigest(
                () -> AccessSettings.create(access, config.placeholderIds()).computeDigest());
        protocol.setDistantZones(Set.copyOf(
                List.of(System.getProperty("stitchgraph.distantZones", "").split(","))));
        Long replaceAfterSeconds = Long.getLong("stitchgraph.replaceAfterSeconds");
        if (replaceAfterSeconds != null) {
            protocol.setReplacementDelay(Duration.ofSeconds(replaceAfterSeconds));
        }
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
                result.complete(protocol);
            } else {
                haltProcess(new IOException("cannot listen on " + config.peerBindAddress() + ": "
                        + binding.cause().getMessage()));
            }
        });
    }

    private HttpServer startHttp(NettyEventLoop loop, ProtocolServer protocol) {
        int threadCount = HttpThreads.chooseCount();
        EventLoopGroup group = threadCount == 0
                ? loop.getIoLoop()
                : new HttpLoopGroup(threadCount, new LatencyThreadFactory("http", false), loop);
        CorePinning.start("protocol-", "http-");
        try {
            HttpServer http = HttpServer.start(
                    new HttpServer.Options(
                            httpAddress,
                            group,
                            Transport.getServerChannelClass(),
                            access,
                            config.placeholderIds(),
                            dataPath,
                            new ClusterIdentity(
                                    config.clusterId(), config.settings().shardCount())),
                    loop,
                    protocol.getService(),
                    HttpThreads.startGateways(group, loop, protocol));
            LOGGER.info("server {} listens at {}", serverId, config.server().url());
            return http;
        } catch (IOException exception) {
            haltProcess(exception); // The protocol is writing, so the lock must outlive it.
            throw new UncheckedIOException(exception);
        }
    }

    private boolean readFoundingFile() throws IOException {
        Path file = ServerConfig.getFoundingFile(configFile, serverId);
        if (!Files.exists(file)) {
            return false;
        }
        if (!Files.isWritable(file.resolveSibling("."))) {
            throw new IOException(
                    "the first start must delete " + file
                            + ", but its directory is not writable; start without that file, and run 'stitchgraph cluster bootstrap'");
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
            if (failure instanceof IOException
                    || failure instanceof UncheckedIOException
                    || failure instanceof UnsupportedClusterVersionException) {
                LOGGER.error("stopping: {}", failure.getMessage());
            } else {
                LOGGER.error("stopping: {}", failure.toString(), failure);
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
