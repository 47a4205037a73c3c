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
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Sets historyDays to a few seconds, and checks by the true time that the root keeps the versions of that duration, and deletes
 * the others. The whole-history oracle cannot have it beside removals, because it needs an export of the version before each.
 */
final class HistoryDaysWorkload {
    private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;
    private final LongSupplier requestedVersion;
    private final Duration historyDuration;
    private boolean isStopped;
    private boolean isFinished;
    private long checkedOldestVersion;

    /** Sends the setting. requestedVersion supplies the highest oldestVersion that a {@link Retainer} has. */
    HistoryDaysWorkload(
            GraphCluster cluster, RecordingClient client, SplittableRandom random, LongSupplier requestedVersion) {
        this.cluster = cluster;
        this.client = client;
        this.requestedVersion = requestedVersion;
        caller = new OperationCaller(cluster, client, random);
        historyDuration = Draws.drawMillis(random, 500, 8_000);
        client.getVersions().followOldestVersion(this::readOldestVersion);
        sendDuration(caller, Setting.HISTORY_DAYS, historyDuration, () -> isStopped);
        pollOldestVersion();
    }

    static void sendDuration(OperationCaller caller, Setting setting, Duration duration, BooleanSupplier isObsolete) {
        var changes = createChanges(setting, duration);
        caller.<Settings>retryCall(
                "changeSettings",
                (service, callback) -> service.changeSettings(changes, TIMEOUT_MILLIS, callback),
                isObsolete,
                _ -> {});
    }

    private static Map<Setting, OptionalDouble> createChanges(Setting setting, Duration duration) {
        return Map.of(
                setting,
                OptionalDouble.of(
                        duration.toMillis() / (double) Duration.ofDays(1).toMillis()));
    }

    /** Returns the least true time in which the fastest clock measures duration. */
    static long computeMinTrueNanos(Duration duration) {
        return (long) (duration.toNanos() / (2 - GraphCluster.MIN_CLOCK_RATE));
    }

    void stopCalls() {
        isStopped = true;
    }

    /** Waits on a healthy cluster until historyDays has deleted every version so far. */
    void waitForDeletion() {
        int serverId = cluster.getServerIds().getFirst();
        changeSettings(serverId, createChanges(Setting.HISTORY_DAYS, historyDuration));
        var edge = new TextEdge("history:1", "history:2", "link");
        long lastVersion = client.retryCall(() -> client.writeEdges(serverId, List.of(edge), List.of(), TIMEOUT_MILLIS))
                .stamp()
                .version();
        cluster.waitUntil(
                "historyDays has deleted the versions before " + lastVersion,
                FINISH_TIMEOUT,
                () -> checkedOldestVersion >= lastVersion);
    }

    /** Unsets historyDays on a healthy cluster and waits for all retentions. Returns how many the root lists as its own. */
    long finishRetentions() {
        client.waitForSentCalls(); // One of them may set historyDays. In a busy phase, further calls follow.
        int serverId = cluster.getServerIds().getFirst();
        changeSettings(serverId, Map.of(Setting.HISTORY_DAYS, OptionalDouble.empty()));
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
                isFinished = true;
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

    private void changeSettings(int serverId, Map<Setting, OptionalDouble> changes) {
        client.retryCall(() -> client.<Settings>sendCall(
                "changeSettings",
                serverId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.getOperations().changeSettings(changes, TIMEOUT_MILLIS, callback)));
    }

    private long readOldestVersion() {
        return cluster.getStatuses().stream()
                .mapToLong(ServerStatus::oldestVersion)
                .max()
                .orElse(0);
    }

    /** The oldest version was committed historyDuration ago, so every write that began since then has a later one. */
    private void pollOldestVersion() {
        if (isFinished) {
            return;
        }
        long sinceNanos = cluster.getScheduler().getNanoTime() - computeMinTrueNanos(historyDuration);
        long writeVersion = client.getVersions().findMinWriteVersion(sinceNanos);
        long oldestVersion = readOldestVersion();
        checkThat(
                oldestVersion < writeVersion || oldestVersion <= requestedVersion.getAsLong(),
                "oldestVersion=%d, but the write with version=%d began less than historyDuration=%s ago",
                oldestVersion,
                writeVersion,
                historyDuration);
        checkedOldestVersion = oldestVersion;
        caller.runLater(CHECK_INTERVAL, this::pollOldestVersion);
    }
}
