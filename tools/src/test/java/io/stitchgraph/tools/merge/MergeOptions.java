package io.stitchgraph.tools.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.server.network.PeerTls;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.security.CertificateAuthority;
import io.stitchgraph.server.security.CertificateAuthority.Credentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of {@link MergeBenchmark}, and the cluster that each of its processes derives from them. */
final class MergeOptions {
    static final int SERVER_COUNT = 200;
    static final int RELAY_GROUP_SIZE = 15;
    static final int RELAY_COUNT = Math.ceilDiv(SERVER_COUNT, RELAY_GROUP_SIZE);

    private static final String HOST = "127.0.0.1";
    private static final String CLUSTER_ID = "merge-benchmark";

    @Option(names = "--directory", required = true, description = "A new directory, which the run deletes")
    Path directory = Path.of("");

    @Option(names = "--base-port", description = "The first of 200 loopback ports")
    int basePort = 24_000;

    @Option(names = "--rate", description = "Pairs/s in an open loop, or 0 for a closed loop")
    int pairsPerSecond;

    @Option(names = "--shape", description = "new, attach, heavy or mixed")
    Shape shape = Shape.NEW;

    @Option(names = "--random-key-bytes", description = "The longest random key, or 0 for text keys of 24 bytes")
    int maxRandomKeyBytes;

    @Option(names = "--report-pairs", description = "The pairs in each report")
    int reportPairCount = 64;

    @Option(names = "--pairs-in-flight", description = "The limit on pairs without an outcome")
    int maxPairsInFlight = 150_000;

    @Option(names = "--link-megabytes", description = "MB/s that each replica can send, or 0 for no limit")
    int linkMegabytes;

    @Option(names = "--delay-micros", description = "The delay of each frame that a replica sends")
    int delayMicros;

    @Option(names = "--slow-follower-megabytes", description = "MB/s that one follower can receive, or 0 for no limit")
    int slowFollowerMegabytes;

    @Option(names = "--warm-up-seconds")
    int warmUpSeconds = 8;

    @Option(names = "--seconds")
    int seconds = 10;

    static MergeOptions parseArguments(String[] arguments) {
        var options = new MergeOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        return options;
    }

    /**
     * Each server has a host of its own, because a cluster whose servers share one paces its versions. Connections do
     * not use these addresses.
     */
    ClusterSettings createSettings() {
        return ClusterSettings.createDefault(
                1,
                SERVER_COUNT,
                IntStream.range(0, SERVER_COUNT)
                        .mapToObj(id -> new ServerAddress(
                                id, "127.0.0." + (id + 1) + ":" + (basePort + id), "", "machine-" + id, ""))
                        .toList());
    }

    Placement createPlacement() {
        return PlacementPlanner.createFoundingPlacement(createSettings());
    }

    InetSocketAddress getBindAddress(int serverId) {
        return new InetSocketAddress(InetAddress.ofLiteral(HOST), basePort + serverId);
    }

    void createAuthority() throws IOException, GeneralSecurityException {
        Credentials authority = CertificateAuthority.create(CLUSTER_ID).getCredentials();
        Files.writeString(directory.resolve("ca.pem"), authority.certificatePem());
        Files.writeString(directory.resolve("ca.key"), authority.keyPem());
    }

    /** Returns a network with mutual TLS that can connect to the root replicas. */
    TcpNetwork createNetwork(NettyEventLoop loop, int serverId) throws IOException, GeneralSecurityException {
        var authority = new Credentials(
                Files.readString(directory.resolve("ca.pem")), Files.readString(directory.resolve("ca.key")));
        Credentials own = CertificateAuthority.load(authority).issueCertificate(CLUSTER_ID, serverId, HOST);
        var tls = new PeerTls(
                SslContextBuilder.forClient()
                        .keyManager(openText(own.certificatePem()), openText(own.keyPem()))
                        .trustManager(openText(authority.certificatePem()))
                        .endpointIdentificationAlgorithm(null)
                        .build(),
                SslContextBuilder.forServer(openText(own.certificatePem()), openText(own.keyPem()))
                        .trustManager(openText(authority.certificatePem()))
                        .clientAuth(ClientAuth.REQUIRE)
                        .build());
        var network = new TcpNetwork(loop, CLUSTER_ID, serverId, tls);
        network.setAddresses(createPlacement().root().target().stream()
                .collect(Collectors.toMap(id -> id, id -> HOST + ":" + (basePort + id))));
        return network;
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}
