package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;

/**
 * A reference to the state after the entry at position.
 *
 * @param name the checkpoint's directory, unique to this copy; empty for a group's initial state
 */
public record Checkpoint(String name, LogPosition position, Membership membership) {
    /** Index 1 stands for the founding membership, because MicroRaft elects a lone voter at index 0 unconditionally. */
    private static final LogPosition INITIAL_POSITION = new LogPosition(0, 1);

    static Checkpoint createInitial(Membership foundingMembership) {
        return new Checkpoint("", INITIAL_POSITION, foundingMembership);
    }

    public static Checkpoint decode(ByteReader reader) {
        return new Checkpoint(reader.readString(), LogPosition.decode(reader), Membership.decode(reader));
    }

    public void encode(ByteWriter writer) {
        position.encode(writer.writeString(name));
        membership.encode(writer);
    }

    public boolean isInitial() {
        return name.isEmpty();
    }

    public long getIndex() {
        return position.index();
    }
}
