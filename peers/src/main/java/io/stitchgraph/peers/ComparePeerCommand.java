package io.stitchgraph.peers;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures one peer whose three servers bin/compare-peers has started on loopback. */
@Command(name = "compare-peers")
public final class ComparePeerCommand implements Callable<Integer> {
    private static final int MIN_NODE_COUNT = 20_000;
    private static final int MAX_NODE_COUNT = 20_000_000;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "PEER")
    private String peerName;

    @Option(names = "--ports", required = true, split = ",")
    private List<Integer> ports;

    @Option(names = "--pids", required = true, split = ",")
    private List<Long> serverPids;

    @Option(names = "--nodes", required = true)
    private int nodeCount;

    @Option(names = "--duration", required = true)
    private int stepSeconds;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ComparePeerCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT || stepSeconds < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--nodes=%d must be from %d to %d, and --duration=%d at least 1"
                            .formatted(nodeCount, MIN_NODE_COUNT, MAX_NODE_COUNT, stepSeconds));
        }
        var graph = new PeerGraph(nodeCount);
        PrintWriter output = spec.commandLine().getOut();
        var search = new RateSearch(
                graph, connectPeer(graph), Duration.ofSeconds(stepSeconds), this::readServerCpuSeconds, output);
        output.println(peerName.replace('-', '_') + "_edges_per_second " + search.findHighestRate());
        return 0;
    }

    /** The connections last until the process exits. */
    private Peer connectPeer(PeerGraph graph) throws Exception {
        return switch (peerName) {
            case "valkey", "redis" -> new ValkeyPeer(graph, ports.getFirst(), 1);
            case "valkey-replica-fsync", "redis-replica-fsync" -> new ValkeyPeer(graph, ports.getFirst(), 0);
            case "postgres" -> new PostgresPeer(graph, ports.getFirst());
            case "stitchgraph" -> {
                var options = new ClientOptions(ports.stream()
                                .map(port -> URI.create("http://127.0.0.1:" + port))
                                .toList())
                        .setIoThreadCount(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4));
                var client = new StitchgraphClient(options);
                client.warmUp();
                yield new StitchgraphPeer(graph, client.async());
            }
            default -> throw new ParameterException(spec.commandLine(), "PEER=" + peerName + " is unknown");
        };
    }

    private double readServerCpuSeconds() {
        return serverPids.stream()
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToDouble(duration -> (double) duration.toNanos() / 1e9)
                .sum();
    }
}
