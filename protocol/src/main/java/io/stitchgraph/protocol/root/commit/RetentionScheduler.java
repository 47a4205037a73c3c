package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.coordinator.OperationLeader;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.root.state.RootState;
import java.time.Duration;
import java.util.OptionalLong;

/** Starts the retentions that historyDays asks for, for one {@link RootLeader}. A late start only keeps more history. Owned by the event loop. */
final class RetentionScheduler {
    private static final long MAX_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

    /** A version stays for up to one interval beyond historyDays. */
    private static final int INTERVALS_PER_HISTORY = 10;

    private final RootState state;
    private final VersionTimes times;
    private final OperationLeader operations;

    RetentionScheduler(RootState state, VersionTimes times, OperationLeader operations) {
        this.state = state;
        this.times = times;
        this.operations = operations;
    }

    /** Called about twice a second. */
    void startDueRetention() {
        OptionalLong nowMillis = times.getEpochMillis();
        OptionalLong historyMillis = state.getSettings().findMillis(Setting.HISTORY_DAYS);
        if (nowMillis.isEmpty()
                || historyMillis.isEmpty()
                || state.getMetadata().restore() != null
                || state.getOperations().records().stream()
                        .anyMatch(record -> record.getKind() == OperationKind.RETENTION && !record.isEnded())) {
            return;
        }
        RetentionState last = state.getRemovals().retention();
        long intervalMillis = Math.min(MAX_INTERVAL_MILLIS, historyMillis.getAsLong() / INTERVALS_PER_HISTORY);
        // The last retention may have been an operator's, which has left versions that are now overdue.
        boolean isIntervalOver = last.startVersion() == 0
                || nowMillis.getAsLong() - times.findTime(last.startVersion()) >= intervalMillis;
        VersionTime oldest = times.findDueVersion(historyMillis.getAsLong());
        if (oldest != null
                && oldest.version() > getKeptVersion()
                && (isIntervalOver || hasDueVersion(historyMillis.getAsLong() + intervalMillis))) {
            long version = oldest.version();
            // A start with the name of a cancelled retention would count as its repeat.
            String name = "historyDays %d at revision %d"
                    .formatted(version, state.getOperations().revision());
            operations.logOwnChange(new OperationChange.Start(
                    new OperationRecord.Definition(OperationKind.RETENTION, name, Long.hashCode(version), version, 0),
                    null));
        }
    }

    /** Returns by how long the time that the cluster has not served delays a retention. */
    long computeDelayMillis() {
        OptionalLong historyMillis = state.getSettings().findMillis(Setting.HISTORY_DAYS);
        return historyMillis.isEmpty() ? 0 : times.computeDelayMillis(historyMillis.getAsLong(), getKeptVersion());
    }

    private boolean hasDueVersion(long durationMillis) {
        VersionTime due = times.findDueVersion(durationMillis);
        return due != null && due.version() > getKeptVersion();
    }

    /** Returns the last version up to which a retention would delete nothing. The starts of retentions are no reason for another. */
    private long getKeptVersion() {
        RetentionState last = state.getRemovals().retention();
        return Math.max(
                last.oldestVersion() >= last.lastChangeVersion() ? last.startVersion() : last.oldestVersion(),
                state.getMetadata().getOldestVersion());
    }
}
