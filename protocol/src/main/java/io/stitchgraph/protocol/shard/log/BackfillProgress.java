package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.ReversePage;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replicated record of which reverse entries a shard has received for the edges that releases before 0.6.0 stored: for
 * each origin, all up to a position. It follows from the shard's own log, so it also holds after any loss of entries.
 * Owned by the event loop.
 */
public final class BackfillProgress {
    private final Map<Integer, Long> positionsByOrigin = new TreeMap<>();
    private int finishedCount;

    static BackfillProgress decode(ByteReader reader) {
        var progress = new BackfillProgress();
        for (int count = reader.readLength(); count > 0; count--) {
            progress.setPosition(reader.readVarint32(), reader.readVarint());
        }
        return progress;
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(positionsByOrigin.size());
        positionsByOrigin.forEach(
                (originId, position) -> writer.writeVarint(originId).writeVarint(position));
    }

    public long getPosition(int originId) {
        return positionsByOrigin.getOrDefault(originId, 0L);
    }

    public boolean isComplete(int shardCount) {
        return finishedCount == shardCount;
    }

    /** Returns a number from 0 to 100. */
    public int computePercent(int shardCount) {
        double sum = positionsByOrigin.values().stream()
                .mapToDouble(position -> position)
                .sum();
        return (int) (100 * sum / ReversePage.END / shardCount);
    }

    /** Returns whether append continues what its origin has sent, and adds to it. */
    public boolean isContinuedBy(StageRequest.AppendBackfill append) {
        long position = getPosition(append.originId());
        return append.startPosition() <= position && position < append.endPosition();
    }

    void applyRecord(StageRequest.AppendBackfill append, EdgeStore edgeStore) {
        if (isContinuedBy(append)) {
            edgeStore.addBatch(
                    append.batch().array(),
                    append.batch().offset(),
                    append.batch().length());
            setPosition(append.originId(), append.endPosition());
        }
    }

    private void setPosition(int originId, long position) {
        positionsByOrigin.put(originId, position);
        finishedCount += position == ReversePage.END ? 1 : 0;
    }
}
