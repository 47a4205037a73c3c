package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.core.label.BaseLoader;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.UnreadableDataException;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.history.HistoryChecksum;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a replica's label index at its start: from the snapshot and the blocks after it, or without a usable snapshot
 * from the whole history. Runs once, on the history's worker.
 */
final class LabelLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(LabelLoader.class);

    /** lastBlock is the newest block of index, and replayCost the cost of the blocks that were replayed. snapshotIndexBytes is the size of the index before that, and 0 without a snapshot. isSnapshotOutdated is true if the snapshot lacks the checksum of its history. isIncomplete is true if a read error may have kept stored versions from the index. */
    record Result(
            Directory directory,
            long binding,
            LabelIndex index,
            DeltaHistory history,
            DeltaBlock lastBlock,
            long snapshotIndexBytes,
            boolean isSnapshotDamaged,
            boolean isSnapshotOutdated,
            boolean isIncomplete,
            long replayCost) {}

    private final ServerContext context;
    private final int shardId;
    private final Directory directory;
    private final long binding;
    private LabelIndex index;
    private DeltaBlock lastBlock = LabelStore.NO_BLOCK;
    private long replayCost;
    private boolean isSnapshotDamaged;
    private boolean hasSnapshotReadError;

    /** True after an activation whose chunks the directory lacks. The replica then fetches the deltas from there on. */
    private boolean isStopped;

    LabelLoader(ServerContext context, int shardId, Directory directory) {
        this.context = context;
        this.shardId = shardId;
        this.directory = directory;
        binding = FileBinding.computeForShard(context.platform(), shardId);
        index = createIndex();
    }

    Result loadLabels() {
        BaseFiles base = BaseFiles.recoverBase(directory);
        SnapshotReader.Restored restored = SnapshotReader.findSnapshot(directory) ? restoreSnapshot() : null;
        long snapshotIndexBytes = index.getMemoryBytes();
        boolean isSnapshotOutdated = restored != null
                && restored.history().getLastChecksum().lastVersion()
                        < restored.lastBlock().version();
        DeltaHistory history;
        if (restored == null) {
            if (base != null) {
                loadBase(base);
            }
            var checksum = new HistoryChecksum(
                    index.getBase().version(), index.getBase().historyChecksum());
            lastBlock = new DeltaBlock(checksum.lastVersion(), new byte[0]);
            if (base != null) {
                base.finishCommit(directory, binding, checksum);
            }
            history = DeltaHistory.open(directory, binding, checksum, this::replayBlock);
        } else {
            lastBlock = restored.lastBlock();
            history = restored.history().recover(lastBlock.version(), this::replayBlock);
        }
        return new Result(
                directory,
                binding,
                index,
                history,
                lastBlock,
                snapshotIndexBytes,
                isSnapshotDamaged,
                isSnapshotOutdated,
                history.hasReadError()
                        || (hasSnapshotReadError && !history.getGaps().isEmpty()),
                replayCost);
    }

    private SnapshotReader.@Nullable Restored restoreSnapshot() {
        try {
            SnapshotReader.Restored restored = SnapshotReader.restoreIndex(directory, binding, index);
            if (restored != null) {
                return restored;
            }
            LOGGER.warn(
                    "The label snapshot of shard {} does not match its history, so all of that is replayed", shardId);
        } catch (UnreadableDataException | DamagedEntryException failure) {
            // The error may be transient, and the snapshot may cover a gap that every history has.
            LOGGER.warn("The label snapshot of shard {} is kept but not used: {}", shardId, failure.getMessage());
            isSnapshotDamaged = true;
            hasSnapshotReadError = true;
            index = createIndex();
            return null;
        } catch (CorruptDataException _) {
            isSnapshotDamaged = true;
            index = createIndex();
        }
        directory.deleteEntry(SnapshotReader.FILE_NAME);
        return null;
    }

    /** Without the base the history begins with a gap, until the {@link BaseInstaller} takes the base from the shard's log. */
    private void loadBase(BaseFiles base) {
        var loader = new BaseLoader(index, context.partitioner());
        try {
            for (int count = 0; count < base.chunkCount(); ) {
                List<byte[]> chunks = ChunkFile.readNextFile(directory, binding, base.baseId(), count);
                chunks.forEach(loader::applyChunk);
                count += chunks.size();
            }
        } catch (CorruptDataException | DamagedEntryException failure) {
            LOGGER.warn(
                    "The labels of shard {} wait for their base from the shard's log: {}",
                    shardId,
                    failure.getMessage());
            index = createIndex();
        }
    }

    private void replayBlock(DeltaBlock block) {
        isStopped = isStopped || !ChunkFile.replayBlock(index, block, directory, binding);
        if (isStopped) {
            return;
        }
        lastBlock = block;
        replayCost += LabelSnapshots.computeReplayCost(block);
    }

    private LabelIndex createIndex() {
        return createIndex(context, shardId);
    }

    static LabelIndex createIndex(ServerContext context, int shardId) {
        return new LabelIndex(
                        context.partitioner(),
                        shardId,
                        context.settings().heavyThreshold(),
                        context.platform().memory())
                .applyKnobs(context.platform().knobs());
    }
}
