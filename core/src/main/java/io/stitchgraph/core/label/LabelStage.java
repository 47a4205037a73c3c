package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link LabelIndex} that follows the {@link StageDelta}s and takes the chunks of the open stage. The
 * index's thread uses it.
 *
 * <p>Hidden records enter the forest and the summaries at once, in pages that no read sees. The activation gives those
 * pages its version, applies the deferred records, and moves the bans of a split ({@link StagedSplit}). Every staged node gets a record, void or not, so the result
 * does not depend on how the chunks were interleaved with the deltas. Each method does a bounded amount of work.
 */
public final class LabelStage {
    public static final long NO_STAGE = 0;

    private static final int DEFERRED_BATCHES_PER_STEP = 64;

    /** A stage that became part of version. */
    public record Activation(long version, long stageId, long operationId) {}

    private final LabelIndex index;
    private final LabelForest forest;
    private final SummaryStore summaries;
    private final BanIndex bans;
    private final StagedSplit split;
    private final Supplier<DeferredRecords> deferredFactory;
    private final DeltaBatch batch;
    private final long[] batchEntries = new long[DeltaBatch.CAPACITY];
    private final long[] batchLabels = new long[DeltaBatch.CAPACITY];
    private final long[] batchTargets = new long[DeltaBatch.CAPACITY];
    private final List<Activation> activations = new ArrayList<>();
    private StageDelta.Reserve reservation = new StageDelta.Reserve(1, 0);
    private @Nullable DeferredRecords deferred;
    private LongSet fencedHashes = LongSet.of();
    private long stageId = NO_STAGE;
    private int chunkCount;
    private boolean hasHiddenChunks;
    private boolean isActivating;
    private long nextDeferredEntry;

    /** True while the forest has hidden records of a dropped stage. */
    private boolean needsCleanup;

    LabelStage(
            LabelIndex index,
            LabelForest forest,
            SummaryStore summaries,
            BanIndex bans,
            StagedSplit split,
            Supplier<DeferredRecords> deferredFactory,
            int shardCount) {
        this.index = index;
        this.forest = forest;
        this.summaries = summaries;
        this.bans = bans;
        this.split = split;
        this.deferredFactory = deferredFactory;
        batch = new DeltaBatch(shardCount);
    }

    /** Returns the open stage, or {@link #NO_STAGE}. */
    public long getStageId() {
        return stageId;
    }

    /** Returns the number of the open stage's chunks that have been applied. */
    public int getChunkCount() {
        return chunkCount;
    }

    /** Returns the hashes of the keys that no write may name while the stage is open. */
    LongSet getFencedHashes() {
        return fencedHashes;
    }

    /** Returns the last activation up to the index's base, and every later one, oldest first. */
    public List<Activation> listActivations() {
        return Collections.unmodifiableList(activations);
    }

    /** Returns true until {@link #runCleanupStep} has freed the memory of a dropped stage. */
    public boolean needsCleanup() {
        return needsCleanup;
    }

    public void runCleanupStep() {
        index.runChange(this::dropHiddenRecords);
    }

    private void dropHiddenRecords() {
        needsCleanup = needsCleanup && !forest.dropHiddenRecords();
    }

    /** Applies the next chunk of the open stage, after whatever remains of the cleanup. */
    public void applyChunk(byte[] chunk) {
        if (stageId == NO_STAGE || isActivating) {
            throw new IllegalStateException("stageId=" + stageId + " takes no chunks");
        }
        index.runChange(() -> addChunk(chunk));
    }

    private void addChunk(byte[] chunk) {
        finishCleanup();
        addRecords(chunk);
        chunkCount++;
    }

    private void addRecords(byte[] chunk) {
        var records = new ByteReader(chunk);
        switch (records.readVarintBelow(ChunkWriter.SUCCESSOR_CHUNK + 1)) {
            case ChunkWriter.DEFERRED_CHUNK -> addDeferredRecords(records);
            case ChunkWriter.HIDDEN_CHUNK -> {
                hasHiddenChunks = true;
                index.applyRecords(PagedArena.HIDDEN_VERSION, records);
            }
            default -> split.addChunk(records);
        }
    }

    /**
     * Does a part of the work of the delta activate, so that applying it later takes no time. Returns true once nothing
     * is left. The index must have applied every earlier version, and stays readable at those.
     */
    public boolean runActivationStep(long version, StageDelta.Activate activate) {
        return index.applyChange(() -> advanceActivation(version, activate));
    }

    private boolean advanceActivation(long version, StageDelta.Activate activate) {
        if (activate.stageId() != stageId || activate.chunkCount() != chunkCount) {
            throw new IllegalStateException("version=%d has %s, but the index has stageId=%d with chunkCount=%d"
                    .formatted(version, activate, stageId, chunkCount));
        }
        if (!isActivating) {
            isActivating = true;
            finishCleanup();
            activate.inlineChunks().forEach(this::addRecords);
            forest.activateHiddenRecords(version);
            summaries.activateHiddenSummaries(version);
            split.activate(version);
            nextDeferredEntry = deferred == null ? NULL : deferred.getFirstEntry();
        }
        for (int count = 0;
                deferred != null && nextDeferredEntry != NULL && count < DEFERRED_BATCHES_PER_STEP;
                count++) {
            applyDeferredBatch(deferred, version);
        }
        return nextDeferredEntry == NULL && split.moveBans(version);
    }

    void applyDelta(long version, StageDelta delta) {
        switch (delta) {
            case StageDelta.Reserve reserve -> {
                dropStage();
                stageId = version;
                reservation = reserve;
                forest.reserveHomeLabels(reserve.firstSequence(), reserve.labelCount());
                summaries.reserveLabels(reserve.firstSequence(), reserve.labelCount());
            }
            case StageDelta.Fence fence -> fencedHashes = new LongOpenHashSet(fence.keyHashes());
            case StageDelta.Drop _ -> dropStage();
            case StageDelta.Activate activate -> {
                boolean isDone = false;
                while (!isDone) {
                    isDone = advanceActivation(version, activate);
                }
                activations.add(new Activation(version, stageId, activate.operationId()));
                closeStage();
            }
        }
    }

    long getAllocatedBytes() {
        return deferred == null ? 0 : deferred.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        encodeActivations(activations, image.getFields());
    }

    /** A base keeps one, so that a log which has yet to commit it is still known to be behind. */
    void encodeLastActivation(long version, ByteWriter output) {
        encodeActivations(
                activations.reversed().stream()
                        .filter(activation -> activation.version() <= version)
                        .limit(1)
                        .toList(),
                output);
    }

    private static void encodeActivations(List<Activation> activations, ByteWriter output) {
        output.writeList(
                activations,
                (activation, writer) -> writer.writeVarint(activation.version())
                        .writeVarint(activation.stageId())
                        .writeLong(activation.operationId()));
    }

    void decodeActivations(ByteReader input) {
        activations.addAll(
                input.readList(reader -> new Activation(reader.readVarint(), reader.readVarint(), reader.readLong())));
    }

    private void finishCleanup() {
        while (needsCleanup) {
            dropHiddenRecords();
        }
    }

    private void dropStage() {
        if (hasHiddenChunks || split.hasHiddenRecords()) {
            forest.clearHomeLabels(reservation.firstSequence(), reservation.labelCount());
            summaries.dropHiddenSummaries(reservation.firstSequence(), reservation.labelCount());
            needsCleanup = true;
        }
        closeStage();
    }

    private void closeStage() {
        stageId = NO_STAGE;
        chunkCount = 0;
        deferred = null;
        fencedHashes = LongSet.of();
        hasHiddenChunks = false;
        split.clear();
        isActivating = false;
    }

    private void addDeferredRecords(ByteReader records) {
        if (deferred == null) {
            deferred = deferredFactory.get();
        }
        batch.beginVersion();
        while (records.hasRemaining()) {
            int count = batch.readRecords(records);
            for (int record = 0; record < count; record++) {
                switch (batch.kinds[record]) {
                    case DeltaWriter.LINK -> deferred.putLink(batch.values[record], batch.labels[record]);
                    case DeltaWriter.SUMMARY ->
                        deferred.putSummary(
                                batch.labels[record],
                                batch.values[record],
                                batch.bannedCounts[record],
                                records.getArray(),
                                batch.offsets[record],
                                batch.lengths[record]);
                    case DeltaBatch.ROTATION_MARKER ->
                        deferred.putSummary(batch.labels[record], 0, 0, records.getArray(), 0, 0);
                    default -> throw new CorruptDataException("a deferred record has kind=" + batch.kinds[record]);
                }
            }
        }
    }

    private void applyDeferredBatch(DeferredRecords records, long version) {
        int count = 0;
        for (; count < batchEntries.length && nextDeferredEntry != NULL; count++) {
            batchEntries[count] = nextDeferredEntry;
            batchLabels[count] = records.getLabel(nextDeferredEntry);
            nextDeferredEntry = records.getNextEntry(nextDeferredEntry);
        }
        records.findTargets(batchEntries, count, batchTargets);
        index.prefetchGroups(batchLabels, count);
        index.prefetchGroups(batchTargets, count);
        for (int position = 0; position < count; position++) {
            applyDeferredEntry(records, batchEntries[position], batchTargets[position], version);
        }
    }

    private void applyDeferredEntry(DeferredRecords records, long entry, long target, long version) {
        long label = records.getLabel(entry);
        long liveLabel = forest.findLiveLabel(label, version);
        if (target == Labels.NONE) {
            if (liveLabel == label || liveLabel == Labels.NONE) {
                records.appendSummary(entry, version, summaries);
            }
        } else if (liveLabel == label) {
            forest.linkLabel(label, target, version);
            bans.linkLabel(label, target, version);
        }
    }
}
