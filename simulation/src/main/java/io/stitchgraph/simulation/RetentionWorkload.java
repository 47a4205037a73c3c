package io.stitchgraph.simulation;

import io.stitchgraph.oracle.Removal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Retentions beside a {@link Workload}, at the newest version, at a removal, or at an older version. */
final class RetentionWorkload {
    private static final int MAX_RUNNING_COUNT = 2;
    private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(2);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final RemovalWorkload removals;
    private final SplittableRandom random;
    private final List<Retainer> retainers = new ArrayList<>();
    private boolean isStopped;

    RetentionWorkload(GraphCluster cluster, RecordingClient client, RemovalWorkload removals, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.removals = removals;
        this.random = random;
    }

    void startRetentions() {
        cluster.getScheduler().schedule(Draws.drawMillis(random, 300, 5_000).toNanos(), () -> {
            if (isStopped) {
                return;
            }
            // One request at a time is prepared, because the next could delete what this one still exports.
            if (retainers.stream().allMatch(retainer -> retainer.findStatus() != null)
                    && retainers.stream().filter(retainer -> !retainer.isDone()).count() < MAX_RUNNING_COUNT) {
                long oldestVersion = drawOldestVersion();
                retainers.add(new Retainer(
                        cluster,
                        client,
                        random,
                        "retention" + retainers.size(),
                        oldestVersion,
                        removals.prepareRetention(oldestVersion)));
            }
            startRetentions();
        });
    }

    void stopRetentions() {
        isStopped = true;
    }

    /** Waits on a healthy cluster until every retention is done, and returns their number. */
    long finishRetentions() {
        cluster.waitUntil(
                () -> "these retentions are done: "
                        + retainers.stream()
                                .filter(retainer -> !retainer.isDone())
                                .toList(),
                FINISH_TIMEOUT,
                () -> retainers.stream().allMatch(Retainer::isDone));
        return retainers.size();
    }

    private long drawOldestVersion() {
        List<Removal> doneRemovals = client.createHistory().removals();
        if (!doneRemovals.isEmpty() && Draws.drawChance(random, 0.3)) {
            return doneRemovals.getLast().getVersion() - random.nextInt(2);
        }
        return Draws.drawChance(random, 0.3)
                ? client.getObservedVersion()
                : client.getVersions().drawReadableVersion(random);
    }
}
