package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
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
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.TimeSamples;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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

    /** Beyond this count, every second commit is dropped from unconverted, and gets the time of the next one. */
    private static final int MAX_UNCONVERTED_COUNT = 4096;

    /** A commit by this server's wall clock and by its monotonic clock. */
    private record Commit(long version, long ownMillis, long nanos) {}

    private final ServerContext context;
    private final RootState state;
    private final ClusterClock clock;

    /** Commit times that the state lacks, by the cluster's clock. */
    private final List<VersionTime> unlogged;

    /** Later commits, while the cluster's clock is unknown. */
    private List<Commit> unconverted = new ArrayList<>();

    VersionTimes(ServerContext context, RootState state) {
        this.context = context;
        this.state = state;
        clock = new ClusterClock(context);
        unlogged = new ArrayList<>(state.getTimes().listAppendTimes());
        if (state.getVersion()
                > (unlogged.isEmpty()
                        ? state.getTimes().getLastVersion()
                        : unlogged.getLast().version())) {
            recordCommit();
        }
    }

    /** Returns the cluster's time, which is not before that of any version. It is absent until enough servers have reported their clocks. */
    public OptionalLong getEpochMillis() {
        long clockMillis = convertTimes();
        return clockMillis == ClusterClock.UNKNOWN
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(clockMillis, getLastMillis(clockMillis)));
    }

    /** Returns the newest readable version that was committed by epochMillis, or null if the first time is later. */
    public @Nullable VersionTime findVersion(long epochMillis) {
        VersionTime found = state.getTimes().getSamples().findVersion(epochMillis);
        for (VersionTime sample : unlogged) {
            found = sample.epochMillis() <= epochMillis ? sample : found;
        }
        if (found == null) {
            return null;
        }
        long version = found.version();
        for (VersionGap gap : state.getMetadata().gaps().reversed()) {
            version = gap.contains(version) ? gap.lastReadableVersion() : version;
        }
        return new VersionTime(version, found.epochMillis());
    }

    /** Returns a time by which version was committed. The state must have version, and {@link #getEpochMillis} must be present. */
    public long findTime(long version) {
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
        List<Long> periodVersions = state.getPeriodVersions();
        int count = TimeSamples.countWhile(periodVersions, version -> findTime(version - 1) < epochMillis);
        long periodVersion = count == 0 ? 0 : periodVersions.get(count - 1);
        // An increment has no repeats, so each copied edge counts as seen at the last step of an import.
        ImportState imports = state.getImports();
        return imports.isReadOnly() || periodVersion <= imports.fenceVersion() ? 0 : periodVersion;
    }

    /** readings has what the clock of each server with a recent report shows now. */
    public void handleClockReadings(long[] readings) {
        VersionTime last = state.getTimes().getSamples().getLast();
        clock.handleReadings(readings, last == null ? 0 : last.epochMillis());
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
            convertTimes();
        }
    }

    /** Returns true if no entry so far has any time for the last version. */
    boolean needsEntry() {
        List<VersionTime> appendTimes = state.getTimes().listAppendTimes();
        long lastVersion = appendTimes.isEmpty()
                ? state.getTimes().getLastVersion()
                : appendTimes.getLast().version();
        return lastVersion < state.getVersion() && getEpochMillis().isPresent();
    }

    /** Returns the last command of the next entry, or null while the cluster's clock is unknown. */
    RootCommand.@Nullable RecordTimes createCommand() {
        long clockMillis = convertTimes();
        return clockMillis == ClusterClock.UNKNOWN
                ? null
                : new RootCommand.RecordTimes(clockMillis, List.copyOf(unlogged));
    }

    private void recordCommit() {
        long ownMillis = clock.readOwnMillis();
        if (!unconverted.isEmpty()
                && unconverted.getLast().ownMillis() / RESOLUTION_MILLIS == ownMillis / RESOLUTION_MILLIS) {
            unconverted.removeLast();
        } else if (unconverted.size() == MAX_UNCONVERTED_COUNT) {
            unconverted = IntStream.range(0, MAX_UNCONVERTED_COUNT / 2)
                    .mapToObj(index -> unconverted.get(2 * index + 1))
                    .collect(Collectors.toCollection(ArrayList::new));
        }
        unconverted.add(new Commit(state.getVersion(), ownMillis, context.getNanoTime()));
    }

    /** Returns the reading of the cluster's clock with which it has emptied unconverted, or UNKNOWN. */
    private long convertTimes() {
        long clockMillis = clock.readEpochMillis();
        if (clockMillis != ClusterClock.UNKNOWN && !unconverted.isEmpty()) {
            long ownMillis = clock.readOwnMillis();
            for (Commit commit : unconverted) {
                // A forward step of the wall clock must not make the commit older.
                long maxAgeMillis = Math.ceilDiv(context.getNanoTime() - commit.nanos(), MILLISECOND);
                long commitMillis = clockMillis - Math.clamp(ownMillis - commit.ownMillis(), 0, maxAgeMillis);
                TimeSamples.appendThinned(
                        unlogged,
                        new VersionTime(commit.version(), Math.max(commitMillis, getLastMillis(clockMillis))),
                        RESOLUTION_MILLIS);
            }
            unconverted.clear();
        }
        return clockMillis;
    }

    private long getLastMillis(long clockMillis) {
        long minMillis = state.getTimes().computeMinMillis(clockMillis);
        return unlogged.isEmpty()
                ? minMillis
                : Math.max(minMillis, unlogged.getLast().epochMillis());
    }
}
