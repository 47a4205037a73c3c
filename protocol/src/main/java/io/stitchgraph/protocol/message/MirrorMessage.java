package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** The messages between a mirror of a shard's labels and that shard's replicas. */
public sealed interface MirrorMessage extends Message {
    int shardId();

    /** From a mirror to a replica. */
    sealed interface Request extends MirrorMessage {}

    /** From a replica to a mirror. */
    sealed interface Response extends MirrorMessage {}

    /** mirrorId identifies one start of the mirror, on whose clock sentNanos is. */
    record RenewLease(int shardId, long mirrorId, long sentNanos) implements Request {
        static RenewLease decode(ByteReader reader) {
            return new RenewLease(reader.readVarint32(), reader.readLong(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeLong(mirrorId).writeLong(sentNanos);
        }
    }

    /** The sender would answer lookups for another durationNanos, even if it heard no more of its peers. retention is the last in its log. */
    record Lease(RenewLease request, long durationNanos, StageRequest.CommitRetention retention) implements Response {
        static Lease decode(ByteReader reader) {
            return new Lease(
                    RenewLease.decode(reader), reader.readVarint(), StageRequest.CommitRetention.decode(reader));
        }

        @Override
        public int shardId() {
            return request.shardId();
        }

        @Override
        public void encode(ByteWriter writer) {
            request.encode(writer);
            retention.encode(writer.writeVarint(durationNanos));
        }
    }

    /** Asks for a stage's chunks from firstIndex on. A replica that has none says so, and responds again once it has some. */
    record FetchChunks(int shardId, long stageId, int firstIndex) implements Request {
        static FetchChunks decode(ByteReader reader) {
            return new FetchChunks(reader.readVarint32(), reader.readVarint(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(stageId).writeVarint(firstIndex);
        }
    }

    /** The first of the requested chunks, or none. */
    record Chunks(FetchChunks request, List<byte[]> chunks) implements Response {
        static Chunks decode(ByteReader reader) {
            return new Chunks(FetchChunks.decode(reader), reader.readList(ByteReader::readBytes));
        }

        @Override
        public int shardId() {
            return request.shardId();
        }

        @Override
        public void encode(ByteWriter writer) {
            request.encode(writer);
            writer.writeList(chunks, (chunk, out) -> out.writeBytes(chunk));
        }
    }
}
