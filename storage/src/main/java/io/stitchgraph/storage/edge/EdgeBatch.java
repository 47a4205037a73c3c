package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The format in which edges travel to the stores of their two nodes.
 *
 * <pre>
 * batch  = (group | marker)*
 * group  = version:varint length:varint record+      records of {@link Edge#encode}, length bytes in all
 * marker = version:varint 0:varint kind:byte
 * </pre>
 *
 * A record is a <em>forward entry</em>, for the shard of the edge's source, or a <em>reverse entry</em>, for that of its
 * target. Groups may have any order and may repeat entries, and two batches concatenate to a batch. Before its first
 * group of a version, a batch must mark the last removal and the last period start up to that version, if there are any.
 * While an expiry is unfinished, it must also mark that with the start of the current period.
 */
public final class EdgeBatch {
    static final int REMOVAL_MARKER = 0;
    static final int PERIOD_MARKER = 1;
    static final int EXPIRY_MARKER = 2;

    private EdgeBatch() {}

    /** Receives the parts of a batch in order. */
    interface Visitor {
        void addEdges(long version, byte[] array, int offset, int length);

        default void markRemoval(long version) {}

        default void markPeriod(long version) {}

        default void markExpiry(long periodVersion) {}
    }

    /** Builds one batch. */
    public static final class Writer implements Visitor {
        private final ByteWriter output = new ByteWriter();
        /** The records of the last group, whose length is not known yet. */
        private final ByteWriter records = new ByteWriter();

        private long recordVersion;

        /** Adds the records in a range of array as they are. */
        @Override
        public void addEdges(long version, byte[] array, int offset, int length) {
            openGroup(version).writeRaw(array, offset, length);
        }

        @Override
        public void markRemoval(long version) {
            writeMarker(version, REMOVAL_MARKER);
        }

        @Override
        public void markPeriod(long version) {
            writeMarker(version, PERIOD_MARKER);
        }

        @Override
        public void markExpiry(long periodVersion) {
            writeMarker(periodVersion, EXPIRY_MARKER);
        }

        /** Returns the size of the batch, without the header of its last group. */
        public int getLength() {
            return output.getLength() + records.getLength();
        }

        public byte[] toByteArray() {
            if (records.getLength() == 0) {
                return output.toByteArray();
            }
            // The last group is often the only one, so it is copied straight to the result.
            int finishedLength = output.getLength();
            writeGroupHeader(output, recordVersion, records.getLength());
            byte[] batch = Arrays.copyOf(output.getArray(), getLength());
            System.arraycopy(records.getArray(), 0, batch, output.getLength(), records.getLength());
            output.truncate(finishedLength);
            return batch;
        }

        /** Starts an empty batch in the same buffers. */
        public void reset() {
            output.truncate(0);
            records.truncate(0);
        }

        /** Returns the writer for the records of version. */
        ByteWriter openGroup(long version) {
            if (version != recordVersion) {
                finishGroup();
                recordVersion = version;
            }
            return records;
        }

        private void writeMarker(long version, int kind) {
            finishGroup();
            EdgeBatch.writeMarker(output, version, kind);
        }

        private void finishGroup() {
            if (records.getLength() > 0) {
                writeGroupHeader(output, recordVersion, records.getLength());
                output.writeRaw(records.getArray(), 0, records.getLength());
                records.truncate(0);
            }
        }
    }

    /**
     * Writes each of the {@link Edge#encode} records in a range of array to the batch of its source's shard, and its
     * reverse entry to that of its target's shard. A self loop has no reverse entry.
     */
    public static void routeEdges(
            long version,
            byte[] array,
            int offset,
            int length,
            Partitioner partitioner,
            IntFunction<Writer> writerOfShard) {
        var edge = new EdgeView();
        for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
            int start = reader.getPosition();
            edge.parseRecord(reader);
            int sourceShardId = partitioner.getShard(partitioner.hashKey(array, edge.sourceOffset, edge.sourceLength));
            writerOfShard.apply(sourceShardId).addEdges(version, array, start, reader.getPosition() - start);
            if (!edge.isSelfLoop()) {
                int targetShardId =
                        partitioner.getShard(partitioner.hashKey(array, edge.targetOffset, edge.targetLength));
                edge.writeReverseRecord(writerOfShard.apply(targetShardId).openGroup(version));
            }
        }
    }

    /** Passes the forward entries of the batch in a range of array to consumer. */
    public static void forEachEdge(byte[] array, int offset, int length, Consumer<VersionedEdge> consumer) {
        var edge = new EdgeView();
        readBatch(array, offset, length, (version, _, groupOffset, groupLength) -> {
            for (var reader = new ByteReader(array, groupOffset, groupLength); reader.hasRemaining(); ) {
                edge.parseRecord(reader);
                if (!edge.isReverse()) {
                    consumer.accept(new VersionedEdge(edge.copyEdge(), version));
                }
            }
        });
    }

    /** length bytes of records must follow, and length must not be 0. */
    static void writeGroupHeader(ByteWriter output, long version, int length) {
        output.writeVarint(version).writeVarint(length);
    }

    static void writeMarker(ByteWriter output, long version, int kind) {
        output.writeVarint(version).writeVarint(0).writeByte(kind);
    }

    static void readBatch(byte[] array, int offset, int length, Visitor visitor) {
        for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
            long version = reader.readVarint();
            int groupLength = reader.readLength();
            if (groupLength > 0) {
                visitor.addEdges(version, array, reader.skipBytes(groupLength), groupLength);
            } else {
                switch (reader.readVarintBelow(EXPIRY_MARKER + 1)) {
                    case REMOVAL_MARKER -> visitor.markRemoval(version);
                    case PERIOD_MARKER -> visitor.markPeriod(version);
                    default -> visitor.markExpiry(version);
                }
            }
        }
    }
}
