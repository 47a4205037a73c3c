package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.protocol.coordinator.OperationLeader;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.RemovalDefinition;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.storage.edge.RemovalRule;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Starts the periods of expiry, and the removals that edgeLifetimeDays asks for, for one {@link RootLeader}. A late start
 * only makes edges stay longer. Owned by the event loop.
 */
final class ExpiryScheduler {
    /** A time may be rounded down by a week. The last day is for a start that has to wait. */
    private static final long MAX_DEFAULT_PERIOD_MILLIS = Duration.ofDays(6).toMillis();

    /** An edge stays for up to one period beyond its lifetime. */
    private static final int PERIODS_PER_LIFETIME = 10;

    private final RootState state;
    private final VersionTimes times;
    private final Consumer<RootCommand> commandQueue;
    private final OperationLeader operations;

    /** The number of periods once every queued command has been applied. */
    private int queuedPeriodCount;

    /** The last period whose routine removal is known to be done. */
    private long expiredPeriodVersion;

    ExpiryScheduler(
            RootState state, VersionTimes times, Consumer<RootCommand> commandQueue, OperationLeader operations) {
        this.state = state;
        this.times = times;
        this.commandQueue = commandQueue;
        this.operations = operations;
    }

    /** Called about twice a second. mayRemove is false while a step of an import is in flight. */
    void startDueWork(boolean mayRemove) {
        OptionalLong nowMillis = times.getEpochMillis();
        if (nowMillis.isEmpty() || queuedPeriodCount > state.getPeriodVersions().size()) {
            return;
        }
        OptionalLong lifetimeMillis = state.getSettings().findMillis(Setting.EDGE_LIFETIME_DAYS);
        long periodMillis = getPeriodMillis();
        long periodVersion = state.getPeriodVersions().isEmpty()
                ? 0
                : state.getPeriodVersions().getLast();
        boolean isPeriodDue = state.getVersion() > periodVersion
                && nowMillis.getAsLong() / periodMillis > times.findTime(periodVersion) / periodMillis;
        // The edge stores compact the writes of a period that has ended, which a running expiry may still need.
        if (isPeriodDue && !state.getRemovals().hasUnfinishedExpiry()) {
            queuedPeriodCount = state.getPeriodVersions().size() + 1;
            commandQueue.accept(new RootCommand.StartPeriod());
        }
        if (mayRemove) {
            lifetimeMillis.ifPresent(
                    millis -> expirePeriods(times.findDuePeriod(millis), nowMillis.getAsLong() / periodMillis));
        }
    }

    /** Returns by how long the time that the cluster has not served delays an expiry beyond the period that any edge may stay. */
    long computeDelayMillis() {
        OptionalLong lifetimeMillis = state.getSettings().findMillis(Setting.EDGE_LIFETIME_DAYS);
        return lifetimeMillis.isEmpty() || state.getImports().isReadOnly()
                ? 0
                : times.computeDelayMillis(
                        lifetimeMillis.getAsLong() + getPeriodMillis(),
                        state.getImports().fenceVersion());
    }

    private long getPeriodMillis() {
        long lifetimeMillis =
                state.getSettings().findMillis(Setting.EDGE_LIFETIME_DAYS).orElse(Long.MAX_VALUE);
        return state.getSettings()
                .findMillis(Setting.EXPIRY_PERIOD_DAYS)
                .orElse(Math.min(MAX_DEFAULT_PERIOD_MILLIS, lifetimeMillis / PERIODS_PER_LIFETIME));
    }

    /**
     * The name makes each period's removal happen once, whoever leads. If it fails, it is repeated once periodNumber, the
     * cluster's time divided by the length of a period, has changed.
     */
    private void expirePeriods(long periodVersion, long periodNumber) {
        if (periodVersion <= expiredPeriodVersion || state.getRemovals().hasUnfinishedExpiry()) {
            return;
        }
        String namePrefix = "edgeLifetimeDays " + periodVersion + " ";
        // Release 0.6.0 has no periodNumber in the name.
        if (state.getRemovals().ended().stream()
                .anyMatch(record -> record.state() == OperationRecord.State.DONE
                        && (record.definition().name() + " ").startsWith(namePrefix))) {
            expiredPeriodVersion = periodVersion;
            return;
        }
        byte[] removal = new RemovalDefinition(
                        new RemovalRule.Expiry(periodVersion),
                        /* blocks= */ false,
                        /* removesIsolatedNodes= */ true,
                        /* isDryRun= */ false)
                .encodeBytes();
        var start = new OperationChange.StartRemoval(
                new OperationRecord.Definition(
                        OperationKind.REMOVAL,
                        namePrefix + "in period " + periodNumber,
                        Long.hashCode(periodVersion),
                        0,
                        0),
                removal);
        if (state.getRemovals().findEnded(start) == null) {
            operations.logOwnChange(start);
        }
    }
}
