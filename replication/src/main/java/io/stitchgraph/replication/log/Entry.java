package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.Membership;
import org.jspecify.annotations.Nullable;

/** A log entry: a payload for the state machine, a new membership, or neither for the first entry of a term. */
public record Entry(
        int term, byte @Nullable [] payload, @Nullable Membership membership) {
    /** An estimate of the heap that an entry uses besides its payload. Every limit in bytes includes it. */
    private static final int OVERHEAD_BYTES = 96;

    private static final int TERM_START = 0;
    private static final int PAYLOAD = 1;
    private static final int MEMBERSHIP = 2;

    public static Entry decode(ByteReader reader) {
        int term = reader.readVarint32();
        int kind = reader.readVarintBelow(MEMBERSHIP + 1);
        return new Entry(
                term,
                kind == PAYLOAD ? reader.readBytes() : null,
                kind == MEMBERSHIP ? Membership.decode(reader) : null);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(term);
        if (payload != null) {
            writer.writeVarint(PAYLOAD).writeBytes(payload);
        } else if (membership != null) {
            membership.encode(writer.writeVarint(MEMBERSHIP));
        } else {
            writer.writeVarint(TERM_START);
        }
    }

    int getByteCount() {
        return OVERHEAD_BYTES + (payload == null ? 0 : payload.length);
    }
}
