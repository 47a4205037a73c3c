package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.OperationCaller.TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * Sets historyDays to a few seconds, and checks that the root keeps the versions of that duration. It cannot run beside
 * removals, because a retention could delete the version before one, of which the oracle needs an export.
 */
final class HistoryDaysWorkload {
    private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private final OperationCaller caller;
    private final LongSupplier requestedVersion;
    private final Duration historyDuration;
    private int probeCount;
    private boolean isStopped;

    /** Sends the setting. requestedVersion supplies the highest oldestVersion that a {@link Retainer} has. */
    HistoryDaysWorkload(
            GraphCluster cluster, RecordingClient client, SplittableRandom random, LongSupplier requestedVersion) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        this.requestedVersion = requestedVersion;
        caller = new OperationCaller(cluster, client, random);
        historyDuration = Draws.drawMillis(random, 500, 8_000);
        client.getVersions().followOldestVersion(this::readOldestVersion);
        var changes = Map.of(
                Setting.HISTORY_DAYS,
                OptionalDouble.of(
                        historyDuration.toMillis() / (double) Duration.ofDays(1).toMillis()));
        caller.<Settings>retryCall(
                "changeSettings",
                (service, callback) -> service.changeSettings(changes, TIMEOUT_MILLIS, callback),
                () -> isStopped,
                _ -> sendProbe());
    }

    void stopCalls() {
        isStopped = true;
    }

    /** Unsets historyDays on a healthy cluster and waits for all retentions. Returns how many the root lists as its own. */
    long finishRetentions() {
        client.waitForAllCalls();
        int serverId = cluster.getServerIds().getFirst();
        client.retryCall(() -> client.<Settings>sendCall(
                "changeSettings",
                serverId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.getOperations()
                        .changeSettings(
                                Map.of(Setting.HISTORY_DAYS, OptionalDouble.empty()), TIMEOUT_MILLIS, callback)));
        long deadlineNanos = cluster.getScheduler().getNanoTime() + FINISH_TIMEOUT.toNanos();
        while (true) {
            cluster.getScheduler().runFor(POLL_INTERVAL);
            var records = client
                    .retryCall(() -> client.<List<OperationStatus>>sendCall(
                            "listOperations",
                            serverId,
                            TIMEOUT_MILLIS,
                            (service, callback) -> service.getOperations().listOperations(TIMEOUT_MILLIS, callback)))
                    .stream()
                    .map(OperationStatus::record)
                    .filter(record -> record.getKind() == OperationKind.RETENTION)
                    .toList();
            checkThat(
                    records.stream().noneMatch(record -> record.state() == OperationRecord.State.FAILED),
                    "a fault may only delay a retention: %s",
                    records);
            if (records.stream().allMatch(OperationRecord::isEnded)) {
                client.getVersions().recordRetentionEnd(cluster.getScheduler().getNanoTime(), readOldestVersion());
                return records.stream()
                        .filter(record -> record.definition().name().startsWith("historyDays"))
                        .count();
            }
            checkThat(
                    cluster.getScheduler().getNanoTime() < deadlineNanos,
                    "the retentions have not ended after timeout=%s: %s",
                    FINISH_TIMEOUT,
                    records);
        }
    }

    private long readOldestVersion() {
        return cluster.getStatuses().stream()
                .mapToLong(ServerStatus::oldestVersion)
                .max()
                .orElse(0);
    }

    /** The version before a write must stay for historyDuration from its start, less 5% for the clocks' drift. */
    private void sendProbe() {
        if (isStopped) {
            return;
        }
        int serverId = Draws.drawElement(random, cluster.getServerIds());
        if (cluster.getServer(serverId).isRunning()) {
            var edge = new TextEdge("history:" + probeCount++, "history:", "link");
            var call = client.writeEdges(serverId, List.of(edge), List.of(), TIMEOUT_MILLIS);
            caller.runLater(historyDuration.multipliedBy(95).dividedBy(100), () -> {
                if (call.isSuccessful()) {
                    long version = call.getResult().stamp().version();
                    long oldestVersion = readOldestVersion();
                    checkThat(
                            oldestVersion < version || oldestVersion <= requestedVersion.getAsLong(),
                            "oldestVersion=%d, but the write with version=%d began less than historyDuration=%s ago",
                            oldestVersion,
                            version,
                            historyDuration);
                }
            });
        }
        caller.runLater(Draws.drawMillis(random, 50, 1_000), this::sendProbe);
    }
}
