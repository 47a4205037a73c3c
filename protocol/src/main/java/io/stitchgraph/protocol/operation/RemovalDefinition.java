package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.RemovalRule;

/** What a removal does. It names keys and can be large, so only the root has it, and only until the operation ends. */
public record RemovalDefinition(RemovalRule rule, boolean blocks, boolean removesIsolatedNodes, boolean isDryRun) {
    public static RemovalDefinition decode(ByteReader reader) {
        return new RemovalDefinition(
                RemovalRule.decode(reader), reader.readBoolean(), reader.readBoolean(), reader.readBoolean());
    }

    public byte[] encodeBytes() {
        var writer = new ByteWriter();
        rule.encode(writer);
        return writer.writeBoolean(blocks)
                .writeBoolean(removesIsolatedNodes)
                .writeBoolean(isDryRun)
                .toByteArray();
    }

    /** Returns whether the two removals can take effect in one version. */
    public boolean canShareSwitch(RemovalDefinition other) {
        return isListing()
                && other.isListing()
                && !isDryRun
                && !other.isDryRun
                && removesIsolatedNodes == other.removesIsolatedNodes;
    }

    /** Returns whether the rule lists edges or nodes. */
    public boolean isListing() {
        return rule instanceof RemovalRule.Edges || rule instanceof RemovalRule.Nodes;
    }
}
