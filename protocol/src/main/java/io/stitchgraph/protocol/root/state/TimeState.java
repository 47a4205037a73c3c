package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.message.RootCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of the root's replicated state that gives each version its time. An entry is committed only after it has been
 * written, so its commit time arrives with a later entry. Until then its append time stands in, which a new leader adopts.
 * Owned by the event loop.
 */
public final class TimeState {
    /** A clock that goes back by more than this corrects the times that it has passed. A smaller step only makes times stand still. */
    private static final long MAX_CLOCK_STEP_MILLIS = Duration.ofDays(1).toMillis();

    private final TimeSamples samples;

    /** The append times of the versions after the last sample. */
    private final List<VersionTime> appendTimes;

    TimeState() {
        this(new TimeSamples(), List.of());
    }

    private TimeState(TimeSamples samples, List<VersionTime> appendTimes) {
        this.samples = samples;
        this.appendTimes = new ArrayList<>(appendTimes);
    }

    static TimeState decode(ByteReader reader) {
        return new TimeState(TimeSamples.decode(reader), reader.readList(VersionTime::decode));
    }

    void encode(ByteWriter writer) {
        samples.encode(writer);
        writer.writeList(appendTimes, VersionTime::encode);
    }

    TimeState copy() {
        return new TimeState(samples.copy(), appendTimes);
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
    void applyCommand(RootCommand.RecordTimes command, long previousVersion, long version) {
        samples.clampTimes(computeMinMillis(command.appendMillis()));
        command.commitTimes().forEach(samples::addSample);
        appendTimes.removeIf(sample -> sample.version() <= getLastVersion());
        if (version > previousVersion) {
            appendTimes.add(new VersionTime(version, command.appendMillis()));
        }
    }
}
