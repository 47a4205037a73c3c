package io.stitchgraph.tools;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The verify command. */
@Command(
        name = "verify",
        description = "Recompute the components of a version from its export, and compare every node's served answer.")
public final class VerifyCommand implements Callable<Integer> {
    /** Long, because an export waits for the edge stores to reach its version. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--version",
            paramLabel = "V",
            split = ",",
            description = "The versions to verify. Default: the latest.")
    private @Nullable List<Long> versions;

    @Option(names = "--json", description = "Print one line of JSON for each version.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        List<ReadMode> modes = versions == null
                ? List.of(ReadMode.FRESH)
                : versions.stream().map(ReadMode::pinned).toList();
        PrintWriter output = spec.commandLine().getOut();
        long differenceCount = 0;
        try (StitchgraphClient client =
                new StitchgraphClient(connection.createClientOptions().setTimeout(TIMEOUT))) {
            for (ReadMode mode : modes) {
                Verifier.Result result = Verifier.verifyVersion(client, mode);
                output.println(isJson ? new ObjectMapper().writeValueAsString(result) : describeResult(result));
                output.flush();
                differenceCount += result.differenceCount();
            }
        }
        checkDifferences(differenceCount);
        return 0;
    }

    static void checkDifferences(long differenceCount) {
        if (differenceCount > 0) {
            throw new IllegalStateException(differenceCount + " served answers differ from the recomputation");
        }
    }

    static String describeResult(Verifier.Result result) {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "version %d: %,d edges, %,d nodes, %,d components (largest %,d), %,d differences",
                result.version(),
                result.edgeCount(),
                result.nodeCount(),
                result.componentCount(),
                result.largestComponentSize(),
                result.differenceCount()));
        result.firstDifferences()
                .forEach(difference -> text.append("\n  ").append(difference.replaceAll("\\p{Cc}", " ")));
        return text.toString();
    }
}
