package io.stitchgraph.protocol.shard.stage;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.Removal;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's replicated state that operations have staged: the base of the last retention, the rules of removals, the state of each load's edges, which are in the
 * edge store, and the label chunks. Owned by the event loop.
 */
public final class ShardStages {
    /** A load is CLOSED once its edges are committed or dropped. It stays listed, so that it takes no late edges. */
    public enum LoadState {
        OPEN,
        SEALED,
        CLOSED
    }

    /** @param recoveryRevision the highest of any seal */
    record Load(LoadState state, long recoveryRevision, LoadReceipts receipts) {
        static final Load NEW = new Load(LoadState.OPEN, 0, LoadReceipts.EMPTY);
        static final Load CLOSED = new Load(LoadState.CLOSED, 0, LoadReceipts.EMPTY);

        static Load decode(ByteReader reader) {
            return new Load(
                    LoadState.values()[reader.readVarintBelow(LoadState.values().length)],
                    reader.readVarint(),
                    LoadReceipts.decode(reader));
        }

        void encode(ByteWriter writer) {
            receipts.encode(writer.writeVarint(state.ordinal()).writeVarint(recoveryRevision));
        }
    }

    /** What a checkpoint holds. */
    public record Stored(
            Map<Long, Load> loads,
            Set<Long> committedStageIds,
            Map<Long, Bytes> rules,
            StageRequest.CommitRetention retention,
            List<ChunkFile> files) {
        public static final Stored EMPTY =
                new Stored(Map.of(), Set.of(), Map.of(), StageRequest.CommitRetention.NONE, List.of());

        /** hasRules is false for a checkpoint of a release before 0.6.0 */
        public static Stored decode(ByteReader reader, boolean hasRules) {
            Map<Long, Load> loads = new TreeMap<>();
            for (int count = reader.readLength(); count > 0; count--) {
                loads.put(reader.readVarint(), Load.decode(reader));
            }
            Map<Long, Bytes> rules = new TreeMap<>();
            for (int count = hasRules ? reader.readLength() : 0; count > 0; count--) {
                rules.put(reader.readVarint(), Bytes.decode(reader).copy());
            }
            return new Stored(
                    loads,
                    Set.copyOf(reader.readList(ByteReader::readVarint)),
                    rules,
                    hasRules ? StageRequest.CommitRetention.decode(reader) : StageRequest.CommitRetention.NONE,
                    reader.readList(ChunkFile::decode));
        }
    }

    private final EdgeStore edgeStore;
    private final ChunkStore chunks;
    private final Map<Long, Load> loads = new TreeMap<>();

    /** The last committed stage, and the others since the base. */
    private final NavigableSet<Long> committedStageIds = new TreeSet<>();

    /** The encoded rules of removals and the exclusions of loads, by the id of their stage, until that is committed or dropped. */
    private final Map<Long, Bytes> stagedRules = new TreeMap<>();

    private StageRequest.CommitRetention retention = StageRequest.CommitRetention.NONE;

    public ShardStages(EdgeStore edgeStore, ChunkStore chunks) {
        this.edgeStore = edgeStore;
        this.chunks = chunks;
    }

    public ChunkStore getChunks() {
        return chunks;
    }

    public StageRequest.CommitRetention getRetention() {
        return retention;
    }

    /** Returns the committed stages that have chunks. */
    public List<Long> listCommittedStages() {
        return chunks.getStageIds().stream().filter(committedStageIds::contains).toList();
    }

    public LoadState getLoadState(long operationId) {
        return getLoad(operationId).state();
    }

    /** Returns the receipt of append, which has been applied, or no receipt if its load is not open. */
    public LoadReceipts createReceipt(StageRequest.AppendEdges append) {
        Load load = getLoad(append.operationId());
        return load.state() == LoadState.OPEN
                ? LoadReceipts.EMPTY.withCount(
                        append.receiptId(), load.receipts().getCount(append.receiptId()))
                : LoadReceipts.EMPTY;
    }

    /** Returns whether the load has all edges that seal, which has been applied, requires. */
    public boolean isComplete(StageRequest.SealEdges seal) {
        Load load = getLoad(seal.operationId());
        return load.state() == LoadState.SEALED && load.receipts().containsAll(seal.receipts());
    }

    /** Returns false if drop is from before a recovery of the root after which the load was still running. */
    public boolean canDrop(StageRequest.DropEdges drop) {
        return drop.revision() >= getLoad(drop.operationId()).recoveryRevision();
    }

    private Load getLoad(long operationId) {
        return loads.getOrDefault(operationId, Load.NEW);
    }

    /** Returns the loads that are neither committed nor dropped. */
    public List<Long> listPendingLoads() {
        return loads.keySet().stream()
                .filter(id -> getLoadState(id) != LoadState.CLOSED)
                .toList();
    }

    /** Returns the stages that have chunks or rules, and are not committed. */
    public List<Long> listUncommittedStages() {
        return Stream.concat(chunks.getStageIds().stream(), stagedRules.keySet().stream())
                .filter(stageId -> !committedStageIds.contains(stageId))
                .distinct()
                .toList();
    }

    /** Returns the oldest of activations whose edges are not yet part of the edge store, or null. Commits are in order. */
    public LabelStage.@Nullable Activation findUncommitted(List<LabelStage.Activation> activations) {
        long lastStageId = committedStageIds.isEmpty() ? LabelStage.NO_STAGE : committedStageIds.last();
        int index = activations.size();
        while (index > 0 && activations.get(index - 1).stageId() > lastStageId) {
            index--;
        }
        return index < activations.size() ? activations.get(index) : null;
    }

    public void applyRecord(StageRequest.LoadRecord record) {
        switch (record) {
            case StageRequest.AppendEdges(long operationId, long receiptId, Bytes edges) -> {
                Load load = getLoad(operationId);
                if (load.state() == LoadState.OPEN) {
                    LoadReceipts receipts =
                            load.receipts().withCount(receiptId, load.receipts().getCount(receiptId) + 1);
                    loads.put(operationId, new Load(LoadState.OPEN, 0, receipts));
                    edgeStore.addStagedEdges(operationId, edges.array(), edges.offset(), edges.length());
                }
            }
            case StageRequest.SealEdges seal -> {
                Load load = getLoad(seal.operationId());
                if (load.state() != LoadState.CLOSED) {
                    long revision = Math.max(load.recoveryRevision(), seal.recoveryRevision());
                    loads.put(seal.operationId(), new Load(LoadState.SEALED, revision, load.receipts()));
                }
            }
            case StageRequest.AppendReverseEntries(long operationId, Bytes records) -> {
                if (getLoadState(operationId) == LoadState.SEALED) {
                    edgeStore.addStagedEdges(operationId, records.array(), records.offset(), records.length());
                }
            }
            case StageRequest.AppendChunks append -> {
                if (append.stageId() >= StageRequest.CommitRetention.MIN_BASE_ID) {
                    dropUnfinishedBases(append.stageId());
                }
                chunks.addChunks(append.stageId(), append.firstIndex(), append.chunks());
            }
            case StageRequest.CommitRetention commit -> commitRetention(commit);
            case StageRequest.AppendRules(long stageId, Bytes rules) -> {
                if (!committedStageIds.contains(stageId)) {
                    stagedRules.put(stageId, rules.copy());
                }
            }
            case StageRequest.CommitLoad commit -> commitStage(commit);
            case StageRequest.DropEdges drop -> {
                if (canDrop(drop)) {
                    loads.put(drop.operationId(), Load.CLOSED);
                    edgeStore.dropStage(drop.operationId());
                }
            }
            case StageRequest.DropChunks(long stageId) -> {
                chunks.dropStage(stageId);
                stagedRules.remove(stageId);
            }
        }
    }

    private void dropUnfinishedBases(long keptId) {
        dropStages(stageId -> stageId >= StageRequest.CommitRetention.MIN_BASE_ID
                && stageId != keptId
                && stageId != retention.baseId());
    }

    private void dropStages(LongPredicate isDropped) {
        chunks.getStageIds().stream().filter(isDropped::test).toList().forEach(chunks::dropStage);
    }

    private void commitRetention(StageRequest.CommitRetention commit) {
        retention = commit;
        dropUnfinishedBases(commit.baseId());
        dropStages(stageId -> stageId <= commit.baseVersion());
        stagedRules.keySet().removeIf(stageId -> stageId <= commit.baseVersion());
        if (!committedStageIds.isEmpty()) {
            committedStageIds
                    .headSet(Math.min(commit.baseVersion(), committedStageIds.last()), /* inclusive= */ false)
                    .clear();
        }
    }

    private void commitStage(StageRequest.CommitLoad commit) {
        if (!committedStageIds.add(commit.stageId())) {
            return;
        }
        Bytes rules = stagedRules.remove(commit.stageId());
        List<RemovalRule> decodedRules =
                rules == null ? List.of() : rules.openReader().readList(RemovalRule::decode);
        if (rules != null) {
            edgeStore.addRemoval(new Removal(commit.version(), decodedRules));
        }
        if (rules == null || decodedRules.stream().anyMatch(RemovalRule.LoadExclusion.class::isInstance)) {
            loads.put(commit.operationId(), Load.CLOSED);
            edgeStore.commitStage(commit.operationId(), commit.version());
        }
    }

    /** Writes a {@link Stored}, and returns the task for the worker that adds the chunks to the checkpoint. */
    public Consumer<Directory> captureCheckpoint(ByteWriter writer) {
        writer.writeVarint(loads.size());
        loads.forEach((id, load) -> load.encode(writer.writeVarint(id)));
        writer.writeVarint(stagedRules.size());
        stagedRules.forEach((stageId, rules) -> rules.encode(writer.writeVarint(stageId)));
        writer.writeList(List.copyOf(committedStageIds), (id, out) -> out.writeVarint(id));
        retention.encode(writer);
        return chunks.captureCheckpoint(writer);
    }

    public void restoreState(Stored stored) {
        loads.clear();
        loads.putAll(stored.loads());
        committedStageIds.clear();
        committedStageIds.addAll(stored.committedStageIds());
        stagedRules.clear();
        stagedRules.putAll(stored.rules());
        retention = stored.retention();
        chunks.restoreFiles(stored.files());
    }
}
