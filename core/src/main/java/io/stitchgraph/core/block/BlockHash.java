package io.stitchgraph.core.block;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** 128 bits: the keyed hash of a node's key, or the secret with which it is keyed. */
public record BlockHash(long high, long low) implements Comparable<BlockHash> {
    private static final int HEX_DIGIT_COUNT = 32;

    /** Returns null unless text has 32 hexadecimal digits. */
    public static @Nullable BlockHash parse(String text) {
        return text.length() == HEX_DIGIT_COUNT && text.chars().allMatch(HexFormat::isHexDigit)
                ? new BlockHash(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32))
                : null;
    }

    public static BlockHash decode(ByteReader reader) {
        return new BlockHash(reader.readLong(), reader.readLong());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(high).writeLong(low);
    }

    @Override
    public int compareTo(BlockHash other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
