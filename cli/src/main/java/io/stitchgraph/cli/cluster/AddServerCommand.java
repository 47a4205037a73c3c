package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.AccessSettings;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code cluster add-server} command. It takes the servers' URLs and the admin token from the directory. */
@Command(
        name = "add-server",
        description = {
            "Add a server to a running cluster. Replicas move to it in the background.",
            "For a directory from 'cluster init', write the server's configuration and certificate."
                    + " For a local cluster, start the server.",
            "If it is interrupted, run it again: that finishes the same addition."
        })
final class AddServerCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path path;

    @Parameters(
            arity = "0..1",
            paramLabel = Host.SYNTAX,
            description = "The server's machine. Not for a local cluster.")
    @Nullable
    String host;

    @Option(names = "--data-directory", paramLabel = "PATH", description = InitCommand.DATA_DIRECTORY_HELP)
    @Nullable
    String dataRoot;

    @Option(
            names = "--resume",
            paramLabel = "ID",
            description = "Register this server of the directory. Default: an unfinished addition, or a new server.")
    @Nullable
    Integer resumedId;

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        var directory = new ClusterDirectory(path);
        var deployment = new Deployment(directory);
        List<ServerConfig> configs = directory.readConfigs();
        boolean isLocal = configs.getFirst().security() == null;
        if (isLocal && (host != null || dataRoot != null)) {
            throw new IllegalArgumentException("a local cluster takes no host and no --data-directory");
        }
        var options = new ClientOptions(configs.stream()
                        .map(config -> URI.create(config.server().url()))
                        .toList())
                .setClusterBinding(new ClusterBinding(configs.getFirst().clusterId()));
        if (!isLocal) {
            selectToken(options.setCaFile(deployment.getCaFile()), deployment.getTokenFile(Role.ADMIN));
        }
        if (!isLocal && host == null && resumedId == null) {
            throw new IllegalArgumentException("name the new server's machine as " + Host.SYNTAX);
        }
        PrintWriter output = spec.commandLine().getOut();
        ServerAddress server;
        try (var client = new StitchgraphClient(options)) {
            AccessSettings settings = readAccessSettings(client);
            for (ClusterStatus.Server registered : client.getStatus().servers()) {
                directory.restoreRetiredAddition(registered.id(), registered.peerAddress());
            }
            do {
                Optional<ServerAddress> unfinished = findUnfinishedAddition(directory);
                server = unfinished.isPresent()
                        ? unfinished.get()
                        : configureServer(directory, client.getStatus()).server();
                if (dataRoot != null && unfinished.isPresent()) {
                    deployment.setDataRoot(server.id(), dataRoot);
                }
                unfinished.ifPresent(found -> output.printf("Finishing the addition of server %d.%n", found.id()));
                directory.updateAccessSettings(server.id(), settings);
            } while (!registerServer(client, server, directory));
        }
        if (isLocal) {
            LocalCluster.open(path).startServer(server.id());
            output.printf("Server %d is added and runs at %s.%n", server.id(), server.url());
        } else {
            output.printf("Server %d is added. Move its directory to its host, and start it:%n", server.id());
            output.println(InitCommand.describeStart(path, server));
            if (!deployment.hasCaKey()) {
                output.println("There is no ca.key, so first put your own certificate and key in that directory.");
            }
        }
        output.flush();
        directory.finishAddition(server.id());
        return 0;
    }

    /** Gives options the token of tokenFile, or after its rotation that of the environment. */
    private static void selectToken(ClientOptions options, Path tokenFile) throws IOException {
        List<String> tokens = Stream.of(Files.readString(tokenFile).strip(), ConnectionOptions.readEnvironmentToken())
                .filter(Objects::nonNull)
                .toList();
        for (String token : tokens) {
            try (var client = new StitchgraphClient(options.setToken(token))) {
                client.getStatus();
                return;
            } catch (StitchgraphException exception) {
                if (exception.getCode() != ErrorCode.UNAUTHENTICATED) {
                    throw exception;
                }
            }
        }
        throw new IOException("the cluster does not accept the token in " + tokenFile
                + "; put the current admin token there, or in the variable " + ConnectionOptions.TOKEN_VARIABLE);
    }

    /** The directory's copies are those of the cluster's creation, and may list a token that has been revoked since. */
    private static AccessSettings readAccessSettings(StitchgraphClient client) throws IOException {
        ClusterStatus status = client.getStatus();
        Map<Integer, CompletableFuture<AccessSettings>> requests = new TreeMap<>();
        for (ClusterStatus.Server server : status.servers()) {
            if (status.getServerState(server.id()) != ClusterStatus.ServerState.DOWN) {
                ConnectionOptions.parseAdvertisedUrl(server)
                        .forEach(url -> requests.put(server.id(), client.async().getAccessSettings(url)));
            }
        }
        Set<AccessSettings> distinctSettings = new HashSet<>();
        String failure = "no server is up";
        for (Map.Entry<Integer, CompletableFuture<AccessSettings>> request : requests.entrySet()) {
            try {
                distinctSettings.add(request.getValue().join());
            } catch (CompletionException exception) {
                failure = "server " + request.getKey() + ": " + exception.getMessage();
            }
        }
        if (distinctSettings.isEmpty()) {
            throw new IOException("cannot read the cluster's tokenHashes and placeholderIds: " + failure);
        }
        // The gauge also covers the servers that refuse this command's token.
        if (distinctSettings.size() > 1 || status.getGauge("differing_servers") > 0) {
            throw new IOException(
                    "tokenHashes or placeholderIds are not equal on all servers; 'stitchgraph status' names"
                            + " the exceptions. Make them equal, and run this command again");
        }
        return distinctSettings.iterator().next();
    }

    /** In a deployment, an addition is the same one only if it has the same host, port and zone. */
    private Optional<ServerAddress> findUnfinishedAddition(ClusterDirectory directory) throws IOException {
        if (resumedId != null) {
            ServerAddress server =
                    ServerConfig.read(directory.getConfigFile(resumedId)).server();
            if (!matchesHost(server)) {
                throw new IllegalArgumentException(
                        "server %d has url=%s and zone=%s, which --resume cannot change to %s"
                                .formatted(resumedId, server.url(), server.zone(), host));
            }
            return Optional.of(server);
        }
        return directory.readUnfinishedAdditions().stream()
                .map(ServerConfig::server)
                .filter(this::matchesHost)
                .findFirst();
    }

    private boolean matchesHost(ServerAddress server) {
        return host == null || server.equals(Host.parseHost(host).createAddress(server.id(), 0));
    }

    private ServerConfig configureServer(ClusterDirectory directory, ClusterStatus status)
            throws IOException, InterruptedException, GeneralSecurityException {
        // The directory may be a copy that lacks the newest servers.
        int serverId = status.servers().stream()
                .mapToInt(server -> server.id() + 1)
                .reduce(directory.findNextServerId(), Math::max);
        if (host == null) {
            return LocalCluster.open(path).configureServer(serverId);
        }
        ServerAddress server = Host.parseHost(host).createAddress(serverId, 0);
        retireFailedAdditions(directory, server, status);
        for (ClusterStatus.Server member : status.servers()) {
            // The cluster refuses an equal peerAddress itself, and its refusal identifies an earlier addition.
            if (!member.peerAddress().equals(server.peerAddress())) {
                Deployment.requireDistinctPorts(List.of(
                        server,
                        new ServerAddress(
                                member.id(), member.peerAddress(), member.url(), member.machine(), member.zone())));
            }
        }
        return new Deployment(directory).configureServer(server, dataRoot);
    }

    /**
     * Frees the addresses of successor from the unfinished additions that status does not list. Their ids stay used, so if a
     * registration has taken effect after all, the cluster refuses successor's peerAddress and names that server.
     */
    private static void retireFailedAdditions(ClusterDirectory directory, ServerAddress successor, ClusterStatus status)
            throws IOException {
        for (ServerConfig config : directory.readUnfinishedAdditions()) {
            int serverId = config.server().id();
            if (!Collections.disjoint(Deployment.listAddresses(config.server()), Deployment.listAddresses(successor))) {
                if (status.servers().stream().anyMatch(server -> server.id() == serverId)) {
                    throw new IllegalArgumentException(
                            "server %d is registered with url=%s and zone=%s; finish its addition with --resume %d, or remove it"
                                    .formatted(
                                            serverId,
                                            config.server().url(),
                                            config.server().zone(),
                                            serverId));
                }
                directory.retireConfig(serverId);
            }
        }
    }

    /** Returns false, and retires the configuration, if the id is that of a removed server. */
    private boolean registerServer(StitchgraphClient client, ServerAddress server, ClusterDirectory directory)
            throws IOException {
        try {
            client.addServer(new ClusterStatus.Server(
                    server.id(), server.peerAddress(), server.url(), server.machine(), server.zone()));
            return true;
        } catch (StitchgraphException exception) {
            if (exception.getCode() == ErrorCode.INVALID_ARGUMENT && resumedId == null) {
                if (String.valueOf(exception.getMessage()).contains(PlacementPlanner.REMOVED_ID_MESSAGE)) {
                    directory.retireConfig(server.id());
                    return false;
                }
                directory.deleteServer(server.id()); // A retry cannot succeed.
                throw new IOException("cannot add the server: " + exception.getMessage(), exception);
            }
            throw new IOException(
                    "cannot register server %d: %s; run this command again"
                            .formatted(server.id(), exception.getMessage()),
                    exception);
        }
    }
}
