package io.stitchgraph.tools;

import io.stitchgraph.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The demo command: the life cycle of a temporary cluster around a {@link DemoScenario}. */
@Command(
        name = "demo",
        description = "Start a temporary cluster, run fraud checks under load, verify the answers and stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final int SERVER_COUNT = 3;

    @Spec
    private CommandSpec spec;

    @Option(names = "--keep", description = "Leave the cluster running, and print a link to a ring in the console.")
    private boolean keepsCluster;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Use ports from P to below P + 12. Default: free ports.")
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        int port = basePort == null ? LocalCluster.findFreeBasePort(SERVER_COUNT) : basePort;
        Path directory = Files.createTempDirectory("stitchgraph-demo-");
        Thread signalHook = new Thread(() -> removeCluster(directory));
        Runtime.getRuntime().addShutdownHook(signalHook);
        boolean isKept = false;
        try {
            output.printf(
                    "1. Starting %d servers, each with a replica of every shard, in %s%n", SERVER_COUNT, directory);
            LocalCluster cluster = LocalCluster.start(directory, SERVER_COUNT, SERVER_COUNT, port);
            String ringKey = new DemoScenario(cluster.getUrls(), output).run();
            isKept = keepsCluster;
            if (isKept) {
                output.printf(
                        "%nThe cluster is still running.%n  The ring:  %s/console/?node=%s%n"
                                + "  To stop:   bin/stitchgraph cluster stop --directory %s%n",
                        cluster.getUrls().getFirst(), URLEncoder.encode(ringKey, StandardCharsets.UTF_8), directory);
            } else {
                output.printf(
                        "%nRemoving the cluster. With --keep it stays, and you can explore it in the web console.%n");
            }
        } finally {
            if (!isKept) {
                removeCluster(directory);
            }
            Runtime.getRuntime().removeShutdownHook(signalHook);
        }
        return 0;
    }

    /** Idempotent, because a signal may arrive while the main thread is here. */
    private synchronized void removeCluster(Path directory) {
        try {
            LocalCluster cluster = openIfConfigured(directory);
            if (cluster != null) {
                cluster.delete();
            }
            // An interrupted start may leave a partial configuration.
            if (Files.exists(directory)) {
                try (Stream<Path> paths = Files.walk(directory)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.delete(path);
                    }
                }
            }
        } catch (IOException | InterruptedException e) {
            spec.commandLine().getErr().println("stitchgraph: cannot remove the cluster in " + directory + ": " + e);
        }
    }

    /** No server starts before the configuration is complete, so there is nothing to stop if it cannot be read. */
    private static @Nullable LocalCluster openIfConfigured(Path directory) {
        try {
            return LocalCluster.open(directory);
        } catch (IOException _) {
            return null;
        }
    }
}
