package io.stitchgraph.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster stop} command. */
@Command(name = "stop", description = "Stop the servers of a local cluster and keep their data.")
final class StopCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path directory;

    @Option(
            names = "--server",
            paramLabel = "ID",
            description = "Stop only this server, after it has handed over its work.")
    @Nullable
    Integer serverId;

    @Option(names = "--delete", description = "Also delete the cluster with all its data.")
    boolean isDeletionRequested;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(directory);
        if (cluster.isDeployment() && (isDeletionRequested || !Files.exists(cluster.getManifestFile()))) {
            throw new IOException(directory + " was written by 'cluster init': 'cluster stop' ends only the servers"
                    + " that 'cluster start' has started, and does not delete their data");
        }
        if (isDeletionRequested) {
            if (serverId != null) {
                throw new IllegalArgumentException("--delete applies to the whole cluster, so omit --server");
            }
            cluster.delete();
            spec.commandLine().getOut().println("The cluster in " + directory + " is deleted.");
        } else if (serverId == null) {
            // Only a deployment has servers on other hosts, which can take over.
            if (cluster.isDeployment()) {
                cluster.drainServers(null);
            } else {
                cluster.stop();
            }
            spec.commandLine().getOut().println("All servers are stopped. Their data stays in " + directory + ".");
        } else {
            cluster.drainServers(serverId);
            spec.commandLine().getOut().println("Server " + serverId + " is stopped.");
        }
        return 0;
    }
}
