package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Recovery;
import java.util.List;

/** A record in the write-ahead log. A batch of records is written atomically. */
sealed interface LogRecord {
    int HOST = 0;
    /** A {@link State} of format version 1, which has no generations. */
    int STATE_V1 = 1;

    int ENTRIES = 2;

    /** A {@link State} of format versions 2 and 3, whose checkpoint has no term ends. */
    int STATE_V2 = 3;

    int STATE = 4;
    int STOP = 5;

    /**
     * Added once to the term of an older record, which makes an upgrade count as a recovery. The root then logs a gap, so
     * that each upgrade has its own disk incarnation: two upgrades of the same copies use the same terms for other entries.
     */
    int UPGRADE_TERM_INCREMENT = Recovery.WITHOUT_MAJORITY.raiseTerm(0);

    void encode(ByteWriter writer);

    static LogRecord decode(ByteReader reader) {
        int type = reader.readVarintBelow(STOP + 1);
        return switch (type) {
            case HOST -> new Host(reader.readLong(), reader.readBoolean());
            case STOP -> new Stop(reader.readVarint32(), reader.readVarint32());
            case STATE, STATE_V2, STATE_V1 ->
                new State(
                        reader.readVarint32(),
                        reader.readBoolean(),
                        DiskState.decode(reader),
                        reader.readVarint32() + (type == STATE ? 0 : UPGRADE_TERM_INCREMENT),
                        reader.readInt(),
                        Checkpoint.decode(reader, type == STATE),
                        LogPosition.readIndex(reader),
                        LogPosition.readIndex(reader),
                        LogPosition.decode(reader),
                        type == STATE_V1 ? DiskGenerations.NONE : DiskGenerations.decode(reader));
            default ->
                new Entries(
                        reader.readVarint32(),
                        LogPosition.readIndex(reader),
                        LogPosition.readIndex(reader),
                        reader.readList(Entry::decode));
        };
    }

    /**
     * The state of the whole log. It is in the first batch of each segment, before a {@link State} for each group.
     *
     * @param diskIncarnation a random number that changes whenever the volatile marker does not confirm the disk
     * @param isFounding whether a founding voter without a record is intact, as opposed to having lost its records
     */
    record Host(long diskIncarnation, boolean isFounding) implements LogRecord {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(HOST).writeLong(diskIncarnation).writeBoolean(isFounding);
        }
    }

    /**
     * Everything about a group except its entries. It discards those up to checkpoint and those after lastIndex.
     *
     * @param isStored false once the replica has been removed
     * @param deleted the end of the log that the last removal deleted, or {@link LogPosition#NONE}
     */
    record State(
            int groupId,
            boolean isStored,
            DiskState diskState,
            int term,
            int votedFor,
            Checkpoint checkpoint,
            long commitIndex,
            long lastIndex,
            LogPosition deleted,
            DiskGenerations generations)
            implements LogRecord {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(STATE).writeVarint(groupId).writeBoolean(isStored);
            writer.writeVarint(diskState.ordinal()).writeVarint(term).writeInt(votedFor);
            checkpoint.encode(writer);
            deleted.encode(writer.writeVarint(commitIndex).writeVarint(lastIndex));
            generations.encode(writer);
        }
    }

    /** The stop record of {@code DiskVerifier}. It follows the group's {@link State}, and the next State ends it. */
    record Stop(int groupId, int confirmerId) implements LogRecord {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(STOP).writeVarint(groupId).writeVarint(confirmerId);
        }
    }

    /** Replaces a group's entries from firstIndex on. */
    record Entries(int groupId, long commitIndex, long firstIndex, List<Entry> entries) implements LogRecord {
        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(ENTRIES).writeVarint(groupId).writeVarint(commitIndex);
            writer.writeVarint(firstIndex).writeList(entries, Entry::encode);
        }
    }
}
