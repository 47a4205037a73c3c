package io.stitchgraph.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Serializes JSON into pooled buffers. Thread-safe. */
final class JsonWriter {
    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);

    /** Writes values or fields. */
    interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    private JsonWriter() {}

    static Content wrapInObject(Content fields) {
        return json -> {
            json.writeStartObject();
            fields.write(json);
            json.writeEndObject();
        };
    }

    /** The caller owns the result. */
    static ByteBuf serialize(ByteBufAllocator allocator, Content content) {
        var output = new SegmentedOutput(allocator);
        try {
            try (JsonGenerator json = FACTORY.createGenerator(output)) {
                content.write(json);
            }
            return output.buffer.retain();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            output.buffer.release();
        }
    }

    static ByteBuf serializeError(ByteBufAllocator allocator, ApiException refusal) {
        return serialize(allocator, wrapInObject(json -> {
            json.writeObjectFieldStart("error");
            json.writeStringField("code", refusal.getError().name());
            json.writeStringField("message", refusal.getMessage());
            json.writeEndObject();
        }));
    }

    /**
     * Keeps each block that the generator flushes, about 8 kB, in its own pooled buffer. One growing buffer would be
     * copied repeatedly and would outgrow the pool.
     */
    private static final class SegmentedOutput extends OutputStream {
        private final ByteBufAllocator allocator;
        private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
        private @Nullable CompositeByteBuf segments;

        SegmentedOutput(ByteBufAllocator allocator) {
            this.allocator = allocator;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            ByteBuf segment = allocator.ioBuffer(length).writeBytes(bytes, offset, length);
            if (!buffer.isReadable()) {
                buffer = segment;
                return;
            }
            if (segments == null) {
                segments = allocator.compositeDirectBuffer(Integer.MAX_VALUE).addComponent(true, buffer);
                buffer = segments;
            }
            segments.addComponent(true, segment);
        }
    }
}
