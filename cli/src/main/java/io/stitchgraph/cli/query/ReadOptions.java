package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select the version of a read. Use it as a picocli mixin. */
final class ReadOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--version",
            paramLabel = "V",
            converter = VersionArgument.Converter.class,
            description = "Read at exactly this graph version, or as of this time.")
    private @Nullable VersionArgument version;

    @Option(
            names = "--max-lag-millis",
            paramLabel = "N",
            description = "Accept an answer that lags by up to N ms (1 to 60000). By default a read is fresh.")
    private @Nullable Long maxLagMillis;

    ReadMode resolveReadMode(StitchgraphClient client) {
        if (version != null && maxLagMillis != null) {
            throw new ParameterException(command.commandLine(), "--version and --max-lag-millis exclude each other");
        }
        if (version != null) {
            return VersionArgument.resolveReadMode(version, client);
        }
        return maxLagMillis == null ? ReadMode.FRESH : ReadMode.stale(maxLagMillis);
    }

    /** Writes the fields that the HTTP API ends a read's response with. */
    void writeVersionFields(JsonGenerator json, long resultVersion, long lagMillis) throws IOException {
        json.writeNumberField("version", resultVersion);
        if (version == null) {
            json.writeNumberField("lagMillis", lagMillis);
        }
    }

    String formatVersion(long resultVersion, long lagMillis) {
        return "version " + resultVersion + (maxLagMillis == null ? "" : ", lag " + lagMillis + " ms");
    }
}
