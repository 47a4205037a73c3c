package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.root.state.TimeSamples.RESOLUTION_MILLIS;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.TimeSamples;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records when the root's leader commits each version, and converts between times and versions, for one term. The times
 * travel in the entries that are appended anyway. Every version of the state has a time while {@link #getEpochMillis} is
 * present. Owned by the event loop.
 */
public final class VersionTimes {
    /** A caller's clock may be slightly ahead, so a time this close waits instead of being refused. */
    private static final long MAX_WAIT_MILLIS = 250;

    /** An idle leader logs the served time this often, so a change of the leader loses no more of it. */
    static final long MAX_IDLE_MILLIS = 60_000;

    /** A standby's lag can lack the time since the last entry if all of the root's replicas restart. */
    private static final long MAX_STANDBY_IDLE_MILLIS = 1000;

    /** With a short lifetime or history, it does so this many times in that duration. */
    private static final int IDLE_ENTRIES_PER_DURATION = 20;

    /** Beyond this count, every second commit is dropped from unlogged, and gets the time of the next one. */
    private static final int MAX_UNLOGGED_COUNT = 4096;

    private final RootState state;
    private final ClusterClock clusterClock;
    private final ServedClock clock;

    /** The served times of commits that the state lacks. */
    private List<VersionTime> unlogged;

    VersionTimes(ServerContext context, RootState state) {
        this.state = state;
        unlogged = new ArrayList<>(state.getTimes().listAppendTimes());
        clusterClock = new ClusterClock(context);
        clock = new ServedClock(context, state, clusterClock, this::rebaseUnlogged);
        if (getLastLoggedVersion() < state.getVersion()) {
            recordCommit();
        }
    }

    /** Returns the cluster's time, which is not before that of any version. It is absent until enough servers have reported their clocks. */
    public OptionalLong getEpochMillis() {
        clock.update();
        return clock.hasTime() ? OptionalLong.of(toEpochMillis(clock.getServedMillis())) : OptionalLong.empty();
    }

    /** Returns the newest readable version that was committed by epochMillis, or null if the first time is later. */
    public @Nullable VersionTime findVersion(long epochMillis) {
        return findLast(sample -> toEpochMillis(sample.epochMillis()) <= epochMillis);
    }

    /** Returns the newest readable version that is older than durationMillis by every clock, or null. */
    @Nullable
    VersionTime findDueVersion(long durationMillis) {
        long cutoffMillis = clock.computeCutoffMillis(durationMillis);
        return findLast(sample -> sample.epochMillis() <= cutoffMillis);
    }

    private @Nullable VersionTime findLast(Predicate<VersionTime> condition) {
        VersionTime found = state.getTimes().getSamples().findLast(condition);
        for (VersionTime sample : unlogged) {
            found = condition.test(sample) ? sample : found;
        }
        if (found == null) {
            return null;
        }
        long version = found.version();
        for (VersionGap gap : state.getMetadata().gaps().reversed()) {
            version = gap.contains(version) ? gap.lastReadableVersion() : version;
        }
        return new VersionTime(version, toEpochMillis(found.epochMillis()));
    }

    /** Returns a time by which version was committed. The state must have version, and {@link #getEpochMillis} must be present. */
    public long findTime(long version) {
        return toEpochMillis(findServedMillis(version));
    }

    long findServedMillis(long version) {
        VersionTime logged = state.getTimes().getSamples().findTime(version);
        return (logged != null
                        ? logged
                        : unlogged.stream()
                                .filter(sample -> sample.version() >= version)
                                .findFirst()
                                .orElseThrow())
                .epochMillis();
    }

    /** Returns the start of the last period before which every version is older than epochMillis, or 0. Requires what {@link #findTime} does. */
    long findPeriod(long epochMillis) {
        return findLastPeriod(version -> findTime(version) < epochMillis);
    }

    /** Like {@link #findPeriod}, for versions that are older than durationMillis by every clock. */
    long findDuePeriod(long durationMillis) {
        long cutoffMillis = clock.computeCutoffMillis(durationMillis);
        return findLastPeriod(version -> findServedMillis(version) < cutoffMillis);
    }

    private long findLastPeriod(LongPredicate isOld) {
        List<Long> periodVersions = state.getPeriodVersions();
        int count = TimeSamples.countWhile(periodVersions, version -> isOld.test(version - 1));
        long periodVersion = count == 0 ? 0 : periodVersions.get(count - 1);
        // An increment has no repeats, so each copied edge counts as seen at the last step of an import.
        ImportState imports = state.getImports();
        return imports.isReadOnly() || periodVersion <= imports.fenceVersion() ? 0 : periodVersion;
    }

    /** Returns for how long the first version after keptVersion has been older than durationMillis by the wall clock alone, or 0. */
    long computeDelayMillis(long durationMillis, long keptVersion) {
        OptionalLong nowMillis = getEpochMillis();
        if (nowMillis.isEmpty()) {
            return 0;
        }
        VersionTime due = findDueVersion(durationMillis);
        long version = Math.max(keptVersion, due == null ? 0 : due.version()) + 1;
        return version > state.getVersion()
                ? 0
                : Math.max(0, nowMillis.getAsLong() - findTime(version) - durationMillis);
    }

    /** readings has what the clock of each server with a recent report shows now. */
    public void handleClockReadings(long[] readings) {
        clusterClock.handleReadings(readings);
    }

    /** The gateway repeats a call that this leader cannot answer yet. */
    public void handleCall(Caller caller, TimeRequest request) {
        OptionalLong nowMillis = getEpochMillis();
        if (nowMillis.isEmpty() || request.minVersion() > state.getVersion()) {
            caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
            return;
        }
        switch (request) {
            case TimeRequest.FindVersion(long _, long epochMillis) ->
                runIfPast(caller, "time", epochMillis, nowMillis.getAsLong(), () -> answerVersion(caller, epochMillis));
            case TimeRequest.FindPeriod(long _, long epochMillis) ->
                runIfPast(
                        caller,
                        "lastSeenBefore",
                        epochMillis,
                        nowMillis.getAsLong(),
                        () -> caller.sendResult(findPeriod(epochMillis), Bytes.EMPTY));
            case TimeRequest.FindTimes(List<Long> versions) ->
                caller.sendResult(
                        0,
                        Bytes.wrap(new ByteWriter()
                                .writeList(versions, (version, output) -> output.writeVarint(findTime(version)))));
        }
    }

    /** The result is the list of the version, or an empty list with the first time as the value. */
    private void answerVersion(Caller caller, long epochMillis) {
        List<VersionTime> found = Stream.ofNullable(findVersion(epochMillis)).toList();
        caller.sendResult(
                found.isEmpty() ? findTime(0) : 0, Bytes.wrap(new ByteWriter().writeList(found, VersionTime::encode)));
    }

    private static void runIfPast(Caller caller, String name, long epochMillis, long nowMillis, Runnable answer) {
        if (epochMillis > nowMillis + MAX_WAIT_MILLIS) {
            caller.sendInvalid("%s=%s is in the future; the cluster's time is %s"
                    .formatted(name, Instant.ofEpochMilli(epochMillis), Instant.ofEpochMilli(nowMillis)));
        } else if (epochMillis > nowMillis) {
            caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
        } else {
            answer.run();
        }
    }

    /** Called for each entry of this leader. */
    void handleApplied(RootState.Changes changes) {
        unlogged.removeIf(sample -> sample.version() <= state.getTimes().getLastVersion());
        if (state.getVersion() > changes.previousVersion()) {
            recordCommit();
        }
    }

    /** Returns true if the last version has no logged time, or if the served time or its offsets must be logged. */
    boolean needsEntry() {
        clock.update();
        long idleMillis = clock.getServedMillis() - state.getTimes().getLastMillis();
        return clock.canLog()
                && (getLastLoggedVersion() < state.getVersion()
                        || idleMillis < 0
                        || hasUnloggedOffsets()
                        || (clock.isFinalized() && idleMillis >= computeMaxIdleMillis()));
    }

    /** Returns the last commands of the next entry. */
    List<RootCommand> createCommands() {
        clock.update();
        if (!clock.canLog()) {
            return List.of();
        }
        var record = new RootCommand.RecordTimes(clock.getServedMillis(), List.copyOf(unlogged));
        return hasUnloggedOffsets()
                ? List.of(new RootCommand.SetClockOffsets(clock.getOffsets()), record)
                : List.of(record);
    }

    private boolean hasUnloggedOffsets() {
        return !clock.getOffsets().equals(state.getTimes().getOffsets());
    }

    private long computeMaxIdleMillis() {
        return Stream.of(Setting.EDGE_LIFETIME_DAYS, Setting.HISTORY_DAYS)
                .flatMapToLong(setting -> state.getSettings().findMillis(setting).stream())
                .map(durationMillis -> durationMillis / IDLE_ENTRIES_PER_DURATION)
                .reduce(state.getImports().isReadOnly() ? MAX_STANDBY_IDLE_MILLIS : MAX_IDLE_MILLIS, Math::min);
    }

    private long getLastLoggedVersion() {
        List<VersionTime> appendTimes = state.getTimes().listAppendTimes();
        return appendTimes.isEmpty()
                ? state.getTimes().getLastVersion()
                : appendTimes.getLast().version();
    }

    long readServedMillis() {
        clock.update();
        return clock.getServedMillis();
    }

    /** Returns an upper bound on the monotonic time since servedMillis, without the downtimes. */
    long computeAgeMillis(long servedMillis) {
        clock.update();
        return clock.computeAgeMillis(servedMillis);
    }

    long toServedMillis(long epochMillis) {
        clock.update();
        return clock.getOffsets().toServedMillis(epochMillis);
    }

    boolean precedesUnknownDowntime(long servedMillis) {
        return clock.precedesUnknownDowntime(servedMillis);
    }

    long toEpochMillis(long servedMillis) {
        return clock.getOffsets().toEpochMillis(servedMillis);
    }

    private void recordCommit() {
        clock.update();
        if (unlogged.size() >= MAX_UNLOGGED_COUNT) {
            unlogged = IntStream.range(0, unlogged.size())
                    .filter(index -> (unlogged.size() - index) % 2 == 1)
                    .mapToObj(unlogged::get)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        TimeSamples.appendThinned(
                unlogged,
                new VersionTime(state.getVersion(), clock.getServedMillis()),
                RESOLUTION_MILLIS,
                clock.getOffsets());
    }

    private void rebaseUnlogged(LongUnaryOperator convertMillis) {
        unlogged.replaceAll(
                sample -> new VersionTime(sample.version(), convertMillis.applyAsLong(sample.epochMillis())));
    }
}
