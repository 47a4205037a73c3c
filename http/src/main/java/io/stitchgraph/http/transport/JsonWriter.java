package io.stitchgraph.http.transport;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.stitchgraph.http.request.ApiException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Serializes JSON into pooled buffers. Each thread keeps one generator, because creating it costs more than a small
 * response. The static methods are thread-safe.
 */
public final class JsonWriter extends OutputStream {
    private static final int INITIAL_BUFFER_BYTES = ResponseWriter.HEADROOM_BYTES + 480;
    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);
    private static final FastThreadLocal<JsonWriter> WRITERS = new FastThreadLocal<>() {
        @Override
        protected JsonWriter initialValue() throws IOException {
            return new JsonWriter();
        }
    };

    /** Writes complete values or fields. */
    public interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    private final JsonGenerator generator;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    private JsonWriter() throws IOException {
        generator = FACTORY.createGenerator(this);
    }

    static Content wrapInObject(Content fields) {
        return json -> {
            json.writeStartObject();
            fields.write(json);
            json.writeEndObject();
        };
    }

    /** The caller owns the result, whose readable bytes follow {@link ResponseWriter#HEADROOM_BYTES} unused ones. */
    public static ByteBuf serialize(ByteBufAllocator allocator, Content content) {
        JsonWriter writer = WRITERS.get();
        ByteBuf result = allocator
                .ioBuffer(INITIAL_BUFFER_BYTES)
                .setIndex(ResponseWriter.HEADROOM_BYTES, ResponseWriter.HEADROOM_BYTES);
        writer.buffer = result;
        boolean isComplete = false;
        try {
            content.write(writer.generator);
            writer.generator.flush();
            isComplete = true;
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            writer.buffer = Unpooled.EMPTY_BUFFER;
            if (!isComplete) {
                WRITERS.remove(); // The generator holds a part of content.
                result.release();
            }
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

    @Override
    public void write(int value) {
        buffer.writeByte(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        buffer.writeBytes(bytes, offset, length);
    }
}
