package io.stitchgraph.replication.host;

import io.stitchgraph.replication.checkpoint.CheckpointStore;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.log.LogStore;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes from a server's log, checkpoints and archive every byte that is in neither the present state of a group nor a
 * later entry. It takes a new checkpoint of each group, and then replaces the segments. Its owner polls it, on the event loop.
 */
public final class FilePurge {
    private enum Step {
        CHECKPOINTS,
        SEGMENTS,
        SYNCS
    }

    private final Map<Integer, GroupReplica> replicas;
    private final LogStore store;
    private final CheckpointStore checkpoints;
    private final Map<StateMachineDriver, Long> restoreCounts;
    private final Set<String> oldCheckpointNames;
    private Step step = Step.CHECKPOINTS;
    private int pendingSyncCount;

    FilePurge(Map<Integer, GroupReplica> replicas, LogStore store, CheckpointStore checkpoints) {
        this.replicas = replicas;
        this.store = store;
        this.checkpoints = checkpoints;
        restoreCounts = collectRestoreCounts();
        oldCheckpointNames = checkpoints.listNames();
    }

    /** Returns true if a replica has since been started, stopped or restored, so that this purge proves nothing. */
    public boolean isOutdated() {
        return !restoreCounts.equals(collectRestoreCounts());
    }

    /** Does what is due. Returns what the purge waits for, or null once it is complete and durable. */
    public @Nullable String advancePurge() {
        if (step == Step.CHECKPOINTS) {
            String wait = replaceCheckpoints();
            if (wait != null) {
                return wait;
            }
            for (GroupReplica replica : replicas.values()) {
                replica.getDriver().getArchive().deleteArchive(addPendingSync());
            }
            checkpoints.syncDeletions(addPendingSync());
            store.expireSegments();
            step = Step.SEGMENTS;
        }
        if (step == Step.SEGMENTS && store.deleteStaleSegments(() -> pendingSyncCount--)) {
            pendingSyncCount++;
            step = Step.SYNCS;
        }
        return step == Step.SYNCS && pendingSyncCount == 0 ? null : "is replacing its log segments";
    }

    private @Nullable String replaceCheckpoints() {
        boolean hasNewCheckpoints = true;
        for (GroupLog log : store.getStoredLogs()) {
            if (!replicas.containsKey(log.getGroupId())) {
                return "has yet to delete a replica that has moved away";
            }
            if (log.getCheckpoint().isInitial()
                    || oldCheckpointNames.contains(log.getCheckpoint().name())) {
                log.requestCheckpoint();
                hasNewCheckpoints = false;
            }
        }
        return hasNewCheckpoints && Collections.disjoint(oldCheckpointNames, checkpoints.listNames())
                ? null
                : "is replacing its checkpoints";
    }

    private Runnable addPendingSync() {
        pendingSyncCount++;
        return () -> pendingSyncCount--;
    }

    private Map<StateMachineDriver, Long> collectRestoreCounts() {
        return replicas.values().stream()
                .map(GroupReplica::getDriver)
                .collect(Collectors.toMap(driver -> driver, StateMachineDriver::getRestoreCount));
    }
}
