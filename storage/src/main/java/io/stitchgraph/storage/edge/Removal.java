package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** All rules that take effect in version, in which no edge is written, or the {@link RemovalRule.LoadExclusion} of a load with that version. */
public record Removal(long version, List<RemovalRule> rules) {
    public static Removal decode(ByteReader reader) {
        return new Removal(reader.readVarint(), reader.readList(RemovalRule::decode));
    }

    /** Returns the number of edges and keys in the rules. */
    public long countListedItems() {
        return rules.stream()
                .mapToLong(rule -> switch (rule) {
                    case RemovalRule.Edges(List<Edge> edges) -> edges.size();
                    case RemovalRule.Nodes(List<byte[]> keys) -> keys.size();
                    case RemovalRule.LoadExclusion(List<byte[]> keys) -> keys.size();
                    default -> 0;
                })
                .sum();
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(version).writeList(rules, RemovalRule::encode);
    }
}
