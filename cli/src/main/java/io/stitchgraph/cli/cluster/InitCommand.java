package io.stitchgraph.cli.cluster;

import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code cluster init} command. */
@Command(
        name = "init",
        description = "Write the configuration, certificates and tokens of a cluster on the given hosts."
                + " It contacts no host.")
final class InitCommand implements Callable<Integer> {
    static final String DATA_DIRECTORY_HELP = "Keep each server's data in PATH/server-ID on its host."
            + " Default: 'data' beside the server's configuration.";
    static final String SERVICE_NAME_HELP =
            "A further DNS name or IP address for every server's certificate, such as that of"
                    + " a load balancer or a Kubernetes Service. Repeat it for several.";
    private static final int MAX_SERVERS_PER_HOST = 256;

    @Spec
    CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Directory for the new files.")
    Path directory;

    @Parameters(
            arity = "1..*",
            split = ",",
            hideParamSyntax = true,
            paramLabel = Host.SYNTAX + "...",
            description = "DNS name or IP address of each machine. Each server takes two ports, starting at PORT"
                    + " (default " + Host.DEFAULT_PORT + "). Replicas are spread over zones.")
    List<String> hosts;

    @Option(names = "--servers-per-host", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int serversPerHost = 1;

    @Option(
            names = "--shards",
            paramLabel = "S",
            description =
                    "Shard count, fixed at creation. Default: the number of servers that host shards, which is all of them below 100 machines.")
    @Nullable
    Integer shardCount;

    @Option(names = "--data-directory", paramLabel = "PATH", description = DATA_DIRECTORY_HELP)
    @Nullable
    String dataRoot;

    @Option(names = "--service-name", paramLabel = "NAME", split = ",", description = SERVICE_NAME_HELP)
    List<String> serviceNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        List<ServerAddress> founders = listFounders();
        var deployment = new Deployment(new ClusterDirectory(directory));
        deployment.createCluster(
                founders,
                Objects.requireNonNullElse(shardCount, PlacementPlanner.countShardServers(founders)),
                dataRoot,
                serviceNames.stream().map(Host::parseServiceName).toList());

        PrintWriter output = spec.commandLine().getOut();
        output.println("Move each directory to its host, and start all servers:");
        founders.stream()
                .collect(Collectors.groupingBy(ServerAddress::machine, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(servers -> output.println(describeHost(servers)));
        output.printf(
                "Then check the cluster:%n  stitchgraph status --url %s --ca-file %s --token-file %s%n",
                founders.getFirst().url(), deployment.getCaFile(), deployment.getTokenFile(Role.READ));
        StartCommand.warnAboutRedundancy(spec, founders.size());
        return 0;
    }

    static String describeStart(Path directory, ServerAddress server) {
        String name = "server-" + server.id();
        return "  %s -> %s: stitchgraph server --config %s/config.json --id %d"
                .formatted(directory.resolve(name), server.machine(), name, server.id());
    }

    private String describeHost(List<ServerAddress> servers) {
        if (servers.size() == 1) {
            return describeStart(directory, servers.getFirst());
        }
        String names = servers.stream()
                .map(server -> Integer.toString(server.id()))
                .collect(Collectors.joining(",", "server-{", "}"));
        return "  %s -> %s:DIR/: stitchgraph cluster start --directory DIR"
                .formatted(directory.resolve(names), servers.getFirst().machine());
    }

    private List<ServerAddress> listFounders() {
        if (serversPerHost < 1 || serversPerHost > MAX_SERVERS_PER_HOST) {
            throw new IllegalArgumentException(
                    "--servers-per-host " + serversPerHost + " must be from 1 to " + MAX_SERVERS_PER_HOST);
        }
        List<ServerAddress> founders = new ArrayList<>();
        for (int index = 0; index < serversPerHost; index++) {
            for (String host : hosts) {
                founders.add(Host.parseHost(host).createAddress(founders.size(), index));
            }
        }
        long machineCount =
                founders.stream().map(ServerAddress::machine).distinct().count();
        if (machineCount < Math.min(3, founders.size())) {
            throw new IllegalArgumentException(("%d servers need at least %d distinct hosts, because replicas never"
                            + " share a machine; 'cluster start' runs a cluster on one machine")
                    .formatted(founders.size(), Math.min(3, founders.size())));
        }
        return founders;
    }
}
