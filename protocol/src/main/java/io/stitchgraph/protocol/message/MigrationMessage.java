package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.replication.log.Checkpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The only messages that a server without a stamp sends or receives. docs/internals/formats.md describes the migration. */
public sealed interface MigrationMessage extends Message {
    /**
     * The coordinator's periodic request to a server.
     *
     * @param progress what the migration waits for, for the status and the log
     * @param inventoryId the id of the receiver's inventory on which probes and stamp are based, or 0
     * @param stamp the stamp to prepare, or {@link Messenger#NO_STAMP}
     */
    record Query(long placementEpoch, String progress, long inventoryId, List<Probe> probes, long stamp)
            implements MigrationMessage {
        static Query decode(ByteReader reader) {
            return new Query(
                    reader.readVarint(),
                    reader.readString(),
                    reader.readLong(),
                    reader.readList(Probe::decode),
                    reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(placementEpoch)
                    .writeString(progress)
                    .writeLong(inventoryId)
                    .writeList(probes, Probe::encode)
                    .writeLong(stamp);
        }
    }

    /**
     * The answer to a query.
     *
     * @param excludedIds the servers that the sender's operator has excluded
     * @param problem why the sender cannot take part, or empty
     * @param inventory null while the sender loads its data
     * @param digests the digests that are finished, of the query's probes
     * @param preparedStamp the query's stamp once that is durable, otherwise {@link Messenger#NO_STAMP}
     */
    record Report(
            List<Integer> excludedIds,
            String problem,
            @Nullable Inventory inventory,
            List<Digest> digests,
            long preparedStamp)
            implements MigrationMessage {
        static Report decode(ByteReader reader) {
            return new Report(
                    MessageCodec.decodeIds(reader),
                    reader.readString(),
                    reader.readBoolean() ? Inventory.decode(reader) : null,
                    reader.readList(in -> new Digest(Probe.decode(in), in.readLong())),
                    reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encodeIds(excludedIds, writer);
            writer.writeString(problem).writeBoolean(inventory != null);
            if (inventory != null) {
                inventory.encode(writer);
            }
            writer.writeList(digests, (digest, out) -> {
                        digest.probe().encode(out);
                        out.writeLong(digest.value());
                    })
                    .writeLong(preparedStamp);
        }
    }

    /**
     * How far the data of one server reaches.
     *
     * @param id a random number that changes with each start of the server, and with the content
     * @param loggedPlacementEpoch the highest epoch in the root's state and log on this server, or 0
     */
    record Inventory(
            long id,
            long placementEpoch,
            int placementChecksum,
            long loggedPlacementEpoch,
            RecoveryEpochs recoveryEpochs,
            List<ReplicaExtent> replicas) {
        static Inventory decode(ByteReader reader) {
            return new Inventory(
                    reader.readLong(),
                    reader.readVarint(),
                    reader.readInt(),
                    reader.readVarint(),
                    RecoveryEpochs.decode(reader),
                    reader.readList(ReplicaExtent::decode));
        }

        void encode(ByteWriter writer) {
            writer.writeLong(id).writeVarint(placementEpoch).writeInt(placementChecksum);
            recoveryEpochs.encode(writer.writeVarint(loggedPlacementEpoch));
            writer.writeList(replicas, ReplicaExtent::encode);
        }
    }

    /**
     * How far the data of one replica reaches. A version or index of 0 means that there is nothing to compare.
     *
     * @param damage why a file cannot be read, or empty
     * @param committed the committed position, with the ends of the terms before it
     * @param termRanges the entries that the log has
     * @param historyVersion the delta history has every block up to this version
     * @param edgeVersion the edge store has every edge up to this version
     * @param banCutIndex the store of bans has exactly the requests up to this index of the log
     */
    record ReplicaExtent(
            int groupId,
            String damage,
            Checkpoint committed,
            List<TermRange> termRanges,
            long historyVersion,
            long edgeVersion,
            long banCutIndex) {
        static ReplicaExtent decode(ByteReader reader) {
            return new ReplicaExtent(
                    reader.readVarint32(),
                    reader.readString(),
                    Checkpoint.decode(reader),
                    reader.readList(in -> new TermRange(in.readVarint32(), in.readVarint(), in.readVarint())),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint());
        }

        void encode(ByteWriter writer) {
            committed.encode(writer.writeVarint(groupId).writeString(damage));
            writer.writeList(
                    termRanges,
                    (range, out) -> out.writeVarint(range.term())
                            .writeVarint(range.firstIndex())
                            .writeVarint(range.lastIndex()));
            writer.writeVarint(historyVersion).writeVarint(edgeVersion).writeVarint(banCutIndex);
        }
    }

    /** Consecutive log entries of one term. */
    record TermRange(int term, long firstIndex, long lastIndex) {}

    /** Names the part of a replica from first to last, which are log indexes for LOG and BANS, and otherwise versions. */
    record Probe(Kind kind, int groupId, long first, long last) {
        public enum Kind {
            LOG,
            HISTORY,
            EDGES,
            BANS
        }

        static Probe decode(ByteReader reader) {
            return new Probe(
                    Kind.values()[reader.readVarintBelow(Kind.values().length)],
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(kind.ordinal())
                    .writeVarint(groupId)
                    .writeVarint(first)
                    .writeVarint(last);
        }
    }

    /** A hash of the content that probe names. It does not depend on how files store that content. */
    record Digest(Probe probe, long value) {}
}
