package io.stitchgraph.cli.importer;

import io.stitchgraph.protocol.operation.LoadPart;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a bulk load. Use it as a picocli mixin. */
final class BulkOptions {
    @Option(
            names = "--bulk",
            description = "Upload the edges invisibly, and label them in parallel. All appear in one version.")
    boolean isEnabled;

    @Option(
            names = "--load-name",
            paramLabel = "NAME",
            description = "With --bulk: the load to start or to join. Running the command again resumes it.")
    @Nullable
    String loadName;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            description = "With --load-name: this input is part K (from 1) of N, which may run on N machines.")
    private @Nullable String part;

    @Nullable
    String findUsageError() {
        if ((loadName != null && !isEnabled) || (part != null && loadName == null)) {
            return "--part needs --load-name, and --load-name needs --bulk";
        }
        boolean isPartValid = part == null
                || (part.matches("[1-9]\\d{0,3}/[1-9]\\d{0,3}")
                        && getPartNumber() <= getPartCount()
                        && getPartCount() <= LoadPart.MAX_COUNT);
        return isPartValid ? null : "--part " + part + " must be K/N with 1 <= K <= N <= " + LoadPart.MAX_COUNT;
    }

    int getPartNumber() {
        return part == null ? 1 : Integer.parseInt(part.substring(0, part.indexOf('/')));
    }

    int getPartCount() {
        return part == null ? 1 : Integer.parseInt(part.substring(part.indexOf('/') + 1));
    }
}
