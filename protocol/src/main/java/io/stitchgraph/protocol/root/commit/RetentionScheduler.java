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
        if (last.startVersion() > 0 && nowMillis.getAsLong() - times.findTime(last.startVersion()) < intervalMillis) {
            return;
        }
        VersionTime oldest = times.findVersion(nowMillis.getAsLong() - historyMillis.getAsLong());
        // The versions in which retentions have started are no reason for another.
        long keptVersion =
                last.oldestVersion() >= last.lastChangeVersion() ? last.startVersion() : last.oldestVersion();
        if (oldest != null
                && oldest.version() > Math.max(keptVersion, state.getMetadata().getOldestVersion())) {
            long version = oldest.version();
            // A start with the name of a cancelled retention would count as its repeat.
            String name = "historyDays %d at revision %d"
                    .formatted(version, state.getOperations().revision());
            operations.logOwnChange(new OperationChange.Start(
                    new OperationRecord.Definition(OperationKind.RETENTION, name, Long.hashCode(version), version, 0),
                    null));
        }
    }
}
