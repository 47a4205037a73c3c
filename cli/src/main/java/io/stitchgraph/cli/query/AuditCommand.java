package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.formatCount;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.ProgressPrinter;
import io.stitchgraph.platform.TerminalText;
import io.stitchgraph.protocol.operation.OperationResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code audit} command. */
@Command(
        name = "audit",
        sortOptions = false,
        description = "Recompute the components of one version inside the cluster, and compare them with those served.",
        footer = "%nThe exit code is 0 only if every label, size and banned count agrees.")
public final class AuditCommand implements Callable<Integer> {
    /** An audit outlasts an election or a restart, and so should the command that waits for it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--version",
            paramLabel = "V",
            converter = VersionArgument.Converter.class,
            description = "Audit this graph version, or that of this time. Default: the latest.")
    private @Nullable VersionArgument version;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        OperationStatus audit;
        try (StitchgraphClient client = new StitchgraphClient(
                connection.createClientOptions(connection.discoverUrls(connection.createClientOptions())))) {
            String operationId = client.startAudit(VersionArgument.resolveReadMode(version, client))
                    .operationId();
            output.printNote("operation " + operationId + " has started");
            audit = client.withTimeout(TIMEOUT)
                    .awaitOperation(
                            operationId,
                            new ProgressPrinter(command.commandLine().getErr()));
        }
        if (audit.state() == OperationStatus.State.FAILED) {
            throw new IOException("the audit has failed: " + audit.error());
        }
        long mismatchCount = getCount(audit, OperationResult.MISMATCH_COUNT);
        if (output.isJson()) {
            output.printObject(json -> OperationsCommand.writeFields(json, audit));
        } else {
            output.printLine("version " + audit.version() + " has " + formatCount(getCount(audit, "edgeCount"), "edge")
                    + ", " + formatCount(getCount(audit, "nodeCount"), "node") + " and "
                    + formatCount(getCount(audit, "componentCount"), "component") + ", the largest of "
                    + formatCount(getCount(audit, "largestComponentSize"), "node"));
            audit.findings().forEach(finding -> output.printLine(TerminalText.escapeText(finding)));
            if (mismatchCount == 0) {
                output.printLine("every label, size and banned count agrees");
            }
        }
        long uncheckedCount = getCount(audit, "uncheckedReplicaCount");
        if (uncheckedCount > 0) {
            output.printNote(formatCount(uncheckedCount, "replica") + " did not answer, and could not be compared");
        }
        output.flush();
        if (mismatchCount != 0) {
            throw new IllegalStateException("the audit found " + formatCount(mismatchCount, "wrong value"));
        }
        return 0;
    }

    private static long getCount(OperationStatus audit, String name) {
        return Objects.requireNonNull(audit.counts().get(name), "the audit's result has no " + name);
    }
}
