package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages with which a shard's replicas catch up on deltas and track each other's progress. */
public sealed interface ReplicaMessage extends Message {
    int shardId();

    /** Asks a root replica (isForRoot) or a replica of the shard for the deltas after afterVersion. */
    record FetchDeltas(int shardId, boolean isForRoot, long afterVersion) implements ReplicaMessage {
        static FetchDeltas decode(ByteReader reader) {
            return new FetchDeltas(reader.readVarint32(), reader.readBoolean(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeBoolean(isForRoot).writeVarint(afterVersion);
        }
    }

    /** The hashes of the blocks that the sender lacks, and has reconstructed by inverting a bit of a damaged batch. */
    record CorrectedHashes(int shardId, List<Long> hashes) implements ReplicaMessage {
        static CorrectedHashes decode(ByteReader reader) {
            return new CorrectedHashes(reader.readVarint32(), reader.readList(ByteReader::readLong));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeList(hashes, (hash, target) -> target.writeLong(hash));
        }
    }

    /** Asks for the checksum of the receiver's delta history up to version, or up to its own if that is lower. */
    record ChecksumQuery(int shardId, long version) implements ReplicaMessage {
        static ChecksumQuery decode(ByteReader reader) {
            return new ChecksumQuery(reader.readVarint32(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(version);
        }
    }

    /** The answer to {@link ChecksumQuery}. checksum is null if a gap or a retention hides it. */
    record ChecksumAnswer(
            int shardId, long version, @Nullable Long checksum) implements ReplicaMessage {
        static ChecksumAnswer decode(ByteReader reader) {
            return new ChecksumAnswer(
                    reader.readVarint32(), reader.readVarint(), reader.readBoolean() ? reader.readLong() : null);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(version).writeBoolean(checksum != null);
            if (checksum != null) {
                writer.writeLong(checksum);
            }
        }
    }

    /**
     * From the leader of a suspended shard in term: the receiver's log is newer, so it answers the salvage, once its labels have
     * labelVersion.
     */
    record SalvageDelegation(int shardId, long term, long labelVersion) implements ReplicaMessage {
        static SalvageDelegation decode(ByteReader reader) {
            return new SalvageDelegation(reader.readVarint32(), reader.readVarint(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(term).writeVarint(labelVersion);
        }
    }

    /** The answer to {@link FetchDeltas}. update is null if the sender does not have the deltas. */
    record FetchedDeltas(int shardId, @Nullable ShardUpdate update) implements ReplicaMessage {
        static FetchedDeltas decode(ByteReader reader) {
            return new FetchedDeltas(reader.readVarint32(), reader.readBoolean() ? ShardUpdate.decode(reader) : null);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeBoolean(update != null);
            if (update != null) {
                update.encode(writer);
            }
        }
    }

    /** Tells the shard's leader how many chunks of the open stage this replica's label index has. */
    record StageProgress(int shardId, long stageId, int chunkCount) implements ReplicaMessage {
        static StageProgress decode(ByteReader reader) {
            return new StageProgress(reader.readVarint32(), reader.readVarint(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(stageId).writeVarint(chunkCount);
        }
    }

    /**
     * Tells the shard's leader the version of the last delta block on this replica's disk, which is unknown until isLoaded.
     *
     * @param durableVersion is 0 on a diverged replica, whose history the shard cannot use
     * @param servesDeltas whether the replica answers {@link FetchDeltas}, and its log has matched the leader's
     */
    record HistoryProgress(int shardId, long durableVersion, boolean isLoaded, boolean servesDeltas, boolean isCaughtUp)
            implements ReplicaMessage {
        static HistoryProgress decode(ByteReader reader) {
            return new HistoryProgress(
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId)
                    .writeVarint(durableVersion)
                    .writeBoolean(isLoaded)
                    .writeBoolean(servesDeltas)
                    .writeBoolean(isCaughtUp);
        }
    }
}
