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

    /** The last period whose routine removal is known to have been accepted. */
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
        long periodMillis = state.getSettings()
                .findMillis(Setting.EXPIRY_PERIOD_DAYS)
                .orElse(Math.min(
                        MAX_DEFAULT_PERIOD_MILLIS, lifetimeMillis.orElse(Long.MAX_VALUE) / PERIODS_PER_LIFETIME));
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
            lifetimeMillis.ifPresent(millis -> expirePeriods(times.findPeriod(nowMillis.getAsLong() - millis)));
        }
    }

    /** The name makes each period's removal happen once, whoever leads. If it fails, the next one takes its edges. */
    private void expirePeriods(long periodVersion) {
        if (periodVersion <= expiredPeriodVersion) {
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
                        OperationKind.REMOVAL, "edgeLifetimeDays " + periodVersion, Long.hashCode(periodVersion), 0, 0),
                removal);
        if (state.getOperations().findByName(start.definition()) != null
                || state.getRemovals().findEnded(start) != null) {
            expiredPeriodVersion = periodVersion;
        } else if (!state.getRemovals().hasUnfinishedExpiry()) {
            operations.logOwnChange(start);
        }
    }
}
