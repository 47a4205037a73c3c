package io.stitchgraph.cli.importer;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.increment.Replicator;
import io.stitchgraph.platform.TerminalText;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code replicate} command. */
@Command(
        name = "replicate",
        sortOptions = false,
        description = "Keep a standby cluster current, until it is promoted.",
        footer =
                "%nThe standby starts empty, or as a restore of an export of the source. It holds the position, so this command can be killed and started again on any machine.")
public final class ReplicateCommand implements Callable<Integer> {
    /** A stream that stalls for this long is requested again from another server. */
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private static final Duration FAILOVER_DELAY = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    @Spec
    private CommandSpec command;

    @Option(names = "--from", required = true, paramLabel = "URL", split = ",", description = "Servers of the source.")
    private List<URI> sourceUrls;

    @Option(names = "--to", required = true, paramLabel = "URL", split = ",", description = "Servers of the standby.")
    private List<URI> targetUrls;

    @Option(
            names = "--from-token-file",
            paramLabel = "FILE",
            description = "File with the source's read token. Default: the variable STITCHGRAPH_TOKEN.")
    private @Nullable Path sourceTokenFile;

    @Option(
            names = "--to-token-file",
            paramLabel = "FILE",
            description = "File with the standby's admin token. Default: the variable STITCHGRAPH_TOKEN.")
    private @Nullable Path targetTokenFile;

    @Option(names = "--from-ca-file", paramLabel = "FILE", description = "PEM file with the source's CA certificate.")
    private @Nullable Path sourceCaFile;

    @Option(names = "--to-ca-file", paramLabel = "FILE", description = "PEM file with the standby's CA certificate.")
    private @Nullable Path targetCaFile;

    @Option(
            names = "--allow-clear-text-token",
            description = "Send a token also to an http URL that is not on loopback.")
    private boolean allowsClearTextToken;

    @Option(
            names = "--interval-millis",
            paramLabel = "N",
            description = "The least time between the starts of two increments. Default: 200.")
    private long intervalMillis = 200;

    @Option(
            names = "--once",
            description = "Exit once the standby has every write that was acknowledged before the start.")
    private boolean runsOnce;

    @Override
    public Integer call() throws InterruptedException {
        if (intervalMillis < 0) {
            throw new ParameterException(
                    command.commandLine(), "--interval-millis " + intervalMillis + " must be at least 0");
        }
        try (StitchgraphClient source = createClient(sourceUrls, sourceTokenFile, sourceCaFile);
                StitchgraphClient target = createClient(targetUrls, targetTokenFile, targetCaFile)) {
            copyIncrements(new Replicator(source, target, this::printLine));
        } catch (StitchgraphException failure) {
            if (failure.getCode() == ErrorCode.VERSION_EXPIRED || failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
                throw new IllegalStateException(
                        failure.getMessage()
                                + "; if the source lacks the standby's version, replace the standby with an empty cluster",
                        failure);
            }
            throw failure;
        }
        return 0;
    }

    private void copyIncrements(Replicator replicator) throws InterruptedException {
        long edgeCount = 0;
        long reportNanos = System.nanoTime();
        while (true) {
            long startNanos = System.nanoTime();
            Replicator.Progress progress = callWithRetries(replicator::copyIncrement);
            edgeCount += progress.edgeCount();
            boolean isDone = runsOnce && progress.isFresh();
            if (isDone || startNanos - reportNanos >= 0) {
                printLine("the standby has version %d of the source (%s copied, lag %d ms)"
                        .formatted(
                                progress.standby().sourceVersion(),
                                TerminalText.formatCount(edgeCount, "edge"),
                                progress.standby().lagMillis()));
                reportNanos = startNanos + REPORT_INTERVAL.toNanos();
            }
            if (isDone) {
                replicator.reportVersion(progress.standby().sourceVersion());
                return;
            }
            Thread.sleep(Duration.ofMillis(intervalMillis).minusNanos(System.nanoTime() - startNanos));
        }
    }

    private <T> T callWithRetries(Supplier<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.get();
            } catch (StitchgraphException failure) {
                if (!Replicator.isRetryable(failure)) {
                    throw failure;
                }
                printLine("retrying after " + TerminalText.escapeText(String.valueOf(failure.getMessage())));
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private StitchgraphClient createClient(List<URI> urls, @Nullable Path tokenFile, @Nullable Path caFile)
            throws InterruptedException {
        ConnectionOptions connection = ConnectionOptions.create(command, urls, tokenFile, caFile, allowsClearTextToken);
        List<URI> serverUrls = callWithRetries(() -> connection.discoverUrls(connection.createClientOptions()));
        return new StitchgraphClient(connection
                .createClientOptions(serverUrls)
                .setTimeout(TIMEOUT)
                .setFailoverDelay(FAILOVER_DELAY)
                .setHttpOnly(true)
                .setAllowPlaceholders(true));
    }

    private void printLine(String line) {
        command.commandLine().getErr().println(line);
    }
}
