package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which a server copies the ball filter of another, and follows its log. They need cluster version 7. */
public sealed interface BallMessage extends Message {
    /**
     * One element of the filter's log.
     *
     * @param id a random number
     * @param entries those to add, as {@code BallTable} encodes them
     * @param coverage null if the entries of the same job continue in the next segment
     */
    record Segment(long id, Bytes entries, @Nullable BallCoverage coverage) {
        static Segment decode(ByteReader reader) {
            return new Segment(
                    reader.readLong(), Bytes.decode(reader), reader.readBoolean() ? BallCoverage.decode(reader) : null);
        }

        void encode(ByteWriter writer) {
            entries.encode(writer.writeLong(id));
            writer.writeBoolean(coverage != null);
            if (coverage != null) {
                coverage.encode(writer);
            }
        }
    }

    /** searchCount searches with maxDegree have needed the filter. */
    record Demand(long maxDegree, long searchCount) {
        static Demand decode(ByteReader reader) {
            return new Demand(reader.readVarint(), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(maxDegree).writeVarint(searchCount);
        }
    }

    /**
     * Asks for the segments after segmentId, and for the buckets from bucketIndex on.
     *
     * @param minProgress a source that lacks segmentId starts a new copy only if its {@link BallCoverage#getProgress} is at least
     *     this, and only if its own copy is complete unless this is 0
     * @param mayWait true if the source should hold the poll for a while when it has nothing new
     * @param demands those of the sender and its descendants since its last poll
     */
    record Poll(long number, long segmentId, int bucketIndex, long minProgress, boolean mayWait, List<Demand> demands)
            implements BallMessage {
        static Poll decode(ByteReader reader) {
            return new Poll(
                    reader.readLong(),
                    reader.readLong(),
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readBoolean(),
                    reader.readList(Demand::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(number).writeLong(segmentId).writeVarint(bucketIndex);
            writer.writeVarint(minProgress).writeBoolean(mayWait).writeList(demands, Demand::encode);
        }
    }

    /** How an {@link Answer} relates to its poll. The ordinals are part of the message. */
    enum Status {
        /** The segments follow that of the poll. */
        CONTINUED,
        /** The receiver must start an empty copy, at the only segment. */
        RESTARTED,
        /** The source has nothing that the receiver can use. */
        DECLINED
    }

    /** buckets has those from the poll's bucketIndex to nextBucketIndex, as they are after the last of segments. */
    record Answer(long pollNumber, Status status, List<Segment> segments, Bytes buckets, int nextBucketIndex)
            implements BallMessage {
        static Answer decode(ByteReader reader) {
            return new Answer(
                    reader.readLong(),
                    Status.values()[reader.readVarintBelow(Status.values().length)],
                    reader.readList(Segment::decode),
                    Bytes.decode(reader),
                    reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(pollNumber).writeVarint(status.ordinal()).writeList(segments, Segment::encode);
            buckets.encode(writer);
            writer.writeVarint(nextBucketIndex);
        }
    }
}
