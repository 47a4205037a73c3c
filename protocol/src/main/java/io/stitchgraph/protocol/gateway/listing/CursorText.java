package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.Base64;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The text of a cursor: its fields and a keyed hash, which rejects one that is damaged or was made with another hash seed. */
final class CursorText {
    private CursorText() {}

    static String format(ByteWriter fields, Partitioner partitioner) {
        fields.writeLong(partitioner.hashKey(fields.getArray(), 0, fields.getLength()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(fields.toByteArray());
    }

    /** Returns null if text is malformed, has another hash, or decoder returns null. */
    static <T> @Nullable T parse(String text, Partitioner partitioner, Function<ByteReader, @Nullable T> decoder) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var reader = new ByteReader(bytes);
            T cursor = decoder.apply(reader);
            boolean isIntact = partitioner.hashKey(bytes, 0, reader.getPosition()) == reader.readLong();
            return isIntact && !reader.hasRemaining() ? cursor : null;
        } catch (IllegalArgumentException | CorruptDataException _) {
            return null;
        }
    }
}
