package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster set-tiers} command. */
@Command(
        name = "set-tiers",
        description = {
            "Set how many servers of a large cluster get the checks. Needs the admin token.",
            "The cluster chooses them and copies the labels to them while it serves. No replica moves."
        })
final class SetTiersCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--label-servers",
            paramLabel = "N",
            required = true,
            description = "The number of label servers. With 0, every server gets checks.")
    int labelServerCount;

    @Override
    public void run() {
        try (StitchgraphClient client = connection.createClient()) {
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Placement epoch %d asks for %d label servers. 'stitchgraph status' shows their progress.%n",
                            client.setLabelServerCount(labelServerCount), labelServerCount);
        }
    }
}
