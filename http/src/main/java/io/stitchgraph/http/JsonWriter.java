package io.stitchgraph.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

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
        ByteBuf buffer = allocator.ioBuffer();
        try {
            try (JsonGenerator json = FACTORY.createGenerator((OutputStream) new ByteBufOutputStream(buffer))) {
                content.write(json);
            }
            return buffer.retain();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            buffer.release();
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
}
