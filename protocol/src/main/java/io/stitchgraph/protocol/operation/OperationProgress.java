package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * How far an upload or an attempt has come. Soft state.
 *
 * @param fraction from 0 to 1, of the whole upload or attempt
 * @param elapsedMillis since the upload or attempt began, or 0 if fraction does not follow the time
 */
public record OperationProgress(String phase, double fraction, long elapsedMillis) {
    private static final double MIN_FRACTION_FOR_ESTIMATE = 0.02;

    static OperationProgress decode(ByteReader reader) {
        return new OperationProgress(
                reader.readString(), Double.longBitsToDouble(reader.readLong()), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeString(phase).writeLong(Double.doubleToLongBits(fraction)).writeVarint(elapsedMillis);
    }

    /** Returns the time left at the rate so far, or -1 if it is too early to tell. */
    public long estimateRemainingMillis() {
        return fraction < MIN_FRACTION_FOR_ESTIMATE || elapsedMillis == 0
                ? -1
                : (long) (elapsedMillis * (1 - fraction) / fraction);
    }
}
