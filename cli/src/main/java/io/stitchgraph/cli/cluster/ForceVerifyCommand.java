package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code cluster force-verify} command. */
@Command(
        name = "force-verify",
        description = {
            "Make the unverified replicas of one server trust their disk and vote. Needs the admin token.",
            "If that disk is older than the server's last run, acknowledged writes can be lost."
        })
final class ForceVerifyCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Option(names = "--accept-data-loss", required = true, description = "Confirm that you accept this risk.")
    boolean isConfirmed;

    @Override
    public void run() {
        List<URI> urls = connection.getUrls();
        if (!isConfirmed || urls.size() != 1) {
            throw new ParameterException(spec.commandLine(), "give --accept-data-loss and exactly one --url");
        }
        try (StitchgraphClient client = connection.createClient()) {
            int replicaCount = client.forceVerification(urls.getFirst());
            spec.commandLine().getOut().printf("Replicas verified by force on %s: %d%n", urls.getFirst(), replicaCount);
            if (replicaCount > 0) {
                spec.commandLine()
                        .getOut()
                        .println("Acknowledged writes may be lost. Their version numbers will not be used again.");
            }
        }
    }
}
