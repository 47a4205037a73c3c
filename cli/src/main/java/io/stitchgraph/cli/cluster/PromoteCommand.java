package io.stitchgraph.cli.cluster;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code cluster promote} command. */
@Command(
        name = "promote",
        description = {
            "Make a standby an ordinary cluster, which takes writes and no more increments. Needs the admin token.",
            "The source's writes that the standby lacks are lost to it."
        })
final class PromoteCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** The root lets a lag be this much below its monotonic clock's. */
    private static final long LAG_MARGIN_MILLIS = 100;

    @Spec
    CommandSpec spec;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--catch-up",
            description =
                    "First wait until 'replicate' has copied every write that the source has acknowledged by now.")
    boolean catchesUp;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "The limit of --catch-up, after which nothing is promoted. Default: 60.")
    int timeoutSeconds = 60;

    @Option(names = "--force", description = "Also promote a standby whose first copy is incomplete.")
    boolean isForced;

    @Override
    public Integer call() throws InterruptedException {
        try (StitchgraphClient client = connection.createClient()) {
            ReplicationStatus before = client.readReplication();
            if (!before.isReadOnly() && before.state() != ReplicationStatus.State.PROMOTED) {
                throw new IllegalStateException("this cluster is no standby, so nothing was promoted");
            }
            if (catchesUp) {
                waitForIncrement(client, before);
            }
            ReplicationStatus status = client.promoteCluster(isForced);
            spec.commandLine()
                    .getOut()
                    .printf(
                            "The cluster is promoted. It has version %d of cluster %s%s%s.%n%s",
                            status.sourceVersion(),
                            status.clusterId(),
                            status.sourceTimeMillis() == 0
                                    ? ""
                                    : ", with every write before " + Instant.ofEpochMilli(status.sourceTimeMillis()),
                            status.pendingVersion() > status.sourceVersion()
                                    ? ", and may have some of the changes up to version " + status.pendingVersion()
                                    : "",
                            describeUnknownTime(status));
        }
        return 0;
    }

    private static String describeUnknownTime(ReplicationStatus status) {
        if (status.sourceTimeMillis() != 0) {
            return "";
        }
        return status.sourceVersion() == 0
                ? "Its first copy is incomplete, so it may lack a write of any time.%n".formatted()
                : "No increment of 'replicate' is complete, so replay the writes since the export or increment of version %d was started.%n"
                        .formatted(status.sourceVersion());
    }

    /**
     * Waits for an increment that has ended since before, and whose version of the source was read after this call began. The
     * lag shows that: it is a duration, so no wall clock is compared.
     */
    private void waitForIncrement(StitchgraphClient client, ReplicationStatus before) throws InterruptedException {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + Duration.ofSeconds(timeoutSeconds).toNanos();
        while (true) {
            long elapsedMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            ReplicationStatus status = client.readReplication();
            // The lag of a server of release 0.6.0 can be 0 after a wrong clock, and its sourceTimeMillis then stays
            // the same.
            if (!status.isReadOnly()
                    || (status.version() > before.version()
                            && status.sourceTimeMillis() != before.sourceTimeMillis()
                            && status.sourceTimeMillis() != 0
                            && status.lagMillis() + LAG_MARGIN_MILLIS < elapsedMillis)) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException(
                        "the standby has not caught up within --timeout-seconds %d, so nothing was promoted; check that 'replicate' runs"
                                .formatted(timeoutSeconds));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
