package io.stitchgraph.protocol.shard.retention;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.label.BaseWriter;
import io.stitchgraph.core.label.HeavyTotalsCollector;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.leader.StageLeader;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.HistoryChecksum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard's base for one oldest version into its log, on its leader. The base is that of the last delta block up
 * to that version at which no activated stage is open. No removal lies between the two. Owned by the event loop.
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
    private final StageLeader leader;
    private final StageRequest.CommitRetention previous;
    private final long oldestVersion;
    private final long maxBaseVersion;
    private final long baseId;
    private final HeavyTotalsCollector totals;
    private final CoalescingTask task;
    private HistoryChecksum checksum;
    private @Nullable BaseWriter writer;
    private int chunkCount;
    private boolean isClosed;

    /** labels must have the base of previous, and must have stored a block after oldestVersion. */
    BaseJob(
            ServerContext context,
            LabelStore labels,
            StageLeader leader,
            StageRequest.CommitRetention previous,
            long oldestVersion) {
        this.context = context;
        this.labels = labels;
        this.leader = leader;
        this.previous = previous;
        this.oldestVersion = oldestVersion;
        maxBaseVersion = labels.getIndex(labels.getVersion()).getStage().listActivations().stream()
                .filter(activation -> activation.stageId() <= oldestVersion && oldestVersion < activation.version())
                .mapToLong(activation -> activation.stageId() - 1)
                .findAny()
                .orElse(oldestVersion);
        baseId = StageRequest.CommitRetention.MIN_BASE_ID
                + context.platform().random().nextLong(StageRequest.CommitRetention.MIN_BASE_ID);
        LabelBase base = labels.getBase();
        checksum = new HistoryChecksum(base.version(), base.historyChecksum());
        totals = new HeavyTotalsCollector(
                context.settings().shardCount(), context.settings().heavyThreshold(), base);
        task = new CoalescingTask(context, this::runStep);
        task.runSoon();
    }

    boolean isCommittedBy(StageRequest.CommitRetention retention) {
        return retention.oldestVersion() >= oldestVersion;
    }

    void close() {
        isClosed = true;
        task.close();
    }

    private void runStep() {
        if (writer == null) {
            scanHistory();
            return;
        }
        writer.runStep();
        if (writer.getByteCount() < context.getKnob("baseChunkBytes", 256, CHUNK_BYTES) && !writer.isDone()) {
            scheduleStep();
            return;
        }
        var append = new StageRequest.AppendChunks(baseId, chunkCount++, List.of(writer.drainChunk()));
        if (writer.isDone()) {
            leader.appendRecord(append, () -> {});
            leader.appendRecord(
                    new StageRequest.CommitRetention(oldestVersion, checksum.lastVersion(), baseId, chunkCount),
                    () -> {});
        } else {
            leader.appendRecord(append, this::scheduleStep);
        }
    }

    private void scanHistory() {
        labels.readBlocks(checksum.lastVersion(), context.getKnob("baseScanBytes", 256, SCAN_BYTES), this::collectTotals, blocks -> {
            if (isClosed) {
                return;
            }
            checksum = checksum.addBlocks(blocks, maxBaseVersion);
            if (blocks.isEmpty()) {
                task.runWithin(RETRY_NANOS); // A gap is being repaired.
            } else if (blocks.getLast().version() <= maxBaseVersion) {
                scheduleStep();
            } else if (checksum.lastVersion() == previous.baseVersion()) {
                leader.appendRecord(
                        new StageRequest.CommitRetention(
                                oldestVersion, previous.baseVersion(), previous.baseId(), previous.chunkCount()),
                        () -> {});
            } else {
                writer = new BaseWriter(
                        labels.getIndex(checksum.lastVersion()),
                        new LabelBase(checksum.lastVersion(), checksum.value(), totals.listTotals()));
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
