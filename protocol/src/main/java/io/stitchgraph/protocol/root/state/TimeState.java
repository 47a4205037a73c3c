package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of the root's replicated state that gives each version its time. An entry is committed only after it has been
 * written, so its commit time arrives with a later entry. Until then its append time stands in, which a new leader adopts.
 * All times are served times, which {@link #getOffsets} converts. Owned by the event loop.
 */
public final class TimeState {
    /** An append time that goes back by more than this clamps the samples. A leader proposes one only before cluster version 7. */
    private static final long MAX_CLOCK_STEP_MILLIS = Duration.ofDays(1).toMillis();

    private final TimeSamples samples;

    /** The append times of the versions after the last sample. */
    private final List<VersionTime> appendTimes;

    /** The last append time from cluster version 7 on, or 0. It advances while there are no versions. */
    private long servedMillis;

    /** The first append time from cluster version 7 on, or 0. Earlier samples are readings of the wall clock. */
    private long finalizationMillis;

    TimeState() {
        this(new TimeSamples(), List.of());
    }

    private TimeState(TimeSamples samples, List<VersionTime> appendTimes) {
        this.samples = samples;
        this.appendTimes = new ArrayList<>(appendTimes);
    }

    static TimeState decode(ByteReader reader, boolean hasServedTime) {
        var state = new TimeState(TimeSamples.decode(reader), reader.readList(VersionTime::decode));
        if (hasServedTime) {
            state.servedMillis = reader.readVarint();
            state.finalizationMillis = reader.readVarint();
            state.samples.setOffsets(ClockOffsets.decode(reader));
        }
        return state;
    }

    void encode(ByteWriter writer, boolean hasServedTime) {
        samples.encode(writer);
        writer.writeList(appendTimes, VersionTime::encode);
        if (hasServedTime) {
            getOffsets().encode(writer.writeVarint(servedMillis).writeVarint(finalizationMillis));
        }
    }

    TimeState copy() {
        var copy = new TimeState(samples.copy(), appendTimes);
        copy.servedMillis = servedMillis;
        copy.finalizationMillis = finalizationMillis;
        return copy;
    }

    public ClockOffsets getOffsets() {
        return samples.getOffsets();
    }

    public long getFinalizationMillis() {
        return finalizationMillis;
    }

    /** Returns the latest logged time, or 0. */
    public long getLastMillis() {
        VersionTime last = samples.getLast();
        long lastMillis = Math.max(servedMillis, last == null ? 0 : last.epochMillis());
        return appendTimes.isEmpty()
                ? lastMillis
                : Math.max(lastMillis, appendTimes.getLast().epochMillis());
    }

    public TimeSamples getSamples() {
        return samples;
    }

    public List<VersionTime> listAppendTimes() {
        return List.copyOf(appendTimes);
    }

    /** Returns the last version whose commit time is logged, or -1. */
    public long getLastVersion() {
        VersionTime last = samples.getLast();
        return last == null ? -1 : last.version();
    }

    /**
     * Returns the lowest time that a version gets while the cluster's clock shows clockMillis. A clock before the first
     * sample is unset, and corrects nothing.
     */
    public long computeMinMillis(long clockMillis) {
        VersionTime last = samples.getLast();
        if (last == null) {
            return 0;
        }
        boolean isCorrection =
                last.epochMillis() - clockMillis > MAX_CLOCK_STEP_MILLIS && samples.findVersion(clockMillis) != null;
        return isCorrection ? clockMillis : last.epochMillis();
    }

    /** command is part of the entry that has changed previousVersion to version. */
    void applyCommand(RootCommand.RecordTimes command, long previousVersion, long version, int clusterVersion) {
        if (clusterVersion >= ClusterVersionRange.RELEASE_070) {
            servedMillis = command.appendMillis();
            finalizationMillis = finalizationMillis == 0 ? servedMillis : finalizationMillis;
        }
        samples.clampTimes(computeMinMillis(command.appendMillis()));
        command.commitTimes().forEach(samples::addSample);
        appendTimes.removeIf(sample -> sample.version() <= getLastVersion());
        if (version > previousVersion) {
            appendTimes.add(new VersionTime(version, command.appendMillis()));
        }
    }
}
