package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code cluster end-restore} command. */
@Command(
        name = "end-restore",
        description = {
            "End an incomplete restore, so that the cluster answers checks and reads. Needs the admin token.",
            "Checks can then approve accounts whose bans or edges were not loaded."
        })
final class EndRestoreCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Override
    public void run() {
        try (StitchgraphClient client = connection.createClient()) {
            client.endRestore();
            spec.commandLine()
                    .getOut()
                    .println("No restore is in progress now. The cluster answers from what it holds.");
        }
    }
}
