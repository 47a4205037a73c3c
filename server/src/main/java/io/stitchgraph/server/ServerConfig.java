package io.stitchgraph.server;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.stitchgraph.http.admission.Token;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.server.network.Endpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One server's configuration file. A relative path in it starts at the file's directory.
 *
 * @param server this server as its peers and clients see it
 * @param security null for no TLS and no tokens, which is allowed only on loopback
 */
public record ServerConfig(
        int formatVersion,
        String clusterId,
        ServerAddress server,
        String httpBindAddress,
        String peerBindAddress,
        String dataDirectory,
        @JsonSetter(nulls = Nulls.SET) @Nullable Security security,
        List<String> placeholderIds,
        ClusterSettings settings) {
    /** Version 1 lacks settings.dedicatedThreshold, which then is 0. */
    public static final int FORMAT_VERSION = 2;

    public static final int MAX_SHARD_COUNT = ServerStatus.ROOT_GROUP_ID;

    /**
     * PEM files, and each role's entries in the form of {@link Token}.
     *
     * @param caFile the certificate authorities that other servers' certificates must come from
     */
    public record Security(
            String caFile,
            String peerCertificateFile,
            String peerKeyFile,
            String httpCertificateFile,
            String httpKeyFile,
            Map<Role, List<String>> tokenHashes) {
        public Security {
            tokenHashes.forEach((role, entries) -> entries.forEach(entry -> {
                var _ = new Token(role, entry);
            }));
        }
    }

    public ServerConfig {
        require(
                formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
                "formatVersion=" + formatVersion + " must be from 1 to " + FORMAT_VERSION);
        require(clusterId.matches("[a-z0-9]{1,64}"), "clusterId must be 1 to 64 lowercase letters and digits");
        require(server.id() >= 0, "server.id=" + server.id() + " must not be negative");
        require(
                settings.shardCount() >= 1 && settings.shardCount() <= MAX_SHARD_COUNT,
                "shardCount=" + settings.shardCount() + " must be from 1 to " + MAX_SHARD_COUNT);
        require(
                settings.dedicatedThreshold() >= 0,
                "dedicatedThreshold=" + settings.dedicatedThreshold() + " must not be negative");
        List<ServerAddress> founders = settings.foundingServers();
        require(
                !founders.isEmpty()
                        && founders.stream().map(ServerAddress::id).distinct().count() == founders.size(),
                "foundingServers must list at least one server, and each id once");
        founders.forEach(founder -> Endpoints.parseAddress(founder.peerAddress()));
        List.of(server.peerAddress(), httpBindAddress, peerBindAddress).forEach(Endpoints::parseAddress);
    }

    public static ServerConfig read(Path file) throws IOException {
        return JsonFiles.readFile(file, ServerConfig.class);
    }

    /** Returns the file whose presence makes the next start of a server bootstrap the cluster. */
    public static Path getFoundingFile(Path configFile, int serverId) {
        return configFile.resolveSibling("server-" + serverId + ".founding");
    }

    public Path resolveDataDirectory(Path configFile) {
        return configFile.resolveSibling(dataDirectory).toAbsolutePath().normalize();
    }

    /** Counts this server and the other founding servers on its machine. */
    public int countServersOnMachine() {
        return 1
                + (int) settings.foundingServers().stream()
                        .filter(other ->
                                other.id() != server.id() && other.machine().equals(server.machine()))
                        .count();
    }

    /** Also counts the servers of a local cluster, which have one address although each names its own machine. */
    public int countServersOnHost() {
        long sameAddressCount = settings.foundingServers().stream()
                .filter(other ->
                        other.id() != server.id() && other.parsePeerHost().equals(server.parsePeerHost()))
                .count();
        return Math.max(countServersOnMachine(), 1 + (int) sameAddressCount);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
