package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * What the root has concluded about a server whose round trip is, or recently was, longer than the others'.
 *
 * @param ageMillis the time in this state
 * @param slowCount how often the server has become SLOW since it last had no verdict
 * @param roundTripMicros its last round trip above the threshold
 */
public record SpeedVerdict(int serverId, State state, long ageMillis, int slowCount, long roundTripMicros) {
    /** Only a SLOW server is avoided. */
    public enum State {
        SUSPECTED,
        SLOW,
        RECOVERED
    }

    static SpeedVerdict decode(ByteReader reader) {
        return new SpeedVerdict(
                reader.readVarint32(),
                State.values()[reader.readVarintBelow(State.values().length)],
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint());
    }

    public SpeedVerdict addAge(long elapsedMillis) {
        return new SpeedVerdict(serverId, state, ageMillis + elapsedMillis, slowCount, roundTripMicros);
    }

    public SpeedVerdict enterState(State newState) {
        return new SpeedVerdict(serverId, newState, 0, slowCount + (newState == State.SLOW ? 1 : 0), roundTripMicros);
    }

    public SpeedVerdict withRoundTrip(long newMicros) {
        return new SpeedVerdict(serverId, state, ageMillis, slowCount, newMicros);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(serverId).writeVarint(state.ordinal()).writeVarint(ageMillis);
        writer.writeVarint(slowCount).writeVarint(roundTripMicros);
    }
}
