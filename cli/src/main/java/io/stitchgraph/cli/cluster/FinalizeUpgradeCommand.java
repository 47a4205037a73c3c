package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code cluster finalize-upgrade} command. */
@Command(
        name = "finalize-upgrade",
        description = {
            "End a rolling upgrade, once every server runs the new release. Needs the admin token.",
            "The cluster then uses that release's formats and features, and cannot be rolled back."
        })
final class FinalizeUpgradeCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Override
    public void run() {
        try (StitchgraphClient client = connection.createClient()) {
            spec.commandLine()
                    .getOut()
                    .printf(
                            "The cluster version is %d, which is the highest that its servers support.%n",
                            client.finalizeUpgrade());
        }
    }
}
