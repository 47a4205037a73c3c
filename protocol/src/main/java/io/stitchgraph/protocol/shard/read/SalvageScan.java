package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.SalvagedWrites;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.shard.ban.BanDecisionStore;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one slice of all writes that a shard still has while it or the root is suspended. They are no version of the
 * graph: the labels and the log end at different versions, and the log's last writes have no assignment, although the root
 * may have acknowledged them. Such a write gets a lower bound of its version. {@code UnshippedEdges} has the edges
 * among them. Owned by the event loop.
 */
public final class SalvageScan {
    private static final byte[] START = {};

    enum Source {
        LABEL_BANS,
        STORED_BANS,
        STORED_NODES,
        STORED_EDGES,
        STAGED_EDGES,
        UNVERSIONED_WRITES,
        BARE_NODES
    }

    /**
     * What all slices of one export read.
     *
     * @param term the term of the leader, whose log gets no assignment during the suspension
     * @param hasEveryBan whether the labels at labelVersion have every ban change that the root has versioned
     */
    public record Snapshot(long term, long labelVersion, boolean hasEveryBan) {}

    record Position(Snapshot snapshot, Source source, byte[] sourcePosition) {
        /** Returns the first position of current if bytes is empty. */
        static Position decode(byte[] bytes, Snapshot current) {
            if (bytes.length == 0) {
                return new Position(current, Source.LABEL_BANS, START);
            }
            var reader = new ByteReader(bytes);
            return new Position(
                    new Snapshot(reader.readVarint(), reader.readVarint(), reader.readBoolean()),
                    Source.values()[reader.readVarintBelow(Source.values().length)],
                    reader.readBytes());
        }

        /** Returns null after the last slice of the last source. */
        private byte @Nullable [] encodeNext(byte @Nullable [] nextSourcePosition) {
            int sourceIndex = source.ordinal() + (nextSourcePosition == null ? 1 : 0);
            if (sourceIndex == Source.values().length) {
                return null;
            }
            return new ByteWriter()
                    .writeVarint(snapshot.term())
                    .writeVarint(snapshot.labelVersion())
                    .writeBoolean(snapshot.hasEveryBan())
                    .writeVarint(sourceIndex)
                    .writeBytes(nextSourcePosition == null ? START : nextSourcePosition)
                    .toByteArray();
        }
    }

    private final ShardLog log;
    private final LabelIndex index;
    private final OperationTable operations;
    private final SalvageFilter filter;
    private final Position position;
    private final long labelVersion;
    private final Consumer<@Nullable Slice<SalvagedWrites>> callback;

    /** callback receives null if a store cannot answer. */
    SalvageScan(
            ShardLog log,
            LabelStore labels,
            OperationTable operations,
            SalvageFilter filter,
            Position position,
            Consumer<@Nullable Slice<SalvagedWrites>> callback) {
        this.log = log;
        this.operations = operations;
        this.filter = filter;
        this.position = position;
        this.callback = callback;
        labelVersion = position.snapshot().labelVersion();
        index = labels.getIndex(labelVersion);
    }

    void readSlice() {
        byte[] start = position.sourcePosition();
        int limit = GroupRequest.Scan.MAX_LIMIT;
        switch (position.source()) {
            case LABEL_BANS -> sendBanChanges(index.listBanChanges(labelVersion, start, limit));
            case STORED_BANS ->
                log.getBanDecisions()
                        .scanKeys(labelVersion, start, limit, keys -> sendBans(keys, this::streamStoredBans));
            case STORED_NODES ->
                log.getBanDecisions()
                        .scanNewNodes(
                                labelVersion, start, limit, nodes -> sendItems(nodes, SalvagedWrites::wrapBareNodes));
            case STORED_EDGES ->
                log.getEdgeStore()
                        .scanEdges(
                                WriteBatch.NO_LOOKUPS,
                                start,
                                limit,
                                edges -> sendItems(edges, SalvagedWrites::wrapEdges));
            case STAGED_EDGES -> readStagedEdges(start);
            case UNVERSIONED_WRITES -> readUnversionedBatch(start.length == 0 ? 0 : new ByteReader(start).readVarint());
            case BARE_NODES ->
                new BareNodeScan(
                                log.getEdgeStore(),
                                labelVersion,
                                nodes -> sendItems(nodes, SalvagedWrites::wrapBareNodes))
                        .start(index, 0, start);
        }
    }

    /** Reads the uploads of the loads that took effect, but whose commit the log lacks. */
    private void readStagedEdges(byte[] start) {
        var reader = new ByteReader(start);
        long minOperationId = reader.hasRemaining() ? reader.readVarint() : 0;
        for (long operationId : log.getStages().listPendingLoads()) {
            if (operationId >= minOperationId && operations.isLoadDone(operationId)) {
                byte[] edgePosition = operationId == minOperationId ? reader.readBytes() : START;
                log.getEdgeStore()
                        .scanStagedEdges(
                                operationId,
                                edgePosition,
                                GroupRequest.Scan.MAX_LIMIT,
                                edges -> sendStagedEdges(edges, operationId));
                return;
            }
        }
        sendItems(new Slice<>(List.of(), null), SalvagedWrites::wrapEdges);
    }

    /** With their load's version, the edges would make the salvage look newer than its bans. */
    private void sendStagedEdges(@Nullable Slice<VersionedEdge> slice, long operationId) {
        if (slice == null) {
            callback.accept(null);
            return;
        }
        byte[] edgePosition = slice.nextPosition();
        var next = new ByteWriter()
                .writeVarint(edgePosition == null ? operationId + 1 : operationId)
                .writeBytes(edgePosition == null ? START : edgePosition);
        filter.filterWrites(
                SalvagedWrites.wrapEdges(slice.items()).withVersion(operations.getLoadVersion(operationId)),
                /* hasFirstVersions= */ false,
                kept -> sendWrites(
                        kept == null ? null : kept.withVersion(Math.max(1, labelVersion)), next.toByteArray()));
    }

    private void readUnversionedBatch(long batchIndex) {
        WriteBatch batch = log.getUnversionedEntries().stream()
                .flatMap(entry -> entry.batches().stream())
                .skip(batchIndex)
                .findFirst()
                .orElse(null);
        if (batch == null) {
            sendItems(new Slice<>(List.of(), null), SalvagedWrites::wrapEdges);
            return;
        }
        byte[] next = new ByteWriter().writeVarint(batchIndex + 1).toByteArray();
        WriteBatch.BanWrite banWrite = batch.banWrite();
        if (banWrite != null
                && banWrite.banned() != null
                && !position.snapshot().hasEveryBan()) {
            boolean banned = banWrite.banned();
            sendBans(
                    new Slice<>(BanDecisionStore.selectNodeKeys(banWrite.keys().stream()), next),
                    (key, stored) -> streamUnversionedBan(key, stored, banned));
            return;
        }
        List<BareNode> nodes = batch.decodeNewNodes().stream()
                .map(key -> new BareNode(key, log.getCompleteVersion() + 1))
                .toList();
        sendItems(new Slice<>(nodes, next), SalvagedWrites::wrapBareNodes);
    }

    /** Returns the decisions that the labels lack. An import would create a node for the unban of a key without a ban. */
    private Stream<BanChange> streamStoredBans(byte[] key, BanDecision stored) {
        BanDecision known = mergeWithLabels(key, stored);
        return Stream.of(true, false)
                .filter(banned -> known.banVersion() > 0 && known.getVersion(banned) > labelVersion)
                .map(banned -> new BanChange(key, banned, known.getVersion(banned)));
    }

    /**
     * A ban write is logged only after the assignments of all earlier rounds. So a change in the labels that is newer than
     * every stored decision is that of this write or of a later one.
     */
    private Stream<BanChange> streamUnversionedBan(byte[] key, BanDecision stored, boolean banned) {
        BanDecision known = mergeWithLabels(key, stored);
        long storedVersion = Math.max(stored.getVersion(stored.isBanned()), log.getLastUnrecordedBanVersion());
        if (known.isBanned() == banned || known.getVersion(known.isBanned()) > storedVersion) {
            return Stream.empty();
        }
        long previousVersion = Math.max(storedVersion, Math.max(labelVersion, log.getCompleteVersion()));
        return Stream.of(new BanChange(key, banned, previousVersion + 1));
    }

    /** Omits a ban that the removal of its node has ended. */
    private BanDecision mergeWithLabels(byte[] key, BanDecision stored) {
        boolean isRemoved =
                stored.banVersion() < index.findLastRemoval(key, labelVersion).unbanVersion();
        return new BanDecision(isRemoved ? 0 : stored.banVersion(), stored.unbanVersion())
                .mergeWith(index.findLastBanChanges(key, labelVersion));
    }

    private void sendBans(@Nullable Slice<byte[]> keys, BiFunction<byte[], BanDecision, Stream<BanChange>> toChanges) {
        if (keys == null || keys.items().isEmpty()) {
            sendItems(keys, _ -> SalvagedWrites.wrapBanChanges(List.of()));
            return;
        }
        log.getBanDecisions().readDecisions(keys.items(), decisions -> {
            if (decisions == null) {
                callback.accept(null);
                return;
            }
            List<BanChange> changes = keys.items().stream()
                    .flatMap(
                            key -> toChanges.apply(key, decisions.getOrDefault(ByteBuffer.wrap(key), BanDecision.NONE)))
                    .toList();
            sendBanChanges(new Slice<>(changes, keys.nextPosition()));
        });
    }

    private void sendBanChanges(Slice<BanChange> changes) {
        log.getBanDecisions().addNotes(changes, noted -> sendItems(noted, SalvagedWrites::wrapBanChanges));
    }

    private <T> void sendItems(@Nullable Slice<T> slice, Function<List<T>, SalvagedWrites> toWrites) {
        if (slice == null) {
            callback.accept(null);
        } else {
            filter.filterWrites(
                    toWrites.apply(slice.items()),
                    /* hasFirstVersions= */ true,
                    kept -> sendWrites(kept, slice.nextPosition()));
        }
    }

    private void sendWrites(@Nullable SalvagedWrites writes, byte @Nullable [] nextSourcePosition) {
        callback.accept(writes == null ? null : new Slice<>(List.of(writes), position.encodeNext(nextSourcePosition)));
    }
}
