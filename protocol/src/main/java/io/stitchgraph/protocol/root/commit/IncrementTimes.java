package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.root.state.RootState;

/**
 * Tells when a standby's increments were read from its source, for one {@link RootLeader}. The log has served times, which
 * no wrong clock can put ahead, and callers get the cluster's wall clock. An unsure time is rounded down, so the lag is never
 * too small. Owned by the event loop.
 */
final class IncrementTimes {
    private final ServerContext context;
    private final RootState state;
    private final VersionTimes times;

    /** The state keeps the maximum of each time, so it cannot replace one that release 0.6.0 has logged too late. These can. */
    private long appliedMillis;

    private long pendingMillis;

    /** appliedMillis by the monotonic clock, which also runs while the cluster's time is slowed. */
    private long appliedNanos;

    private ImportState lastImports;

    IncrementTimes(ServerContext context, RootState state, VersionTimes times) {
        this.context = context;
        this.state = state;
        this.times = times;
        lastImports = state.getImports();
        setAppliedMillis(lastImports.applied().timeMillis());
        pendingMillis = lastImports.pending().timeMillis();
        // The wall clocks of two leaders may differ, so they need not show the time since the last entry.
        long loggedAgeNanos = (state.getTimes().getLastMillis() - appliedMillis) * MILLISECOND;
        if (appliedMillis != 0 && state.getTimeEntryNanos() - loggedAgeNanos - appliedNanos < 0) {
            appliedNanos = state.getTimeEntryNanos() - loggedAgeNanos;
        }
    }

    /** Returns step as it is logged. A readTimeMillis in the future comes from a clock that has since been corrected. */
    ImportStep convertStep(ImportStep step) {
        if (!(step instanceof ImportStep.Begin begin)) {
            return step;
        }
        long servedMillis = times.toServedMillis(begin.readTimeMillis());
        return new ImportStep.Begin(
                begin.importId(),
                begin.clusterId(),
                begin.afterVersion(),
                begin.version(),
                begin.isStandby(),
                servedMillis <= times.readServedMillis() ? servedMillis : 0);
    }

    /** Follows each step that {@link #convertStep} has returned, once it is applied or refused. */
    void handleApplied(ImportStep step) {
        ImportState imports = state.getImports();
        if (step instanceof ImportStep.Begin begin && begin.importId() == imports.importId()) {
            pendingMillis = Math.max(pendingMillis, begin.readTimeMillis());
        } else if (step instanceof ImportStep.Finish finish && finish.importId() == lastImports.importId()) {
            if (pendingMillis > appliedMillis) {
                setAppliedMillis(pendingMillis);
            }
            pendingMillis = 0;
        }
        lastImports = imports;
    }

    /** Also precedes each step, after which a wrong time could pass for a right one. */
    void discardWrongTimes() {
        if (!isPlausible(appliedMillis)) {
            setAppliedMillis(times.findServedMillis(0));
        }
        if (!isPlausible(pendingMillis)) {
            pendingMillis = times.findServedMillis(0);
        }
    }

    ImportRequest.Answer createAnswer(String refusal) {
        discardWrongTimes();
        ImportState imports = state.getImports();
        long nowMillis = times.toEpochMillis(times.readServedMillis());
        long appliedTimeMillis =
                toEpochMillis(Math.min(appliedMillis, imports.applied().timeMillis()));
        if (imports.isReadOnly()) {
            long ageMillis = (context.getNanoTime() - appliedNanos) / MILLISECOND;
            appliedTimeMillis = Math.min(appliedTimeMillis, nowMillis - ageMillis + VersionTime.RESOLUTION_MILLIS);
        }
        long pendingTimeMillis =
                toEpochMillis(Math.min(pendingMillis, imports.pending().timeMillis()));
        return new ImportRequest.Answer(imports.withTimes(appliedTimeMillis, pendingTimeMillis), nowMillis, refusal);
    }

    /** An increment is read before its steps are committed. */
    private boolean isPlausible(long servedMillis) {
        return servedMillis == 0
                || servedMillis <= times.findServedMillis(state.getImports().fenceVersion());
    }

    private void setAppliedMillis(long servedMillis) {
        appliedMillis = servedMillis;
        long ageMillis = servedMillis == 0 ? 0 : times.computeAgeMillis(servedMillis);
        appliedNanos = context.getNanoTime() - ageMillis * MILLISECOND;
    }

    /** An unknown downtime may have any length, so what precedes it gets the earliest time. */
    private long toEpochMillis(long servedMillis) {
        if (servedMillis == 0) {
            return 0;
        }
        return times.precedesUnknownDowntime(servedMillis) ? 1 : times.toEpochMillis(servedMillis);
    }
}
