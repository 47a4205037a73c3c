package io.stitchgraph.protocol.message;

import io.stitchgraph.core.EncodedList;
import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a gateway asks of a group, inside a {@link CallRequest}. */
public sealed interface GroupRequest extends Message
        permits GroupRequest.Lookup,
                GroupRequest.FindBanDecisions,
                GroupRequest.Append,
                GroupRequest.Scan,
                GroupRequest.ChangePlacement,
                GroupRequest.ChangeRestore,
                GroupRequest.ManageOperations,
                GroupRequest.Probe,
                Shipment,
                TimeRequest,
                NeighborhoodRequest,
                BallRequest,
                ImportRequest,
                BanGroupRequest,
                StageRequest {
    /**
     * A batch of point reads. Each item is a version (absent if isLatest), and then either a label, or whether a summary
     * is requested and a key. The response has the replica's version, and for each item an optional summary or reference, or a label with
     * the ban state and, if the server has it at hand, the summary.
     *
     * @param minVersion the version that the replica must have applied
     */
    record Lookup(boolean isSummary, boolean isLatest, long minVersion, Bytes items) implements GroupRequest {
        /** The result for a node at a version that retention has deleted. It would otherwise mean absent and banned. */
        public static final int EXPIRED_NODE = 1;

        /** The same for a summary, in place of its first boolean. */
        public static final int EXPIRED_SUMMARY = 2;

        /** Precedes the latest result for a key that a removal has fenced. It would otherwise mean absent with a summary. */
        public static final int FENCED_NODE = 2;

        static Lookup decode(ByteReader reader) {
            return new Lookup(reader.readBoolean(), reader.readBoolean(), reader.readVarint(), Bytes.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            items.encode(writer.writeBoolean(isSummary).writeBoolean(isLatest).writeVarint(minVersion));
        }
    }

    /** The response has, for each key, the versions of its last ban and its last unban request or removal with its ban, or 0, as of at least version. It may lack a recent
     * request that changed nothing, unless awaitsLog is set. */
    record FindBanDecisions(long version, List<byte[]> keys, boolean awaitsLog) implements GroupRequest {
        public FindBanDecisions(long version, List<byte[]> keys) {
            this(version, keys, false);
        }

        static FindBanDecisions decode(ByteReader reader) {
            return new FindBanDecisions(
                    reader.readVarint(), reader.readList(ByteReader::readBytes), reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(version)
                    .writeList(keys, (key, out) -> out.writeBytes(key))
                    .writeBoolean(awaitsLog);
        }
    }

    /** A write of edges or nodes, for the shard's leader. The response has the version that contains it. */
    record Append(WriteBatch batch) implements GroupRequest {
        static Append decode(ByteReader reader) {
            return new Append(WriteBatch.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            batch.encode(writer);
        }
    }

    /** Asks the shard's leader whether it has a call already, without repeating its edges. */
    record Probe(int probeNumber) implements GroupRequest {
        static Probe decode(ByteReader reader) {
            return new Probe(reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(probeNumber);
        }
    }

    /** A bounded part of a listing or an export. The response is a {@link Result}. */
    record Scan(Kind kind, long label, long version, byte[] position, int limit) implements GroupRequest {
        public static final int MAX_LIMIT = 2048;

        /** A gateway sends an attempt this often, to each replica in turn. A replica gives up a scan whose attempts stop. */
        public static final long RETRY_NANOS = 100_000_000;
        /** The default page size. */
        public static final int MAX_SMALL_LIMIT = 1000;

        /** A {@link Slice} whose items are still encoded. */
        public record Result(EncodedList.Chunk items, byte @Nullable [] nextPosition) {
            public static Result decode(Bytes payload) {
                ByteReader reader = payload.openReader();
                return new Result(EncodedList.Chunk.decode(reader), reader.readBoolean() ? reader.readBytes() : null);
            }
        }

        /** What is listed. BAN_CHANGES and the ALL kinds cover the whole shard. */
        public enum Kind {
            MEMBERS,
            BANNED_MEMBERS,
            COMPONENT_EDGES,
            /** The ban changes after the version in label. Retention never drops the last change of a banned node. */
            BAN_CHANGES,
            ALL_EDGES,
            ALL_NODES,
            /** The totals that a {@code SummaryReference} names, or no item. */
            SUMMARY,
            /** The nodes of the whole shard that have no edge and no ban change. */
            BARE_NODES,
            /** The {@link SalvagedWrites} of a suspended shard, from its leader. version is 0, and limit is ignored. */
            SALVAGE,
            /** The edges that the shard's leader has yet to hand over to the shard whose id is label, for its salvage. */
            UNSHIPPED_EDGES,
            /**
             * The edges that start or end at the node in position; label is ignored. A response whose value is not 0 has no
             * slice, but a string that says why they cannot be read yet.
             */
            NEIGHBORS,
            /** The ban history of the node in position, which has the format of NEIGHBORS; label is ignored. */
            NODE_BAN_CHANGES,
            /** The {@code BanNote} in force for the banned node in position, which has the same format. */
            BAN_NOTE,
            /** BAN_CHANGES with their notes, and then the bans after the version in label that changed only a note. */
            NOTED_BAN_CHANGES,
            /** The nodes with the most edges after the version in label. It can answer with a string, like NEIGHBORS. */
            HUBS,
            /**
             * The events of the change feed from the {@link FeedPosition} in position, without its shard, up to version; label
             * is ignored.
             */
            CHANGES,
            /** The nodes of {@link Scan#getAfterVersion} that a removal has taken since, even if they were written again. */
            REMOVED_NODES,
            /** At least the edges of {@link Scan#getAfterVersion} that a removal has taken since, except with their nodes. */
            REMOVED_EDGES,
            /** The keys of ALL_NODES that the {@code BlockProbe} in position accepts. It needs cluster version 7. */
            PROBED_NODES,
            /**
             * The rules of the removal at version. There is no item unless it is the only one after {@link
             * Scan#getAfterVersion}, and lists at most limit edges and nodes. It needs cluster version 7.
             */
            REMOVAL_LISTS,
            /**
             * The {@link SalvagedWrites} in position without what this shard's removals have taken. label is 1 if ranges of versions
             * apply too. It needs cluster version 7.
             */
            SALVAGE_FILTER
        }

        /** Returns a position of NEIGHBORS. */
        public static byte[] encodeNeighborPosition(byte[] key, byte[] edgePosition) {
            return new ByteWriter().writeBytes(key).writeBytes(edgePosition).toByteArray();
        }

        /** Returns the version after which the items of an export's section begin, which label holds, or 0. */
        public long getAfterVersion() {
            return switch (kind) {
                case NOTED_BAN_CHANGES,
                        ALL_EDGES,
                        ALL_NODES,
                        BARE_NODES,
                        REMOVED_NODES,
                        REMOVED_EDGES,
                        PROBED_NODES,
                        REMOVAL_LISTS -> label;
                default -> 0;
            };
        }

        public boolean listsMembers() {
            return kind == Kind.MEMBERS || kind == Kind.BANNED_MEMBERS;
        }

        public boolean isSalvage() {
            return kind == Kind.SALVAGE || kind == Kind.UNSHIPPED_EDGES;
        }

        static Scan decode(ByteReader reader) {
            return new Scan(
                    Kind.values()[reader.readVarintBelow(Kind.values().length)],
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readBytes(),
                    reader.readVarintBelow(MAX_LIMIT) + 1);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(kind.ordinal()).writeVarint(label).writeVarint(version);
            writer.writeBytes(position).writeVarint(limit - 1);
        }

        /** If the items of slice are already encoded, they must be one chunk. */
        public static <T> Bytes encodeSlice(Slice<T> slice, BiConsumer<T, ByteWriter> encoder) {
            byte[] nextPosition = slice.nextPosition();
            EncodedList.Chunk items =
                    EncodedList.toChunks(slice.items(), encoder).getFirst();
            var writer = new ByteWriter(64 + items.length());
            items.encode(writer);
            writer.writeBoolean(nextPosition != null);
            return Bytes.wrap(nextPosition == null ? writer : writer.writeBytes(nextPosition));
        }

        public static <T> Slice<T> decodeSlice(Bytes payload, Function<ByteReader, T> decoder) {
            Result result = Result.decode(payload);
            return new Slice<>(new EncodedList<>(List.of(result.items()), decoder), result.nextPosition());
        }
    }

    /** For the root's leader. The response has the {@code RestoreState} after the step. */
    record ChangeRestore(RestoreStep step) implements GroupRequest {
        static ChangeRestore decode(ByteReader reader) {
            return new ChangeRestore(RestoreCodec.decodeStep(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            RestoreCodec.encodeStep(step, writer);
        }
    }

    /** A request about bulk loads, audits and the like, for the root's leader. */
    record ManageOperations(OperationRequest request) implements GroupRequest {
        static ManageOperations decode(ByteReader reader) {
            return new ManageOperations(OperationRequest.Codec.decode(reader, OperationRequest.class));
        }

        @Override
        public void encode(ByteWriter writer) {
            OperationRequest.Codec.encode(request, writer);
        }
    }

    /** A change to the servers, for the root's leader. The response has the placement's epoch. */
    record ChangePlacement(PlacementChange change) implements GroupRequest {
        static ChangePlacement decode(ByteReader reader) {
            return new ChangePlacement(
                    reader.readBoolean()
                            ? new PlacementChange.AddServer(Placement.decodeServer(reader))
                            : new PlacementChange.RemoveServer(reader.readVarint32()));
        }

        @Override
        public void encode(ByteWriter writer) {
            switch (change) {
                case PlacementChange.AddServer add -> Placement.encodeServer(add.server(), writer.writeBoolean(true));
                case PlacementChange.RemoveServer remove ->
                    writer.writeBoolean(false).writeVarint(remove.serverId());
            }
        }
    }
}
