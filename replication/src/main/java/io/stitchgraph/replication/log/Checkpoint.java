package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reference to the state after the entry at position.
 *
 * @param name the checkpoint's directory, unique to this copy; empty for a group's initial state
 * @param termEnds the last entry of each of the most recent terms before that of position, oldest first
 */
public record Checkpoint(String name, LogPosition position, Membership membership, List<LogPosition> termEnds) {
    static final int MAX_TERM_END_COUNT = 32;

    /** Index 1 stands for the founding membership, because MicroRaft elects a lone voter at index 0 unconditionally. */
    private static final LogPosition INITIAL_POSITION = new LogPosition(0, 1);

    static Checkpoint createInitial(Membership foundingMembership) {
        return new Checkpoint("", INITIAL_POSITION, foundingMembership, List.of());
    }

    public static Checkpoint decode(ByteReader reader) {
        return decode(reader, /* hasTermEnds= */ true);
    }

    static Checkpoint decode(ByteReader reader, boolean hasTermEnds) {
        return new Checkpoint(
                reader.readString(),
                LogPosition.decode(reader),
                Membership.decode(reader),
                hasTermEnds ? reader.readList(LogPosition::decode) : List.of());
    }

    public void encode(ByteWriter writer) {
        position.encode(writer.writeString(name));
        membership.encode(writer);
        writer.writeList(termEnds, LogPosition::encode);
    }

    /** Returns true if this state certainly has another entry than earlier at its index. */
    public boolean conflictsWith(LogPosition earlier) {
        if (earlier.index() > position.index()) {
            return false;
        }
        LogPosition end = Stream.concat(termEnds.stream(), Stream.of(position))
                .filter(candidate -> candidate.index() >= earlier.index())
                .findFirst()
                .orElseThrow();
        // The entries up to the oldest known end may have any term up to its own.
        boolean isOldestEnd = end.equals(termEnds.isEmpty() ? position : termEnds.getFirst());
        return (isOldestEnd && earlier.index() < end.index())
                ? earlier.term() > end.term()
                : earlier.term() != end.term() || earlier.differsOnlyInContent(end);
    }

    public boolean isInitial() {
        return name.isEmpty();
    }

    public long getIndex() {
        return position.index();
    }
}
