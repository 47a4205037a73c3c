package io.stitchgraph.core.label;

import static io.stitchgraph.core.label.ForestRecords.MARKED;
import static io.stitchgraph.core.memory.PagedArena.HIDDEN_VERSION;
import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link ChunkWriter#SUCCESSOR_CHUNK successor chunks} of one stage, and the bans that move with their nodes. The
 * index's thread uses it.
 *
 * <p>Hidden pages end the arenas' current pages, and dropping them sweeps the hash indexes. So the chunks of a small
 * stage only wait here, and become ordinary records at the activation. Every replica makes the same choice, because it
 * depends only on the chunks.
 */
final class StagedSplit {
    private static final int MAX_WAITING_BYTES = 64 << 10;
    private static final int MAX_WAITING_CHUNKS = 16;
    private static final int BANS_PER_STEP = 1024;

    private final Partitioner partitioner;
    private final int shardId;
    private final LabelForest forest;
    private final ForestRecords records;
    private final SummaryStore summaries;
    private final BanIndex bans;
    private final Prefetcher prefetcher;
    private final DeltaBatch batch;
    private final long[] hashes = new long[DeltaBatch.CAPACITY];
    private final long[] scratch = new long[DeltaBatch.CAPACITY];
    private final List<ByteReader> waitingChunks = new ArrayList<>();

    /** The successors whose nodes have ever been banned. */
    private final LongArrayList markedSuccessors = new LongArrayList();

    private int chunkCount;
    private long byteCount;

    StagedSplit(
            Partitioner partitioner,
            int shardId,
            LabelForest forest,
            SummaryStore summaries,
            BanIndex bans,
            Prefetcher prefetcher) {
        this.partitioner = partitioner;
        this.shardId = shardId;
        this.forest = forest;
        this.records = forest.getRecords();
        this.summaries = summaries;
        this.bans = bans;
        this.prefetcher = prefetcher;
        batch = new DeltaBatch(partitioner.getShardCount());
    }

    /** Takes the records of the next chunk. */
    void addChunk(ByteReader chunk) {
        chunkCount++;
        byteCount += chunk.getRemaining();
        waitingChunks.add(chunk);
        if (hasHiddenRecords()) {
            applyWaitingChunks(HIDDEN_VERSION);
        }
    }

    boolean hasHiddenRecords() {
        return chunkCount > MAX_WAITING_CHUNKS || byteCount > MAX_WAITING_BYTES;
    }

    /** Called for a ban change of the key whose newest record is newest. */
    void markHiddenSuccessors(long newest) {
        for (long record = newest;
                hasHiddenRecords() && record != NULL && records.getArena().isHidden(record);
                record = records.getPredecessor(record)) {
            markSuccessor(record);
        }
    }

    /** Follows the activation of the hidden records. */
    void activate(long version) {
        applyWaitingChunks(version);
        // The order of the bans' intervals must not depend on when the replica applied its chunks.
        markedSuccessors.unstableSort((first, second) -> Long.compare(
                records.getArena().getPosition(second), records.getArena().getPosition(first)));
    }

    /** Moves some of the bans, after all links of version. Returns true once none is left. */
    boolean moveBans(long version) {
        for (int count = 0; count < BANS_PER_STEP && !markedSuccessors.isEmpty(); count++) {
            long record = markedSuccessors.popLong();
            if (forest.getChains().findNewest(record) == record) {
                long label =
                        records.isTombstone(record) ? Labels.NONE : records.getLabel(forest.findRoot(record, version));
                bans.moveNode(records.copyKey(record), label, version);
            }
        }
        return markedSuccessors.isEmpty();
    }

    void clear() {
        waitingChunks.clear();
        markedSuccessors.clear();
        markedSuccessors.trim();
        chunkCount = 0;
        byteCount = 0;
    }

    private void applyWaitingChunks(long version) {
        for (ByteReader chunk : waitingChunks) {
            batch.beginVersion();
            while (chunk.hasRemaining()) {
                int count = batch.readRecords(chunk);
                prefetchKeys(chunk.getArray(), count);
                for (int index = 0; index < count; index++) {
                    applyRecord(chunk.getArray(), index, version);
                }
            }
        }
        waitingChunks.clear();
    }

    private void prefetchKeys(byte[] array, int count) {
        for (int index = 0; index < count; index++) {
            boolean hasKey = batch.kinds[index] == DeltaWriter.NODE || batch.kinds[index] == DeltaBatch.BAN_CHANGE;
            hashes[index] = hasKey ? partitioner.hashKey(array, batch.offsets[index], batch.lengths[index]) : 0;
        }
        forest.prefetchNodeEntries(hashes, count, scratch, prefetcher);
        prefetcher.loadLines();
        forest.prefetchNodeRecords(
                hashes, count, prefetcher, forest.getChains().getHashIndex().getOwnProbe());
        prefetcher.loadLines();
    }

    private void applyRecord(byte[] array, int index, long version) {
        long label = batch.labels[index];
        switch (batch.kinds[index]) {
            case DeltaWriter.NODE -> addSuccessor(array, index, label, version);
            case DeltaBatch.BAN_CHANGE -> addSuccessor(array, index, Labels.NONE, version);
            case DeltaWriter.SUMMARY -> {
                checkShard(Labels.getHomeShard(label));
                summaries.appendSummary(
                        label,
                        version,
                        batch.values[index],
                        batch.bannedCounts[index],
                        array,
                        batch.offsets[index],
                        batch.lengths[index]);
            }
            default -> throw new CorruptDataException("a successor chunk has a record of kind=" + batch.kinds[index]);
        }
    }

    private void addSuccessor(byte[] array, int index, long label, long version) {
        checkShard(partitioner.getShard(hashes[index]));
        long record =
                forest.addSuccessor(array, batch.offsets[index], batch.lengths[index], hashes[index], label, version);
        long predecessor = records.getPredecessor(record);
        if (predecessor != NULL && records.isMarked(predecessor)) {
            markSuccessor(record);
        }
    }

    private void markSuccessor(long record) {
        if (!records.isMarked(record)) {
            records.updateHeader(record, records.getHeader(record) | MARKED);
            markedSuccessors.add(record);
        }
    }

    private void checkShard(int expectedShardId) {
        if (expectedShardId != shardId) {
            throw new IllegalStateException(
                    "shardId=%d received a chunk for shardId=%d".formatted(shardId, expectedShardId));
        }
    }
}
