package io.stitchgraph.protocol.message;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** A step of a write that its gateway delegates to the gateway of a server with the shard of the edges' sources. */
public sealed interface GatewayRequest extends GroupRequest {
    /** For any replica. The response's payload has, for each edge, a varint: a version that contains it, or 0. */
    record FindRepeats(List<Edge> edges) implements GatewayRequest {
        static FindRepeats decode(ByteReader reader) {
            return new FindRepeats(reader.readList(Edge::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeList(edges, Edge::encode);
        }
    }

    /** An {@link GroupRequest.Append} whose sources the server of the shard's leader looks up first. */
    record UnresolvedAppend(List<UnresolvedEdge> edges, boolean needsLeaderAnswer) implements GatewayRequest {
        static UnresolvedAppend decode(ByteReader reader) {
            return new UnresolvedAppend(reader.readList(UnresolvedEdge::decode), reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeList(edges, UnresolvedEdge::encode).writeBoolean(needsLeaderAnswer);
        }
    }

    /**
     * An edge whose target had targetLabel at targetVersion.
     *
     * @param summaries those that the sender has read and that the edge's pair may need
     */
    record UnresolvedEdge(Edge edge, long targetLabel, long targetVersion, List<LabelSummary> summaries) {
        static UnresolvedEdge decode(ByteReader reader) {
            return new UnresolvedEdge(
                    Edge.decode(reader),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(LabelSummary::decode));
        }

        void encode(ByteWriter writer) {
            edge.encode(writer);
            writer.writeVarint(targetLabel).writeVarint(targetVersion).writeList(summaries, LabelSummary::encode);
        }
    }

    /** The summary of label, as read at version. */
    record LabelSummary(long label, long version, Summary summary) {
        static LabelSummary decode(ByteReader reader) {
            return new LabelSummary(reader.readVarint(), reader.readVarint(), Summary.decode(reader));
        }

        void encode(ByteWriter writer) {
            summary.encode(writer.writeVarint(label).writeVarint(version));
        }
    }
}
