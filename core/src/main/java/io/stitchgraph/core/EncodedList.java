package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list whose items stay in their wire encoding, so that a page passes from the label index to the response
 * without an object for each item. Access to an item decodes the whole list once. Used by one thread at a time.
 */
public final class EncodedList<T> extends AbstractList<T> {
    /** itemCount consecutive items, in a range of an array that never changes. */
    public record Chunk(byte[] array, int offset, int length, int itemCount) {
        /** The writer must not be used afterwards. */
        public static Chunk wrap(ByteWriter writer, int itemCount) {
            return new Chunk(writer.getArray(), 0, writer.getLength(), itemCount);
        }

        /** Refers to the array of reader, without a copy. */
        public static Chunk decode(ByteReader reader) {
            int itemCount = reader.readLength();
            int length = reader.readLength();
            return new Chunk(reader.getArray(), reader.skipBytes(length), length, itemCount);
        }

        public void encode(ByteWriter writer) {
            writer.writeVarint(itemCount).writeBytes(array, offset, length);
        }

        public ByteReader openReader() {
            return new ByteReader(array, offset, length);
        }

        /** Returns the items from firstIndex up to endIndex, exclusive. */
        public Chunk selectItems(int firstIndex, int endIndex, Function<ByteReader, ?> decoder) {
            ByteReader reader = openReader();
            int firstOffset = skipItems(reader, firstIndex, decoder);
            int endOffset = endIndex == itemCount ? offset + length : skipItems(reader, endIndex - firstIndex, decoder);
            return new Chunk(array, firstOffset, endOffset - firstOffset, endIndex - firstIndex);
        }

        private static int skipItems(ByteReader reader, int count, Function<ByteReader, ?> decoder) {
            for (int index = 0; index < count; index++) {
                var _ = decoder.apply(reader);
            }
            return reader.getPosition();
        }
    }

    private final List<Chunk> chunks;
    private final Function<ByteReader, T> decoder;
    private final int size;
    private @Nullable List<T> decodedItems;

    public EncodedList(List<Chunk> chunks, Function<ByteReader, T> decoder) {
        this.chunks = List.copyOf(chunks);
        this.decoder = decoder;
        size = chunks.stream().mapToInt(Chunk::itemCount).sum();
    }

    /** Returns the chunks of an EncodedList, which must have the encoding of encoder, or encodes another list. */
    public static <T> List<Chunk> toChunks(List<T> items, BiConsumer<T, ByteWriter> encoder) {
        if (items instanceof EncodedList<T> encoded) {
            return encoded.chunks;
        }
        var writer = new ByteWriter(64 + 32 * items.size());
        items.forEach(item -> encoder.accept(item, writer));
        return List.of(Chunk.wrap(writer, items.size()));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public T get(int index) {
        if (decodedItems == null) {
            var items = new ArrayList<T>(size);
            for (Chunk chunk : chunks) {
                ByteReader reader = chunk.openReader();
                for (int count = 0; count < chunk.itemCount(); count++) {
                    items.add(decoder.apply(reader));
                }
            }
            decodedItems = items;
        }
        return decodedItems.get(index);
    }
}
