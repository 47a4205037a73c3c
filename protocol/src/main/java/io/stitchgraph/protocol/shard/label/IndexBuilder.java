package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.BaseLoader;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a new label index from a base and the history after it, and shortens the history to that part, in bounded
 * steps. The replica keeps using its index and its history between them. Used on the history's worker.
 */
final class IndexBuilder {
    /** What a step has reached. */
    enum State {
        RUNNING,
        /** The files have the new base, and the index has every block that the history has before its first gap. */
        CURRENT,
        /** The index has outgrown maxIndexBytes, and the files are unchanged. */
        TOO_LARGE,
        FAILED
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);
    private static final int STEP_BYTES = 128 << 10;
    /** On a slow machine a step waits longer than it takes, so those of a large index apply up to this many bytes of chunks. */
    private static final int MAX_CHUNK_STEP_BYTES = 1 << 20;

    private static final int INDEX_BYTES_PER_STEP_BYTE = 16;
    private static final int COPY_STEP_BYTES = 1 << 20;

    private final LabelIndex index;
    private final BaseLoader loader;
    private final BaseFiles base;
    private final Directory directory;
    private final long binding;
    private final ArrayDeque<byte[]> unappliedChunks = new ArrayDeque<>();
    private DeltaHistory.@Nullable Suffix suffix;
    private @Nullable DeltaBlock lastBlock;
    private int baseChunkCount;
    private long replayCost;
    private boolean isCommitted;

    IndexBuilder(LabelIndex emptyIndex, Partitioner partitioner, BaseFiles base, Directory directory, long binding) {
        index = emptyIndex;
        loader = new BaseLoader(index, partitioner);
        this.base = base;
        this.directory = directory;
        this.binding = binding;
    }

    LabelIndex getIndex() {
        return index;
    }

    DeltaBlock getLastBlock() {
        return lastBlock != null ? lastBlock : new DeltaBlock(index.getBase().version(), new byte[0]);
    }

    long getReplayCost() {
        return replayCost;
    }

    /** @param durableVersion the replica has reported it, so the new index must reach it */
    State runStep(DeltaHistory history, long durableVersion, long maxIndexBytes) {
        if (!isCommitted && index.getMemoryBytes() > maxIndexBytes) {
            abortCopy();
            return State.TOO_LARGE;
        }
        try {
            if (baseChunkCount < base.chunkCount()) {
                applyChunks(base.baseId(), baseChunkCount, base.chunkCount(), chunk -> {
                    loader.applyChunk(chunk);
                    baseChunkCount++;
                });
                return State.RUNNING;
            }
            if (!replayBlocks(history)) {
                return State.RUNNING;
            }
            if (index.getAppliedVersion() < durableVersion) {
                throw new CorruptDataException("the history has a gap after version=" + index.getAppliedVersion());
            }
            return isCommitted || commitFiles(history) ? State.CURRENT : State.RUNNING;
        } catch (CorruptDataException | DamagedEntryException failure) {
            LOGGER.warn("The labels of shard {} cannot be rebuilt yet: {}", index.getShardId(), failure.getMessage());
            abortCopy();
            return State.FAILED;
        }
    }

    void abortCopy() {
        if (suffix != null && !isCommitted) {
            suffix.close();
            suffix = null;
            directory.deleteEntry(base.getSuffixName());
        }
    }

    private void applyChunks(long stageId, int appliedCount, int chunkCount, Consumer<byte[]> consumer) {
        if (unappliedChunks.isEmpty()) {
            ChunkFile.readNextFile(directory, binding, stageId, appliedCount).stream()
                    .limit(chunkCount - appliedCount)
                    .forEach(unappliedChunks::add);
        }
        int stepBytes =
                Math.clamp(index.getMemoryBytes() / INDEX_BYTES_PER_STEP_BYTE, STEP_BYTES, MAX_CHUNK_STEP_BYTES);
        for (int byteCount = 0; byteCount < stepBytes && !unappliedChunks.isEmpty(); ) {
            byteCount += unappliedChunks.getFirst().length;
            consumer.accept(unappliedChunks.removeFirst());
        }
    }

    /** Returns true if no further block follows. */
    private boolean replayBlocks(DeltaHistory history) {
        for (DeltaBlock block : history.readBlocksAfter(index.getAppliedVersion(), STEP_BYTES)) {
            if (StageDelta.decodeIfPresent(new ByteReader(block.deltas())) instanceof StageDelta.Activate activate) {
                LabelStage stage = index.getStage();
                if (stage.getChunkCount() < activate.chunkCount()) {
                    applyChunks(activate.stageId(), stage.getChunkCount(), activate.chunkCount(), stage::applyChunk);
                    return false;
                }
                if (!stage.runActivationStep(block.version(), activate)) {
                    return false;
                }
            }
            index.applyDeltas(block.version(), new ByteReader(block.deltas()));
            lastBlock = block;
            replayCost += LabelSnapshots.computeReplayCost(block);
        }
        return history.readBlocksAfter(index.getAppliedVersion(), 0).isEmpty();
    }

    /** Returns false while the copy is incomplete. */
    private boolean commitFiles(DeltaHistory history) {
        LabelBase labelBase = index.getBase();
        if (history.getBaseVersion() < labelBase.version()) {
            if (suffix == null) {
                base.deleteMarker(directory);
                suffix = history.createSuffix(
                        base.getSuffixName(), new HistoryChecksum(labelBase.version(), labelBase.historyChecksum()));
            }
            if (!suffix.copyBlocks(COPY_STEP_BYTES)) {
                return false;
            }
            if (!suffix.isComplete()) {
                throw new CorruptDataException("the copy of the history lacks blocks that are damaged or unreadable");
            }
            base.commitBase(directory, suffix);
        } else {
            // An earlier attempt has committed the files, and the old index may have been saved since.
            BaseFiles.deleteSnapshot(directory);
        }
        isCommitted = true;
        base.deleteReplacedChunks(directory, labelBase.version());
        return true;
    }
}
