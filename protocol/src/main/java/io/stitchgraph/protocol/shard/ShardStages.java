package io.stitchgraph.protocol.shard;

import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StageOperation;
import io.stitchgraph.storage.EdgeStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's replicated state that bulk loads have staged: the state of each load's edges, which are in the
 * edge store, and the label chunks. Owned by the event loop.
 */
final class ShardStages {
    /** A load is CLOSED once its edges are committed or dropped. It stays listed, so that it takes no late edges. */
    enum LoadState {
        OPEN,
        SEALED,
        CLOSED
    }

    /** What a checkpoint holds. */
    record Stored(Map<Long, LoadState> loads, Set<Long> committedStageIds, List<ChunkFile> files) {
        static final Stored EMPTY = new Stored(Map.of(), Set.of(), List.of());

        static Stored decode(ByteReader reader) {
            Map<Long, LoadState> loads = new TreeMap<>();
            for (int count = reader.readLength(); count > 0; count--) {
                loads.put(reader.readVarint(), LoadState.values()[reader.readVarintBelow(LoadState.values().length)]);
            }
            return new Stored(
                    loads, Set.copyOf(reader.readList(ByteReader::readVarint)), reader.readList(ChunkFile::decode));
        }
    }

    private final EdgeStore edgeStore;
    private final ChunkStore chunks;
    private final Map<Long, LoadState> loads = new TreeMap<>();
    private final Set<Long> committedStageIds = new TreeSet<>();

    ShardStages(EdgeStore edgeStore, ChunkStore chunks) {
        this.edgeStore = edgeStore;
        this.chunks = chunks;
    }

    ChunkStore getChunks() {
        return chunks;
    }

    LoadState getLoadState(long operationId) {
        return loads.getOrDefault(operationId, LoadState.OPEN);
    }

    /** Returns the loads that are neither committed nor dropped. */
    List<Long> listPendingLoads() {
        return loads.keySet().stream()
                .filter(id -> getLoadState(id) != LoadState.CLOSED)
                .toList();
    }

    boolean isCommitted(long stageId) {
        return committedStageIds.contains(stageId);
    }

    /** Returns the oldest of activations whose edges are not yet part of the edge store, or null. Commits are in order. */
    LabelStage.@Nullable Activation findUncommitted(List<LabelStage.Activation> activations) {
        return committedStageIds.size() < activations.size() ? activations.get(committedStageIds.size()) : null;
    }

    void applyRecord(StageOperation.ShardRecord record) {
        switch (record) {
            case StageOperation.AppendEdges(long operationId, Bytes edges) -> {
                if (loads.computeIfAbsent(operationId, _ -> LoadState.OPEN) == LoadState.OPEN) {
                    edgeStore.addStagedEdges(operationId, edges.array(), edges.offset(), edges.length());
                }
            }
            case StageOperation.SealEdges(long operationId) -> {
                if (getLoadState(operationId) == LoadState.OPEN) {
                    loads.put(operationId, LoadState.SEALED);
                }
            }
            case StageOperation.AppendChunks append ->
                chunks.addChunks(append.stageId(), append.firstIndex(), append.chunks());
            case StageOperation.CommitLoad commit -> {
                loads.put(commit.operationId(), LoadState.CLOSED);
                committedStageIds.add(commit.stageId());
                edgeStore.commitStage(commit.operationId(), commit.version());
            }
            case StageOperation.DropEdges(long operationId) -> {
                loads.put(operationId, LoadState.CLOSED);
                edgeStore.dropStage(operationId);
            }
            case StageOperation.DropChunks(long stageId) -> chunks.dropStage(stageId);
        }
    }

    /** Writes a {@link Stored}, and returns the task for the worker that adds the chunks to the checkpoint. */
    Consumer<Directory> captureCheckpoint(ByteWriter writer) {
        writer.writeVarint(loads.size());
        loads.forEach((id, state) -> writer.writeVarint(id).writeVarint(state.ordinal()));
        writer.writeList(List.copyOf(committedStageIds), (id, out) -> out.writeVarint(id));
        return chunks.captureCheckpoint(writer);
    }

    void restoreState(Stored stored) {
        loads.clear();
        loads.putAll(stored.loads());
        committedStageIds.clear();
        committedStageIds.addAll(stored.committedStageIds());
        chunks.restoreFiles(stored.files());
    }
}
