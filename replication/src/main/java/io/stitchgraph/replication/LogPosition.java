package io.stitchgraph.replication;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/** The term and index of a log's last entry, ordered as Raft compares logs in an election. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
    public static final LogPosition NONE = new LogPosition(0, 0);

    public static LogPosition decode(ByteReader reader) {
        return new LogPosition(reader.readVarint32(), readIndex(reader));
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
        writer.writeVarint(term).writeVarint(index);
    }

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
