package io.stitchgraph.protocol.message;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** The messages with which the root's leader refills its ranking of the largest components. */
public sealed interface RankingMessage extends Message {
    /** For a shard's leader. It is repeated until the root has accepted an {@link Answer}. */
    record Query(RankingScan.Request request) implements RankingMessage {
        static Query decode(ByteReader reader) {
            return new Query(new RankingScan.Request(reader.readVarint32(), reader.readVarint()));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(request.shardId()).writeVarint(request.startVersion());
        }
    }

    /** For the sender of the {@link Query}. */
    record Answer(RankingScan.Result result) implements RankingMessage {
        static Answer decode(ByteReader reader) {
            return new Answer(new RankingScan.Result(
                    Query.decode(reader).request(),
                    reader.readVarint(),
                    reader.readList(StreamMessage::decodeComponent),
                    reader.readVarint()));
        }

        @Override
        public void encode(ByteWriter writer) {
            new Query(result.request()).encode(writer);
            writer.writeVarint(result.version())
                    .writeList(result.components(), StreamMessage::encodeComponent)
                    .writeVarint(result.maxOmittedSize());
        }
    }
}
