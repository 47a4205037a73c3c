package io.stitchgraph.protocol.shard.retention;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.message.StageRequest.CommitRetention.MIN_BASE_ID;

import io.stitchgraph.core.label.BaseWriter;
import io.stitchgraph.core.label.HeavyTotalsCollector;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.leader.StageLeader;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's base for one oldest version into its log, on its leader. The base is that of the last delta block up
 * to that version at which no activated stage is open. No removal lies between the two. Owned by the event loop.
 *
 * <p>The job outlasts a term, and pauses while its replica does not lead. It continues the unfinished base that the log has, for as long as
 * each stored chunk equals its own, and otherwise begins one with a new id. So each replica computes the base at most once.
 */
final class BaseJob {
    private static final int SCAN_BYTES = 256 << 10;

    /** Below the size of a stage entry. */
    private static final int CHUNK_BYTES = 64 << 10;

    /** Between two steps, for each shard that this server leads. */
    private static final long STEP_PAUSE_NANOS = MILLISECOND;

    private static final long RETRY_NANOS = 1000 * MILLISECOND;

    private final ServerContext context;
    private final LabelStore labels;
    private final ChunkStore chunks;
    private final LabelIndex index;
    private final StageRequest.CommitRetention previous;
    private final long oldestVersion;
    private final long maxBaseVersion;
    private final long rejectedId;
    private final HeavyTotalsCollector totals;
    private final CoalescingTask task;
    private HistoryChecksum checksum;
    private @Nullable BaseWriter writer;
    private @Nullable StageLeader leader;
    private long baseId;

    /** The chunks of the log that equal this job's, and the next one once it is complete. */
    private int chunkCount;

    private byte @Nullable [] nextChunk;
    private boolean isScanning;
    private boolean isScanned;
    private boolean isAppending;
    private boolean hasMismatch;

    /**
     * labels must have the base of previous, and must have stored a block after oldestVersion.
     *
     * @param rejectedId an unfinished base that the job must not continue, or 0
     */
    BaseJob(
            ServerContext context,
            LabelStore labels,
            ChunkStore chunks,
            StageRequest.CommitRetention previous,
            long oldestVersion,
            long rejectedId) {
        this.context = context;
        this.labels = labels;
        this.chunks = chunks;
        index = labels.getIndex(0);
        this.previous = previous;
        this.oldestVersion = oldestVersion;
        maxBaseVersion = labels.getIndex(labels.getVersion()).getStage().listActivations().stream()
                .filter(activation -> activation.stageId() <= oldestVersion && oldestVersion < activation.version())
                .mapToLong(activation -> activation.stageId() - 1)
                .findAny()
                .orElse(oldestVersion);
        this.rejectedId = rejectedId;
        LabelBase base = labels.getBase();
        checksum = new HistoryChecksum(base.version(), base.historyChecksum());
        totals = new HeavyTotalsCollector(
                context.settings().shardCount(), context.settings().heavyThreshold(), base);
        task = new CoalescingTask(context, this::runStep);
    }

    /** Returns whether the state from which the job began has been replaced, as by the commit of its base. */
    @SuppressWarnings("ReferenceEquality") // The writer has addresses in that index.
    boolean isOutdated(StageRequest.CommitRetention retention) {
        return !retention.equals(previous) || !labels.isLoaded() || labels.getIndex(0) != index;
    }

    /** Returns whether the log has other chunks than this job, which has then stopped. */
    boolean hasMismatch() {
        return hasMismatch;
    }

    long getBaseId() {
        return baseId;
    }

    /** The job runs while newLeader is not null. */
    @SuppressWarnings("ReferenceEquality") // Each term has its own.
    void setLeader(@Nullable StageLeader newLeader) {
        if (newLeader != leader) {
            leader = newLeader;
            isAppending = false;
            task.runSoon();
        }
    }

    private void runStep() {
        if (leader == null || isScanning || isAppending || hasMismatch) {
            return;
        }
        if (!isScanned) {
            scanHistory();
        } else if (checksum.lastVersion() == previous.baseVersion()) {
            commitBase(
                    leader,
                    new StageRequest.CommitRetention(
                            oldestVersion, previous.baseVersion(), previous.baseId(), previous.chunkCount()));
        } else if (writer == null) {
            writer = new BaseWriter(
                    labels.getIndex(checksum.lastVersion()),
                    new LabelBase(checksum.lastVersion(), checksum.value(), totals.listTotals()));
            scheduleStep();
        } else if (nextChunk != null) {
            storeChunk(leader, nextChunk);
        } else if (writer.isDone()) {
            commitBase(
                    leader,
                    new StageRequest.CommitRetention(oldestVersion, checksum.lastVersion(), baseId, chunkCount));
        } else {
            int chunkBytes = context.getKnob("baseChunkBytes", 256, CHUNK_BYTES);
            writer.runStep(chunkBytes);
            if (writer.getByteCount() >= chunkBytes || writer.isDone()) {
                nextChunk = writer.drainChunk();
                storeChunk(leader, nextChunk);
            } else {
                scheduleStep();
            }
        }
    }

    /** An appended chunk is compared too, because that of an earlier term may have taken its index. */
    private void storeChunk(StageLeader currentLeader, byte[] chunk) {
        if (chunkCount == 0 && chunks.getChunkCount(baseId) == 0) {
            // The id of a dropped base is never used again, because its files may await their deletion.
            baseId = chunks.getStageIds().stream()
                    .filter(id -> id >= MIN_BASE_ID && id != previous.baseId() && id != rejectedId)
                    .findAny()
                    .orElseGet(() -> MIN_BASE_ID + context.platform().random().nextLong(MIN_BASE_ID));
        }
        int storedCount = chunks.getChunkCount(baseId);
        if (storedCount == chunkCount) {
            isAppending = true;
            currentLeader.appendRecord(new StageRequest.AppendChunks(baseId, chunkCount, List.of(chunk)), () -> {
                isAppending = false;
                task.runSoon();
            });
            return;
        }
        byte[] stored = chunks.findChunk(baseId, chunkCount, task::runSoon);
        if (stored == null && storedCount > chunkCount) {
            task.runWithin(RETRY_NANOS);
        } else if (Arrays.equals(stored, chunk)) {
            chunkCount++;
            nextChunk = null;
            scheduleStep();
        } else {
            hasMismatch = true;
        }
    }

    private void commitBase(StageLeader currentLeader, StageRequest.CommitRetention commit) {
        hasMismatch = writer != null && chunks.getChunkCount(baseId) != chunkCount;
        if (!hasMismatch) {
            isAppending = true;
            currentLeader.appendRecord(commit, () -> {});
        }
    }

    private void scanHistory() {
        isScanning = true;
        labels.readBlocks(
                checksum.lastVersion(),
                context.getKnob("baseScanBytes", 256, SCAN_BYTES),
                this::collectTotals,
                blocks -> {
                    isScanning = false;
                    checksum = checksum.addBlocks(blocks, maxBaseVersion);
                    isScanned = !blocks.isEmpty() && blocks.getLast().version() > maxBaseVersion;
                    if (blocks.isEmpty()) {
                        task.runWithin(RETRY_NANOS); // A gap is being repaired.
                    } else {
                        scheduleStep();
                    }
                });
    }

    /** Runs on the history's worker. */
    private List<DeltaBlock> collectTotals(List<DeltaBlock> blocks) {
        blocks.stream()
                .filter(block -> block.version() <= maxBaseVersion)
                .forEach(block -> totals.addDeltas(block.version(), block.deltas()));
        return blocks;
    }

    private void scheduleStep() {
        long leaderCount = context.view().getOverview().shardLeaders().stream()
                .filter(leaderId -> leaderId == context.serverId())
                .count();
        task.runWithin(Math.max(1, leaderCount) * STEP_PAUSE_NANOS);
    }
}
