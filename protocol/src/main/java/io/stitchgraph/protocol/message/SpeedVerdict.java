package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * What the root has concluded about a server for which one of its {@link Latencies} is, or recently was, longer than the
 * others'. A server has at most one verdict for each cause.
 *
 * @param ageMillis the time in this state
 * @param slowCount how often the server has become SLOW since it last had no such verdict
 * @param latencyMicros its last latency above the threshold
 * @param isElevated whether the latency is still high. A SLOW server keeps that state for a while after it has recovered.
 */
public record SpeedVerdict(
        int serverId, Cause cause, State state, long ageMillis, int slowCount, long latencyMicros, boolean isElevated) {
    /** In descending order of the delay that it adds to a check. */
    public enum Cause {
        ZONE,
        SERVER,
        DISK
    }

    /** Only a SLOW server is avoided. */
    public enum State {
        SUSPECTED,
        SLOW,
        RECOVERED
    }

    static SpeedVerdict decode(ByteReader reader) {
        return new SpeedVerdict(
                reader.readVarint32(),
                Cause.values()[reader.readVarintBelow(Cause.values().length)],
                State.values()[reader.readVarintBelow(State.values().length)],
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint(),
                reader.readBoolean());
    }

    public SpeedVerdict addAge(long elapsedMillis) {
        return new SpeedVerdict(
                serverId, cause, state, ageMillis + elapsedMillis, slowCount, latencyMicros, isElevated);
    }

    public SpeedVerdict enterState(State newState) {
        int newSlowCount = slowCount + (newState == State.SLOW ? 1 : 0);
        return new SpeedVerdict(serverId, cause, newState, 0, newSlowCount, latencyMicros, isElevated);
    }

    public SpeedVerdict withLatency(long newMicros, boolean newIsElevated) {
        return new SpeedVerdict(serverId, cause, state, ageMillis, slowCount, newMicros, newIsElevated);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(serverId).writeVarint(cause.ordinal()).writeVarint(state.ordinal());
        writer.writeVarint(ageMillis)
                .writeVarint(slowCount)
                .writeVarint(latencyMicros)
                .writeBoolean(isElevated);
    }
}
