package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import org.jspecify.annotations.Nullable;

/**
 * For the root's leader: commits step, or without one only reads. The response has the leader's version, and an {@link Answer}.
 */
public record ImportRequest(@Nullable ImportStep step) implements GroupRequest {
    /** refusal is empty unless the step was refused. */
    public record Answer(ImportState state, long timeMillis, String refusal) {
        public static Answer decode(ByteReader reader) {
            return new Answer(ImportState.decode(reader), reader.readVarint(), reader.readString());
        }

        public Bytes encode() {
            return Bytes.wrap(
                    state.encode(new ByteWriter()).writeVarint(timeMillis).writeString(refusal));
        }
    }

    static ImportRequest decode(ByteReader reader) {
        return new ImportRequest(reader.readBoolean() ? ImportStep.decode(reader) : null);
    }

    @Override
    public void encode(ByteWriter writer) {
        writer.writeBoolean(step != null);
        if (step != null) {
            step.encode(writer);
        }
    }
}
