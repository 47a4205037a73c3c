package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionTime;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code version-at} command. */
@Command(
        name = "version-at",
        sortOptions = false,
        description = "Print the graph version of a time, or the time of a version.")
public final class VersionCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Parameters(
            paramLabel = "TIME|VERSION",
            converter = VersionArgument.Converter.class,
            description = "A time such as 2027-01-08T12:00:00Z, a date, or a version.")
    private VersionArgument argument;

    @Override
    public Integer call() throws IOException {
        VersionTime result;
        try (StitchgraphClient client = connection.createClient()) {
            result = switch (argument) {
                case VersionArgument.Version(long version) -> client.findTime(version);
                case VersionArgument.Time(Instant time) -> client.findVersion(time);
            };
        }
        if (output.isJson()) {
            output.printObject(json -> {
                json.writeNumberField("version", result.version());
                json.writeStringField("time", result.time().toString());
            });
        } else {
            output.printLine("version " + result.version() + ", committed at " + result.time());
        }
        output.flush();
        return 0;
    }
}
