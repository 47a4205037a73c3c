package io.stitchgraph.replication.log;

import static io.stitchgraph.replication.LogPosition.NO_CHECKSUM;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A log entry: a payload for the state machine, a new membership, or neither for the first entry of a term.
 *
 * @param checksumSeed begins the checksums of {@link LogPosition}. Only one payload of a log has it.
 */
public record Entry(
        int term, byte @Nullable [] payload, @Nullable Membership membership, int checksumSeed) {
    /** An estimate of the heap that an entry uses besides its payload. Every limit in bytes includes it. */
    private static final int OVERHEAD_BYTES = 96;

    private static final int TERM_START = 0;
    private static final int PAYLOAD = 1;
    private static final int MEMBERSHIP = 2;
    private static final int SEEDED_PAYLOAD = 3;

    public Entry(int term, byte @Nullable [] payload, @Nullable Membership membership) {
        this(term, payload, membership, NO_CHECKSUM);
    }

    public static Entry decode(ByteReader reader) {
        int term = reader.readVarint32();
        int kind = reader.readVarintBelow(SEEDED_PAYLOAD + 1);
        return new Entry(
                term,
                kind == PAYLOAD || kind == SEEDED_PAYLOAD ? reader.readBytes() : null,
                kind == MEMBERSHIP ? Membership.decode(reader) : null,
                kind == SEEDED_PAYLOAD ? reader.readInt() : NO_CHECKSUM);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(term);
        if (payload != null && checksumSeed != NO_CHECKSUM) {
            writer.writeVarint(SEEDED_PAYLOAD).writeBytes(payload).writeInt(checksumSeed);
        } else if (payload != null) {
            writer.writeVarint(PAYLOAD).writeBytes(payload);
        } else if (membership != null) {
            membership.encode(writer.writeVarint(MEMBERSHIP));
        } else {
            writer.writeVarint(TERM_START);
        }
    }

    /** Returns the position of this entry in a log that has previous before it. */
    public LogPosition computePosition(LogPosition previous) {
        int previousChecksum = checksumSeed != NO_CHECKSUM ? checksumSeed : previous.checksum();
        if (previousChecksum == NO_CHECKSUM) {
            return new LogPosition(term, previous.index() + 1);
        }
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(previousChecksum)
                .putInt(term)
                .array());
        if (payload != null) {
            crc.update(payload);
        } else if (membership != null) {
            var writer = new ByteWriter();
            membership.encode(writer);
            crc.update(writer.toByteArray());
        }
        int checksum = (int) crc.getValue();
        return new LogPosition(term, previous.index() + 1, checksum == NO_CHECKSUM ? 1 : checksum);
    }

    int getByteCount() {
        return OVERHEAD_BYTES + (payload == null ? 0 : payload.length);
    }
}
