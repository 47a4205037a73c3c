package io.stitchgraph.replication;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/**
 * The term and index of a log's last entry, ordered as Raft compares logs in an election.
 *
 * @param checksum covers that entry and all before it, back to the entry with the seed. It is no part of the order. Two
 *     runs from copies of the same disks and memory have equal terms and indexes, and only this tells them apart.
 */
public record LogPosition(int term, long index, int checksum) implements Comparable<LogPosition> {
    public static final int NO_CHECKSUM = 0;
    public static final LogPosition NONE = new LogPosition(0, 0);

    /** Set in the encoded term if a checksum follows the index. */
    private static final long CHECKSUM_FLAG = 1L << 31;

    public LogPosition(int term, long index) {
        this(term, index, NO_CHECKSUM);
    }

    public static LogPosition decode(ByteReader reader) {
        long flaggedTerm = reader.readVarint();
        if (flaggedTerm >>> Integer.SIZE != 0) {
            throw new CorruptDataException("term=" + flaggedTerm + " is out of range");
        }
        return new LogPosition(
                (int) (flaggedTerm & ~CHECKSUM_FLAG),
                readIndex(reader),
                (flaggedTerm & CHECKSUM_FLAG) == 0 ? NO_CHECKSUM : reader.readInt());
    }

    /** Reads a log index, bounded so that arithmetic on it cannot overflow. */
    public static long readIndex(ByteReader reader) {
        long index = reader.readVarint();
        if (index < 0 || index > Long.MAX_VALUE / 2) {
            throw new CorruptDataException("index=" + index + " is out of range");
        }
        return index;
    }

    public void encode(ByteWriter writer) {
        if (checksum == NO_CHECKSUM) {
            writer.writeVarint(term).writeVarint(index);
        } else {
            writer.writeVarint(term | CHECKSUM_FLAG).writeVarint(index).writeInt(checksum);
        }
    }

    /** Returns true if Raft takes other for this position, although the two logs have different entries. */
    public boolean differsOnlyInContent(LogPosition other) {
        return compareTo(other) == 0 && checksum != other.checksum;
    }

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
