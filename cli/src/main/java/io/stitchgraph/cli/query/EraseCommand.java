package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.StandbyRecord;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code erase} command. */
@Command(
        name = "erase",
        sortOptions = false,
        description =
                "Remove and block nodes, so that retention purges their keys from every server. It needs the admin token.")
public final class EraseCommand implements Callable<Integer> {
    /** Lets the consumers of the feed that are current read the removal before its history ends. The cluster does not know them. */
    private static final Duration CONSUMER_DELAY = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Option(names = "--now", description = "Also purge the keys at once, which ends the history of the whole graph.")
    private boolean purgesNow;

    @Option(
            names = "--standby-timeout-seconds",
            paramLabel = "N",
            description =
                    "With --now, fail before the purge if a standby lacks the removal and has not advanced for this long. Default: 60.")
    private int standbyTimeoutSeconds = 60;

    @Mixin
    private RetentionRunner runner;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Up to 10,000 node keys.")
    private List<String> nodes;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<String> distinctNodes = nodes.stream().distinct().toList();
        Removal removal = Removal.ofNodes(distinctNodes, /* blocks= */ true);
        try (StitchgraphClient client = runner.createClient()) {
            runner.confirmEndOfBans(client, distinctNodes, "nothing was erased");
            if (purgesNow) {
                runner.confirmEndOfHistory(client.getStatus().oldestVersion(), "now", "nothing was erased");
            }
            OperationStatus removed = runner.awaitOperation(client, client.startRemoval(removal));
            long version = Objects.requireNonNull(removed.version());
            List<Component> states = RemovedNodes.reportStates(client, distinctNodes, version, runner::printNote);
            runner.printResult(
                    removed,
                    "%s, with %s (version %d)"
                            .formatted(
                                    describeNodes(distinctNodes.size(), states),
                                    formatCount(removed.counts().getOrDefault("removedEdgeCount", 0L), "edge"),
                                    version));
            if (purgesNow) {
                runner.printNote("if this command ends before the purge has started, run it again");
                long oldestVersion = Math.max(version, awaitLoads(client));
                Thread.sleep(CONSUMER_DELAY);
                awaitStandbys(client, oldestVersion);
                runner.runRetention(client, oldestVersion);
            } else {
                runner.printNote(describePurge(client, version));
                client.listOperations().stream()
                        .filter(operation -> operation.kind().equals("load")
                                && (operation.state() == OperationStatus.State.RUNNING
                                        || Objects.requireNonNullElse(operation.version(), 0L) > version))
                        .forEach(load -> runner.printNote(
                                "but if the bulk load %s has uploaded these keys, only a retention up to that load's version purges them"
                                        .formatted(load.operationId())));
            }
        }
        return 0;
    }

    private static String describeNodes(int blockedCount, List<Component> states) {
        long removedCount = states.stream().filter(Component::exists).count();
        String blocked = "blocked " + formatCount(blockedCount, "node");
        return removedCount == blockedCount
                ? "removed and " + blocked
                : blocked + " and removed " + (states.isEmpty() ? "those that existed" : formatNumber(removedCount));
    }

    /** Waits for the open bulk loads, and returns the last load's version, or 0. A load that has uploaded a key keeps it up to its own version. */
    private long awaitLoads(StitchgraphClient client) {
        long lastVersion = 0;
        for (OperationStatus operation : client.listOperations()) {
            if (operation.kind().equals("load")) {
                OperationStatus load = operation;
                if (load.state() == OperationStatus.State.RUNNING) {
                    runner.printNote(
                            "waiting for the bulk load " + load.operationId() + ", which may have uploaded the keys");
                    load = client.awaitOperation(load.operationId(), _ -> {});
                }
                lastVersion = Math.max(lastVersion, Objects.requireNonNullElse(load.version(), 0L));
            }
        }
        return lastVersion;
    }

    /** Returns once every standby has reported version or a later one. A retention up to version would strand any other. */
    private void awaitStandbys(StitchgraphClient client, long version) throws IOException, InterruptedException {
        Map<String, Long> previous = Map.of();
        long progressNanos = System.nanoTime();
        while (true) {
            Map<String, Long> behind = new TreeMap<>();
            for (StandbyRecord standby : client.listStandbyRecords()) {
                if (standby.version() < version) {
                    String owner =
                            standby.tokenName() == null ? "" : " (recorded by the token " + standby.tokenName() + ")";
                    behind.put(standby.clusterId() + owner, standby.version());
                }
            }
            if (behind.isEmpty()) {
                return;
            }
            String names = String.join(" and ", behind.keySet());
            if (!behind.keySet().equals(previous.keySet())) {
                runner.printNote("waiting until the standby " + names + " has version " + version);
            }
            if (!behind.equals(previous)) {
                previous = behind;
                progressNanos = System.nanoTime();
            } else if (Duration.ofNanos(System.nanoTime() - progressNanos).toSeconds() >= standbyTimeoutSeconds) {
                throw new IOException(
                        ("the nodes are removed and blocked, but not purged, because the standby %s lacks version %d; run this command again once"
                                        + " 'stitchgraph replicate' runs. If it is not yours or is gone, drop it with version 0 in POST /v1/standbys/record. Or purge without any standby,"
                                        + " which must then be replaced: stitchgraph retain %d")
                                .formatted(names, version, version));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static String describePurge(StitchgraphClient client, long version) {
        OptionalDouble historyDays = client.readSettings().getOrDefault("historyDays", OptionalDouble.empty());
        if (historyDays.isEmpty()) {
            return "historyDays is not set, so the keys stay in earlier versions until you end that history with: stitchgraph retain "
                    + version;
        }
        // A routine retention starts ten times in historyDays, and at least once a day.
        double delayDays = historyDays.getAsDouble() + Math.min(1, historyDays.getAsDouble() / 10);
        Instant purgeTime = client.findTime(version).time().plusSeconds((long)
                Math.ceil(delayDays * Duration.ofDays(1).toSeconds()));
        return "with the present historyDays, the retention that purges the keys from earlier versions starts by "
                + purgeTime.truncatedTo(ChronoUnit.SECONDS);
    }
}
