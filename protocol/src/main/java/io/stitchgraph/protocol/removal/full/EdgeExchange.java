package io.stitchgraph.protocol.removal.full;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.storage.edge.PreviewCursor;
import io.stitchgraph.storage.edge.RemovalPreview;
import org.jspecify.annotations.Nullable;

/** Counts the matching edges of a cursor, and tells the shards of both ends of each edge about it. */
final class EdgeExchange implements Exchange {
    /** Receives the ends of edges, by their indexes among this shard's keys. */
    interface Receiver {
        /** Returns what identifies the key for {@link #addSurvivingEdge}. */
        int addKey(int keyIndex);

        /** source is one of {@link Vertices}, whose index is a result of {@link #addKey} on its shard. */
        void addSurvivingEdge(long source, int target);
    }

    private static final long MATCH = 0;

    private final int shardId;
    private final Partitioner partitioner;
    private final SplitState state;
    private final PreviewCursor cursor;
    private final @Nullable Receiver receiver;

    /** Without a receiver it skips the surviving edges. */
    EdgeExchange(
            int shardId, Partitioner partitioner, SplitState state, PreviewCursor cursor, @Nullable Receiver receiver) {
        this.shardId = shardId;
        this.partitioner = partitioner;
        this.state = state;
        this.cursor = cursor;
        this.receiver = receiver;
    }

    @Override
    public boolean produceRecords(Outbox outbox) {
        for (int count = 0; count < SLICE_SIZE; count++) {
            if (!cursor.advanceEdge()) {
                return false;
            }
            state.countEdge(cursor);
            boolean isMatch = cursor.getMatch() != RemovalPreview.NO_MATCH;
            if (isMatch || receiver != null) {
                byte[] array = cursor.getArray();
                int source = addEnd(array, cursor.getSourceOffset(), cursor.getSourceLength(), isMatch);
                long targetHash = partitioner.hashKey(array, cursor.getTargetOffset(), cursor.getTargetLength());
                outbox.beginRecord(partitioner.getShard(targetHash))
                        .writeVarint(isMatch ? MATCH : 1 + Vertices.createVertex(shardId, source))
                        .writeBytes(array, cursor.getTargetOffset(), cursor.getTargetLength());
            }
        }
        return true;
    }

    @Override
    public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
        while (records.hasRemaining()) {
            long header = records.readVarint();
            int length = Keys.checkLength(records.readVarint());
            int target = addEnd(records.getArray(), records.skipBytes(length), length, header == MATCH);
            if (header != MATCH) {
                requireNonNull(receiver).addSurvivingEdge(header - 1, target);
            }
        }
    }

    private int addEnd(byte[] array, int offset, int length, boolean isMatch) {
        int keyIndex = state.keys.addKey(array, offset, length);
        state.markEdge(keyIndex, isMatch);
        return receiver == null ? keyIndex : receiver.addKey(keyIndex);
    }
}
