package io.stitchgraph.protocol.removal.plan;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.List;
import java.util.stream.Stream;

/**
 * The removals that share one switch.
 *
 * @param rules one for each removal. There are several only if all of them list edges or nodes.
 */
public record RemovalSet(List<RemovalRule> rules, boolean removesIsolatedNodes) {
    public static RemovalSet decode(ByteReader reader) {
        return new RemovalSet(reader.readList(RemovalRule::decode), reader.readBoolean());
    }

    public void encode(ByteWriter writer) {
        writer.writeList(rules, RemovalRule::encode).writeBoolean(removesIsolatedNodes);
    }

    /** The result may have duplicates. */
    public List<byte[]> listNodes() {
        return rules.stream()
                .flatMap(rule -> rule instanceof RemovalRule.Nodes(List<byte[]> keys) ? keys.stream() : Stream.empty())
                .toList();
    }
}
