package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.root.commit.ClusterClock.TOLERANCE_MILLIS;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import io.stitchgraph.protocol.root.commit.ClusterClock.Support;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.TimeSamples;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root's served time and its {@link ClockOffsets}, for one term. The served time continues the last logged one at the
 * pace of this server's monotonic clock, so no wall clock can make a version old. A step of the wall clocks changes only the
 * offsets. docs/internals/times.md has the rules. Owned by the event loop.
 *
 * <p>Before cluster version 7 no offset can be logged. Each jump is then <em>folded</em> into the served time.
 */
final class ServedClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServedClock.class);

    /** The served time follows the wall clock while that stays this close to the monotonic clock. */
    private static final long MAX_DRIFT_MILLIS = 1000;

    /** A leader reads the clock twice a second. A longer interval counts only as far as its wall clock confirms it. */
    private static final long MAX_INTERVAL_MILLIS = 5000;

    /** How long a wall clock must last before it is believed without other evidence. */
    private static final Duration PROBATION = Duration.ofHours(1);

    private static final long MIN_UNDO_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final long MAX_UNDO_MILLIS = Duration.ofDays(1).toMillis();

    private final ServerContext context;
    private final RootState state;
    private final ClusterClock clock;
    private final Consumer<LongUnaryOperator> onRebase;
    private final long termStartNanos;

    /** The first served time of this term. Its downtime, if any, lies just before. */
    private final long termStartMillis;

    private final FoldedAges foldedAges = new FoldedAges();

    private ClockOffsets offsets;

    /** The offsets without the jump that only this server's clock, or half of the clocks, support. */
    private ClockOffsets confirmedOffsets;

    private long servedMillis;

    /** The served time by the monotonic clock alone, at updateNanos. */
    private long monotonicMillis;

    private long updateNanos;
    private ClusterClock.Reading reading;
    private long ownMillis;

    /** For how long the wall clock has been behind the cluster's time. */
    private long behindDurationMillis;

    /** The sum of the steps that this term has seen and folded, which no deletion counts. */
    private long foldedMillis;

    /** How far the last median was ahead of the cluster's time. */
    private long medianStepMillis;

    /** The last served time at which it ran at half speed, and the part of a millisecond that it has left over. */
    private long slowedMillis;

    private long slowedRemainder;

    /** Whether a clock has differed from the log before the first median of this term. */
    private boolean hasStepped;

    private boolean isConfirmed;
    private boolean hasTime;

    /** @param onRebase receives the conversion of the served times that are not logged yet, when a jump is folded */
    ServedClock(ServerContext context, RootState state, ClusterClock clock, Consumer<LongUnaryOperator> onRebase) {
        this.context = context;
        this.state = state;
        this.clock = clock;
        this.onRebase = onRebase;
        offsets = state.getTimes().getOffsets();
        confirmedOffsets = offsets;
        termStartMillis = state.getTimes().getLastMillis() + 1;
        servedMillis = termStartMillis;
        monotonicMillis = termStartMillis;
        termStartNanos = context.getNanoTime();
        updateNanos = termStartNanos;
        ownMillis = clock.readOwnMillis();
        reading = new ClusterClock.Reading(ownMillis, Support.UNKNOWN);
    }

    long getServedMillis() {
        return servedMillis;
    }

    ClockOffsets getOffsets() {
        return offsets;
    }

    /** Returns true once other servers' clocks have been compared, so that times may be answered. */
    boolean hasTime() {
        return hasTime;
    }

    /** A time that no other clock has confirmed may be logged only with its offset, which a later leader can correct. */
    boolean canLog() {
        return hasTime || canLogOffsets();
    }

    /** Returns true if servedMillis is from an earlier term, and the clocks have been behind the log since this one began. */
    boolean precedesUnknownDowntime(long servedMillis) {
        return !isConfirmed && behindDurationMillis > 0 && servedMillis < termStartMillis;
    }

    boolean isFinalized() {
        return state.getClusterVersion() >= ClusterVersionRange.RELEASE_070;
    }

    /** Returns the last served time that is durationMillis ago by both the monotonic clocks and the wall clock. */
    long computeCutoffMillis(long durationMillis) {
        long cutoffMillis = computeMonotonicCutoffMillis(durationMillis);
        cutoffMillis -= Math.max(
                offsets.sumDecreasesMillis(cutoffMillis),
                offsets.undoCorrection(servedMillis).sumDecreasesMillis(cutoffMillis));
        long epochMillis = offsets.toEpochMillis(monotonicMillis) + medianStepMillis;
        return cutoffMillis - Math.max(0, offsets.toEpochMillis(cutoffMillis) - (epochMillis - durationMillis));
    }

    /** Only the times since the finalization, and those of this term, are known to have no uncounted step. */
    private long computeMonotonicCutoffMillis(long durationMillis) {
        long nowMillis = Math.min(servedMillis, monotonicMillis);
        long finalizationMillis = state.getTimes().getFinalizationMillis();
        long foldedEndMillis = finalizationMillis == 0 ? nowMillis : Math.min(finalizationMillis, nowMillis);
        if (nowMillis - foldedEndMillis >= durationMillis) {
            return nowMillis - durationMillis;
        }
        long cutoffMillis = foldedAges.findCutoffMillis(
                state.getTimes().getSamples(),
                foldedEndMillis,
                nowMillis - foldedEndMillis,
                durationMillis,
                updateNanos);
        return (updateNanos - termStartNanos) / MILLISECOND >= durationMillis
                ? Math.max(cutoffMillis, nowMillis - durationMillis - foldedMillis)
                : cutoffMillis;
    }

    /** Returns an upper bound on the monotonic time since the served time earlierMillis of this term. */
    long computeAgeMillis(long earlierMillis) {
        return (servedMillis - earlierMillis) * (earlierMillis <= slowedMillis ? 2 : 1);
    }

    /** Reads the clocks. Every getter reflects the last call. */
    void update() {
        long elapsedMillis = advanceMonotonicTime();
        reading = clock.readClock((isConfirmed ? offsets : confirmedOffsets).toEpochMillis(monotonicMillis));
        boolean hasMajority = reading.support() == Support.MAJORITY;
        long epochMillis = reading.epochMillis();
        if (isConfirmed && !hasMajority) {
            if (Math.abs(computeStepMillis(epochMillis)) > MAX_DRIFT_MILLIS) {
                epochMillis = offsets.toEpochMillis(monotonicMillis);
            }
        } else if (!isConfirmed && Math.abs(computeStepMillis(epochMillis)) > MAX_DRIFT_MILLIS) {
            offsets = confirmedOffsets;
            hasStepped = true;
            if (computeStepMillis(epochMillis) < 0) {
                // A jump may yet be put at the term's start, so no sample of this term may replace one of the last.
                monotonicMillis = Math.max(monotonicMillis, termStartMillis + TimeSamples.RESOLUTION_MILLIS);
                servedMillis = Math.max(servedMillis, monotonicMillis);
            }
        }
        // Versions that a wrong clock has dated would lack a short downtime that counted as drift after them.
        if (computeStepMillis(epochMillis) > (hasStepped && !isConfirmed ? 0 : MAX_DRIFT_MILLIS)) {
            addJump(epochMillis);
        }
        if (computeStepMillis(epochMillis) < -TOLERANCE_MILLIS) {
            handleClockBehind(epochMillis, elapsedMillis, hasMajority);
        } else {
            behindDurationMillis = 0;
            boolean isBehind = computeStepMillis(epochMillis) < -MAX_DRIFT_MILLIS;
            if (isBehind) {
                runAtHalfSpeed(elapsedMillis);
            }
            servedMillis = Math.max(servedMillis, epochMillis - offsets.getLastOffsetMillis());
            if (isBehind || (hasMajority && !isConfirmed)) {
                monotonicMillis = servedMillis;
            }
            isConfirmed |= hasMajority;
        }
        if (canLogOffsets()) {
            hasTime |= reading.support() != Support.UNKNOWN;
        } else if (hasMajority) {
            foldJump();
            isConfirmed = true;
            hasTime = true;
        }
        if (hasMajority || (!isConfirmed && reading.support() == Support.HALF)) {
            medianStepMillis = computeStepMillis(epochMillis);
        }
    }

    /** The first time of a cluster is folded too, so that the served time starts at the wall clock. */
    private boolean canLogOffsets() {
        return isFinalized() && (hasTime || termStartMillis > 1);
    }

    private long advanceMonotonicTime() {
        long elapsedMillis = (context.getNanoTime() - updateNanos) / MILLISECOND;
        updateNanos += elapsedMillis * MILLISECOND;
        long previousOwnMillis = ownMillis;
        ownMillis = clock.readOwnMillis();
        long countedMillis = elapsedMillis > MAX_INTERVAL_MILLIS
                ? Math.clamp(ownMillis - previousOwnMillis, 0, elapsedMillis)
                : elapsedMillis;
        monotonicMillis += countedMillis;
        return countedMillis;
    }

    /** Returns how far epochMillis is ahead of the cluster's time. */
    private long computeStepMillis(long epochMillis) {
        return epochMillis - offsets.getLastOffsetMillis() - monotonicMillis;
    }

    /** Returns true if the clocks have stepped to the overruled offsets, which then apply again. */
    private boolean undoCorrection(long epochMillis) {
        ClockOffsets restored = offsets.undoCorrection(servedMillis);
        long changeMillis = restored.getLastOffsetMillis() - offsets.getLastOffsetMillis();
        long restMillis = computeStepMillis(epochMillis) - changeMillis;
        // An ordinary downtime looks like a small step forward. The rest of a large one may be the downtime of a
        // restart.
        boolean isStep = isConfirmed || changeMillis < 0 || changeMillis >= MAX_UNDO_MILLIS;
        if (!isStep
                || Math.abs(changeMillis) <= TOLERANCE_MILLIS
                || restMillis < -2 * MAX_DRIFT_MILLIS
                || restMillis > 2 * MAX_DRIFT_MILLIS + Math.abs(changeMillis) / 100) {
            return false;
        }
        LOGGER.warn(
                "The servers' clocks have returned to the times that a correction had overruled, which apply again");
        offsets = restored;
        return true;
    }

    /** The time keeps advancing, so that versions and increments can be told apart. */
    private void runAtHalfSpeed(long elapsedMillis) {
        slowedRemainder += Math.min(elapsedMillis, MAX_DRIFT_MILLIS);
        servedMillis += slowedRemainder / 2;
        slowedRemainder %= 2;
        monotonicMillis = servedMillis;
        slowedMillis = servedMillis;
    }

    private void addJump(long epochMillis) {
        if (undoCorrection(epochMillis) && computeStepMillis(epochMillis) <= MAX_DRIFT_MILLIS) {
            return;
        }
        if (isConfirmed) {
            servedMillis = Math.max(servedMillis + 1, monotonicMillis);
            if (computeStepMillis(epochMillis) > TOLERANCE_MILLIS) {
                LOGGER.warn(
                        "The servers' clocks have stepped forward from {} to {}. Expiry and historyDays do not count that time",
                        Instant.ofEpochMilli(offsets.toEpochMillis(monotonicMillis)),
                        Instant.ofEpochMilli(epochMillis));
            }
        }
        offsets = offsets.withOffset(isConfirmed ? servedMillis : termStartMillis, epochMillis - monotonicMillis);
    }

    /** The cluster's time first runs on, which is exact if the step is an error, and later at half speed until the clocks reach it. */
    private void handleClockBehind(long epochMillis, long elapsedMillis, boolean hasMajority) {
        if (hasMajority) {
            if (behindDurationMillis == 0 && elapsedMillis > 0) {
                LOGGER.warn(
                        "The servers' clocks show {}, but the cluster's time has reached {}",
                        Instant.ofEpochMilli(epochMillis),
                        Instant.ofEpochMilli(offsets.toEpochMillis(monotonicMillis)));
            }
            behindDurationMillis += elapsedMillis;
            if (undoCorrection(epochMillis) || correctJump(epochMillis) || correctFoldedJump(epochMillis)) {
                LOGGER.warn(
                        "The times since the clocks jumped ahead are corrected to end at {}",
                        Instant.ofEpochMilli(epochMillis));
                confirmedOffsets = offsets;
                isConfirmed = true;
                return;
            }
        }
        if (behindDurationMillis < -computeStepMillis(epochMillis)) {
            servedMillis = Math.max(servedMillis, monotonicMillis);
        } else {
            runAtHalfSpeed(elapsedMillis);
        }
    }

    /**
     * Only a jump can have put the cluster's time ahead. The clock overrules it at once if it has returned to the offset from
     * before that jump, and otherwise once it has lasted longer than the clock that followed the jump.
     */
    private boolean correctJump(long epochMillis) {
        long offsetMillis = epochMillis - monotonicMillis;
        int index = offsets.entries().size();
        while (index > 0 && offsets.getOffsetMillis(index - 1) > offsetMillis + MAX_DRIFT_MILLIS) {
            index--;
        }
        long restMillis = offsetMillis - offsets.getOffsetMillis(index - 1);
        if (index == offsets.entries().size() || restMillis < -MAX_DRIFT_MILLIS) {
            return false;
        }
        long startMillis = offsets.entries().get(index).startMillis();
        long behindMillis = -computeStepMillis(epochMillis);
        long overruledMillis = servedMillis - startMillis - behindDurationMillis;
        long laterJumpsMillis = offsets.getLastOffsetMillis() - offsets.getOffsetMillis(index);
        boolean hasReturned = restMillis <= TOLERANCE_MILLIS && overruledMillis <= behindMillis;
        // Restarts during an error leave small jumps. The end of an error is unlikely to take back one large jump and a
        // part of another.
        boolean isPlausible = Math.min(laterJumpsMillis, restMillis) <= behindMillis / 100;
        if (!hasReturned && behindDurationMillis < overruledMillis + (isPlausible ? 0 : PROBATION.toMillis())) {
            return false;
        }
        long undoMillis = hasReturned ? MIN_UNDO_MILLIS + overruledMillis : MAX_UNDO_MILLIS;
        offsets =
                offsets.withCorrection(startMillis, offsetMillis + Math.max(0, -restMillis), servedMillis + undoMillis);
        return true;
    }

    /** A folded jump is a gap between two samples, and so is a time without writes. A correction that cannot be undone therefore waits for the probation. */
    private boolean correctFoldedJump(long epochMillis) {
        TimeSamples samples = state.getTimes().getSamples();
        VersionTime before = samples.findLast(sample -> offsets.toEpochMillis(sample.epochMillis()) <= epochMillis);
        if (before == null
                || (isFinalized() && before.epochMillis() >= state.getTimes().getFinalizationMillis())) {
            return false;
        }
        VersionTime after = samples.findTime(before.version() + 1);
        long startMillis = after == null ? servedMillis : after.epochMillis();
        long behindMillis = -computeStepMillis(epochMillis);
        boolean hasReturned = Math.abs(behindMillis - foldedMillis) <= TOLERANCE_MILLIS;
        if (!hasReturned && startMillis + epochMillis - monotonicMillis < offsets.toEpochMillis(before.epochMillis())) {
            return false;
        }
        long overruledMillis = servedMillis - startMillis - behindDurationMillis;
        if (!hasReturned && behindDurationMillis < overruledMillis + (isFinalized() ? 0 : PROBATION.toMillis())) {
            return false;
        }
        if (isFinalized()) {
            offsets =
                    offsets.withCorrection(startMillis, epochMillis - monotonicMillis, servedMillis + MAX_UNDO_MILLIS);
            return true;
        }
        // The next entry clamps the logged times if they are over a day ahead. Otherwise the time runs at half speed.
        long minMillis = Math.max(epochMillis, state.getTimes().computeMinMillis(epochMillis));
        if (monotonicMillis - minMillis <= TOLERANCE_MILLIS) {
            behindDurationMillis = Math.max(behindDurationMillis, behindMillis);
            return false;
        }
        foldedMillis = Math.max(0, foldedMillis - (monotonicMillis - minMillis));
        foldedAges.clearCache();
        behindDurationMillis = minMillis - epochMillis;
        servedMillis = minMillis;
        monotonicMillis = minMillis;
        onRebase.accept(millis -> Math.min(millis, minMillis));
        return true;
    }

    private void foldJump() {
        long jumpMillis = offsets.getLastOffsetMillis();
        if (jumpMillis != 0) {
            onRebase.accept(offsets::toEpochMillis);
            foldedMillis += hasTime ? jumpMillis : 0;
            servedMillis += jumpMillis;
            monotonicMillis += jumpMillis;
            offsets = ClockOffsets.NONE;
        }
    }
}
