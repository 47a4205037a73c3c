package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * What a server has measured about its own speed. Each value is {@link #UNKNOWN} without enough recent samples.
 *
 * @param roundTripMicros to nearby peers
 * @param zoneRoundTripMicros to the other zones that it needs for a majority of the zones
 * @param syncMicros for one write and sync of its log
 */
public record Latencies(long roundTripMicros, long zoneRoundTripMicros, long syncMicros) {
    public static final long UNKNOWN = 0;
    public static final Latencies NONE = new Latencies(UNKNOWN, UNKNOWN, UNKNOWN);

    static Latencies decode(ByteReader reader) {
        return new Latencies(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    public long getMicros(SpeedVerdict.Cause cause) {
        return switch (cause) {
            case ZONE -> zoneRoundTripMicros;
            case SERVER -> roundTripMicros;
            case DISK -> syncMicros;
        };
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(roundTripMicros).writeVarint(zoneRoundTripMicros).writeVarint(syncMicros);
    }
}
