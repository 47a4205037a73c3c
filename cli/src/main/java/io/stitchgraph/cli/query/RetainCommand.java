package io.stitchgraph.cli.query;

import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code retain} command. */
@Command(
        name = "retain",
        sortOptions = false,
        description = "Delete the history before a version, and free its space. It needs the admin token.")
public final class RetainCommand implements Callable<Integer> {
    @Mixin
    private RetentionRunner runner;

    @Parameters(
            paramLabel = "VERSION",
            converter = VersionArgument.Converter.class,
            description = "The oldest version to keep, or a date or a time.")
    private VersionArgument oldest;

    @Override
    public Integer call() throws IOException {
        try (StitchgraphClient client = runner.createClient()) {
            long oldestVersion = oldest.resolveVersion(client);
            long presentOldestVersion = client.getStatus().oldestVersion();
            if (oldestVersion > presentOldestVersion) {
                runner.confirmEndOfHistory(
                        presentOldestVersion, "before version " + oldestVersion, "nothing was deleted");
            }
            runner.runRetention(client, oldestVersion);
        }
        return 0;
    }
}
