package io.stitchgraph.protocol.shard;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.DeltaQueue;
import io.stitchgraph.core.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.storage.DeltaBlock;
import io.stitchgraph.storage.DeltaHistory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's label index and the delta history from which it is rebuilt. Both hold a prefix of the shard's delta
 * stream, so an old, empty or truncated history is only behind, never wrong. Received deltas wait for the {@link
 * DeltaPacer}, or for a read that needs them. Owned by the event loop; the history is used on one serial worker.
 */
final class LabelStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LabelStore.class);
    private static final long SYNC_DELAY_NANOS = 500 * MILLISECOND;
    private static final int SYNC_BYTES = 1 << 20;
    private static final int MAX_FETCH_BYTES = 2 << 20;

    private static final DeltaBlock NO_BLOCK = new DeltaBlock(0, new byte[0]);

    private record Loaded(DeltaQueue queue, DeltaHistory history, DeltaBlock lastBlock) {}

    private final ServerContext context;
    private final int shardId;
    private final DeltaPacer pacer;
    private final Supplier<Directory> directory;
    private final Executor worker;
    private final Runnable onLoaded;
    private final Trigger syncTrigger;
    private final ArrayDeque<DeltaBlock> unsyncedBlocks = new ArrayDeque<>();
    private @Nullable Loaded loaded;
    private DeltaBlock lastBlock = NO_BLOCK;
    private long version;
    private long durableVersion;
    private long unsyncedBytes;
    private long receivedBytesSinceFetch;
    private boolean isSyncing;
    private boolean isClosed;

    /** directory is called on worker. */
    LabelStore(
            ServerContext context,
            int shardId,
            DeltaPacer pacer,
            Supplier<Directory> directory,
            Executor worker,
            Runnable onLoaded) {
        this.context = context;
        this.shardId = shardId;
        this.pacer = pacer;
        this.directory = directory;
        this.worker = worker;
        this.onLoaded = onLoaded;
        syncTrigger = new Trigger(context, this::syncBlocks);
        load();
    }

    boolean isLoaded() {
        return loaded != null;
    }

    /** Returns the index for reads at readVersion or before. */
    LabelIndex getIndex(long readVersion) {
        return Objects.requireNonNull(loaded).queue().applyThrough(readVersion);
    }

    /** Returns the newest version for which {@link #getIndex} has nothing to apply. */
    long getAppliedVersion() {
        return Objects.requireNonNull(loaded).queue().getAppliedVersion(version);
    }

    /** Returns the newest version at which the index may be read. */
    long getVersion() {
        return version;
    }

    /** Returns the version of the last block on disk. */
    long getDurableVersion() {
        return durableVersion;
    }

    /** Returns an empty block of version 0 if there is none. */
    DeltaBlock getLastBlock() {
        return lastBlock;
    }

    long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    /** Returns false if update leaves a gap. */
    boolean applyUpdate(ShardUpdate update) {
        if (loaded == null || update.baseVersion() > version) {
            return false;
        }
        for (DeltaBlock block : update.blocks()) {
            if (block.version() > version) {
                loaded.queue().addVersion(version, block.version(), block.deltas());
                pacer.submitQueue(loaded.queue());
                version = block.version();
                lastBlock = block;
                unsyncedBlocks.addLast(block);
                unsyncedBytes += block.deltas().length;
                receivedBytesSinceFetch += block.deltas().length;
                requestSync();
            }
        }
        version = Math.max(version, update.version());
        return true;
    }

    /** Passes the deltas after afterVersion for a peer, or null if this replica has none. */
    void readUpdate(long afterVersion, Consumer<@Nullable ShardUpdate> onDone) {
        // A peer has one fetch in flight, so it catches up only if each answer exceeds what has arrived since the last.
        int maxBytes = (int) Math.min(ShardUpdate.FETCH_BYTES + 2 * receivedBytesSinceFetch, MAX_FETCH_BYTES);
        receivedBytesSinceFetch = 0;
        Loaded source = loaded;
        if (source == null || afterVersion >= version) {
            onDone.accept(null);
        } else if (afterVersion >= durableVersion) {
            onDone.accept(ShardUpdate.createPrefix(
                    shardId, afterVersion, unsyncedBlocks, version, ShardUpdate.UNKNOWN_CUT, maxBytes));
        } else {
            context.runOnWorker(worker, () -> readBlocks(source.history(), afterVersion, maxBytes), blocks -> {
                if (!blocks.isEmpty()) {
                    long lastVersion = blocks.getLast().version();
                    onDone.accept(ShardUpdate.createPrefix(
                            shardId, afterVersion, blocks, lastVersion, ShardUpdate.UNKNOWN_CUT, maxBytes));
                } else if (source.equals(loaded)) {
                    LOGGER.warn("The delta history of shard {} is damaged and is rebuilt from peers", shardId);
                    unload();
                    load();
                }
            });
        }
    }

    void close() {
        isClosed = true;
        unload();
    }

    private static List<DeltaBlock> readBlocks(DeltaHistory history, long afterVersion, int maxBytes) {
        try {
            return history.readBlocksAfter(afterVersion, maxBytes);
        } catch (CorruptDataException _) {
            return List.of();
        }
    }

    private void load() {
        context.runOnWorker(
                worker,
                () -> {
                    var index = new LabelIndex(
                            context.partitioner(),
                            shardId,
                            context.settings().heavyThreshold(),
                            context.platform().memory());
                    var lastLoaded = new AtomicReference<>(NO_BLOCK);
                    DeltaHistory history = DeltaHistory.open(directory.get(), block -> {
                        index.applyDeltas(block.version(), new ByteReader(block.deltas()));
                        lastLoaded.set(block);
                    });
                    return new Loaded(new DeltaQueue(index), history, Objects.requireNonNull(lastLoaded.get()));
                },
                result -> {
                    loaded = result;
                    if (isClosed) {
                        unload();
                        return;
                    }
                    durableVersion = result.history().getLastVersion();
                    version = durableVersion;
                    lastBlock = result.lastBlock();
                    onLoaded.run();
                });
    }

    private void unload() {
        if (loaded != null) {
            worker.execute(loaded.history()::close);
        }
        loaded = null;
        lastBlock = NO_BLOCK;
        version = 0;
        durableVersion = 0;
        unsyncedBlocks.clear();
        unsyncedBytes = 0;
        isSyncing = false;
    }

    private void requestSync() {
        if (unsyncedBytes >= SYNC_BYTES) {
            syncTrigger.runSoon();
        } else if (!unsyncedBlocks.isEmpty()) {
            syncTrigger.runWithin(SYNC_DELAY_NANOS);
        }
    }

    private void syncBlocks() {
        Loaded target = loaded;
        if (target == null || isSyncing || unsyncedBlocks.isEmpty()) {
            return;
        }
        // A block that the index rejects must not reach the history, where it would fail every start.
        long appliedVersion = getAppliedVersion();
        List<DeltaBlock> blocks = unsyncedBlocks.stream()
                .takeWhile(block -> block.version() <= appliedVersion)
                .toList();
        if (blocks.isEmpty()) {
            syncTrigger.runWithin(MILLISECOND);
            return;
        }
        isSyncing = true;
        context.runOnWorker(
                worker,
                () -> {
                    target.history().appendBlocks(blocks);
                    return blocks.getLast().version();
                },
                syncedVersion -> {
                    if (target.equals(loaded)) {
                        isSyncing = false;
                        durableVersion = syncedVersion;
                        blocks.forEach(_ ->
                                unsyncedBytes -= unsyncedBlocks.removeFirst().deltas().length);
                        requestSync();
                    }
                });
    }
}
