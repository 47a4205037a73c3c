package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.cluster.ClusterDirectory.SharedConfig;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.network.Endpoints;
import io.stitchgraph.server.network.PeerTls;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.security.CertificateAuthority;
import io.stitchgraph.server.security.CertificateAuthority.Credentials;
import io.stitchgraph.server.security.Tokens;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's files for a cluster on several machines: the CA, the tokens and one directory for each server. A
 * server's directory has neither the CA's key nor a token.
 */
final class Deployment {
    private static final String CA_CERTIFICATE_FILE = "ca.pem";
    private static final String CA_KEY_FILE = "ca.key";
    private static final String CERTIFICATE_FILE = "server.pem";
    private static final String KEY_FILE = "server.key";

    /** One line for each name that every certificate has besides its server's. */
    private static final String SERVICE_NAMES_FILE = "service-names";

    private final ClusterDirectory directory;

    Deployment(ClusterDirectory directory) {
        this.directory = directory;
    }

    Path getCaFile() {
        return directory.getPath().resolve(CA_CERTIFICATE_FILE);
    }

    Path getTokenFile(Role role) {
        return directory.getPath().resolve(role.name().toLowerCase(Locale.ROOT) + ".token");
    }

    /** Returns false if the operator issues certificates elsewhere. */
    boolean hasCaKey() {
        return Files.exists(directory.getPath().resolve(CA_KEY_FILE));
    }

    /** Writes all files of a new cluster. Writes nothing if a setting is invalid or the directory has a cluster. */
    void createCluster(
            List<ServerAddress> founders, int shardCount, @Nullable String dataRoot, List<String> serviceNames)
            throws IOException, GeneralSecurityException {
        Map<Role, String> tokens = new EnumMap<>(Role.class);
        Map<Role, List<String>> tokenHashes = new EnumMap<>(Role.class);
        for (Role role : Role.values()) {
            String token = Tokens.createToken();
            tokens.put(role, token);
            tokenHashes.put(role, List.of(Tokens.hashToken(token)));
        }
        var security = new ServerConfig.Security(
                CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE, CERTIFICATE_FILE, KEY_FILE, tokenHashes);
        SharedConfig shared = SharedConfig.createCluster(founders, shardCount, security);
        List<ServerConfig> configs = founders.stream()
                .map(founder -> createConfig(shared, founder, dataRoot))
                .toList();
        requireDistinctPorts(founders);
        try (FileChannel _ = directory.acquireLock()) {
            if (directory.findNextServerId() > 0 || Files.exists(getCaFile()) || hasCaKey()) {
                throw new IOException(directory.getPath() + " already contains a cluster or a CA");
            }
            Credentials authority =
                    CertificateAuthority.create(shared.clusterId()).getCredentials();
            writeSecret(directory.getPath().resolve(CA_KEY_FILE), authority.keyPem());
            writeFile(getCaFile(), authority.certificatePem());
            for (Map.Entry<Role, String> token : tokens.entrySet()) {
                writeSecret(getTokenFile(token.getKey()), token.getValue() + "\n");
            }
            writeServiceNames(serviceNames);
            for (ServerConfig config : configs) {
                writeServer(config);
            }
        }
    }

    /** Writes the directory of one more server, which does not belong to the cluster yet. */
    ServerConfig configureServer(ServerAddress server, @Nullable String dataRoot)
            throws IOException, GeneralSecurityException {
        try (FileChannel _ = directory.acquireLock()) {
            List<ServerConfig> configs = directory.readConfigs();
            configs.forEach(other -> requireDistinctPorts(List.of(server, other.server())));
            ServerConfig config = createConfig(SharedConfig.copyFrom(configs.getFirst()), server, dataRoot);
            writeServer(config);
            return config;
        }
    }

    /** Changes the data directory of a server whose addition is unfinished. Any other server may already have data. */
    void setDataRoot(int serverId, String dataRoot) throws IOException {
        ServerConfig config = ServerConfig.read(directory.getConfigFile(serverId));
        ServerConfig updated = createConfig(SharedConfig.copyFrom(config), config.server(), dataRoot);
        if (directory.readUnfinishedAdditions().stream()
                .anyMatch(added -> added.server().id() == serverId)) {
            directory.writeConfig(updated);
        } else if (!updated.dataDirectory().equals(config.dataDirectory())) {
            throw new IllegalArgumentException(
                    "the addition of server %d has finished, so --data-directory cannot change its dataDirectory=%s"
                            .formatted(serverId, config.dataDirectory()));
        }
    }

    /** Returns the HTTP address and the peer address of server. */
    static List<String> listAddresses(ServerAddress server) {
        return List.of(URI.create(server.url()).getAuthority(), server.peerAddress());
    }

    private static ServerConfig createConfig(SharedConfig shared, ServerAddress server, @Nullable String dataRoot) {
        return shared.configureServer(
                server,
                Host.getBindAddress(URI.create(server.url()).getAuthority()),
                Host.getBindAddress(server.peerAddress()),
                dataRoot == null
                        ? "data"
                        : Path.of(dataRoot, "server-" + server.id()).toString());
    }

    static void requireDistinctPorts(List<ServerAddress> servers) {
        Set<String> addresses = new HashSet<>();
        for (ServerAddress server : servers) {
            for (String address : listAddresses(server)) {
                if (!addresses.add(address)) {
                    throw new IllegalArgumentException("two servers would use " + address + "; each takes two ports");
                }
            }
        }
    }

    private void writeServer(ServerConfig config) throws IOException, GeneralSecurityException {
        ServerAddress server = config.server();
        Path serverDirectory = Files.createDirectories(directory.getServerDirectory(server.id()));
        writeFile(serverDirectory.resolve(CA_CERTIFICATE_FILE), Files.readString(getCaFile()));
        if (hasCaKey()) {
            writeCertificate(config);
        }
        directory.writeConfig(config);
    }

    /**
     * Issues a new key and certificate to each server of the directory, and returns their configurations. serviceNames
     * replaces the stored ones unless it is empty.
     */
    List<ServerConfig> renewCertificates(List<String> serviceNames) throws IOException, GeneralSecurityException {
        List<ServerConfig> configs = directory.readConfigs();
        if (!hasCaKey()) {
            throw new IOException(
                    "%s has no %s; issue the certificates with your own CA, and give server %d the DNS name %s"
                            .formatted(
                                    directory.getPath(),
                                    CA_KEY_FILE,
                                    configs.getFirst().server().id(),
                                    PeerTls.getCertificateName(
                                            configs.getFirst().clusterId(),
                                            configs.getFirst().server().id())));
        }
        try (FileChannel _ = directory.acquireLock()) {
            writeServiceNames(serviceNames);
            for (ServerConfig config : configs) {
                writeCertificate(config);
            }
        }
        return configs;
    }

    private void writeServiceNames(List<String> serviceNames) throws IOException {
        if (!serviceNames.isEmpty()) {
            writeFile(directory.getPath().resolve(SERVICE_NAMES_FILE), String.join("\n", serviceNames) + "\n");
        }
    }

    private List<String> readServiceNames() throws IOException {
        Path file = directory.getPath().resolve(SERVICE_NAMES_FILE);
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .filter(line -> !line.isBlank())
                        .map(Host::parseServiceName)
                        .toList()
                : List.of();
    }

    private void writeCertificate(ServerConfig config) throws IOException, GeneralSecurityException {
        ServerAddress server = config.server();
        var authority = new Credentials(
                Files.readString(getCaFile()),
                Files.readString(directory.getPath().resolve(CA_KEY_FILE)));
        String host =
                Endpoints.parseAddress(URI.create(server.url()).getAuthority()).getHostString();
        Credentials credentials = CertificateAuthority.load(authority)
                .issueCertificate(
                        config.clusterId(),
                        server.id(),
                        Stream.concat(Stream.of(host), readServiceNames().stream())
                                .toArray(String[]::new));
        Path serverDirectory = directory.getServerDirectory(server.id());
        writeFile(serverDirectory.resolve(CERTIFICATE_FILE), credentials.certificatePem());
        writeSecret(serverDirectory.resolve(KEY_FILE), credentials.keyPem());
    }

    private static void writeSecret(Path file, String content) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        writeFile(file, content);
    }

    private static void writeFile(Path file, String content) throws IOException {
        Files.writeString(
                file,
                content,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.DSYNC);
        FileDirectory.open(file.resolveSibling(".")).sync();
    }
}
