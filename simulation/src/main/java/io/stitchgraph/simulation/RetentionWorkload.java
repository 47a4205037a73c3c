package io.stitchgraph.simulation;

import io.stitchgraph.oracle.Removal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Retentions beside a {@link Workload}, at the newest version, at a removal, or at an older version. */
final class RetentionWorkload {
    private static final int MAX_RUNNING_COUNT = 2;
    private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final RemovalWorkload removals;
    private final SplittableRandom random;
    private final List<Retainer> retainers = new ArrayList<>();
    private @Nullable HistoryDaysWorkload historyDays;
    private long maxOldestVersion;
    private long overlapCount;
    private boolean isStopped;

    RetentionWorkload(GraphCluster cluster, RecordingClient client, RemovalWorkload removals, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.removals = removals;
        this.random = random;
    }

    void startRetentions() {
        if (!removals.isEnabled() && random.nextBoolean()) {
            historyDays = new HistoryDaysWorkload(cluster, client, random.split(), () -> maxOldestVersion);
        }
        scheduleRetention();
    }

    private void scheduleRetention() {
        cluster.getScheduler().schedule(Draws.drawMillis(random, 300, 5_000).toNanos(), () -> {
            if (isStopped) {
                return;
            }
            // One request at a time is prepared, because the next could delete what this one still exports.
            if (retainers.stream().allMatch(retainer -> retainer.findStatus() != null)
                    && retainers.stream().filter(retainer -> !retainer.isDone()).count() < MAX_RUNNING_COUNT) {
                long oldestVersion = drawOldestVersion();
                maxOldestVersion = Math.max(maxOldestVersion, oldestVersion);
                BooleanSupplier areRemovalsKnown = removals.prepareRetention(oldestVersion);
                if (areRemovalsKnown.getAsBoolean()
                        && removals.findVersionBeforeRunningRemovals().isPresent()) {
                    overlapCount++;
                }
                retainers.add(new Retainer(
                        cluster, client, random, "retention" + retainers.size(), oldestVersion, areRemovalsKnown));
            }
            scheduleRetention();
        });
    }

    void stopRetentions() {
        isStopped = true;
        if (historyDays != null) {
            historyDays.stopCalls();
        }
    }

    /** Waits on a healthy cluster until every retention is done, and returns counters. */
    Map<String, Long> finishRetentions() {
        cluster.waitUntil(
                () -> "these retentions are done: "
                        + retainers.stream()
                                .filter(retainer -> !retainer.isDone())
                                .toList(),
                FINISH_TIMEOUT,
                () -> retainers.stream().allMatch(Retainer::isDone));
        return Map.of(
                "retentions_done",
                (long) retainers.size(),
                "retentions_beside_removals",
                overlapCount,
                "retentions_by_history_days",
                historyDays == null ? 0 : historyDays.finishRetentions());
    }

    private long drawOldestVersion() {
        OptionalLong priorVersion = removals.findVersionBeforeRunningRemovals();
        if (priorVersion.isPresent() && random.nextBoolean()) {
            return priorVersion.getAsLong();
        }
        List<Removal> doneRemovals = client.createHistory().removals();
        if (!doneRemovals.isEmpty() && Draws.drawChance(random, 0.3)) {
            return doneRemovals.getLast().getVersion() - random.nextInt(2);
        }
        return Draws.drawChance(random, 0.3)
                ? client.getObservedVersion()
                : client.getVersions().drawReadableVersion(random);
    }
}
