package io.stitchgraph.protocol.audit;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * The result of one shard's audit. Each component is counted by one shard.
 *
 * @param digest of the {@link ServedLabels} of the audited replica
 */
record ShardFindings(
        long edgeCount,
        long nodeCount,
        long componentCount,
        long largestSize,
        long digest,
        List<ComputedComponent> largestHeavyComponents,
        Mismatches mismatches) {
    static ShardFindings decodeBytes(byte[] bytes) {
        var reader = new ByteReader(bytes);
        return new ShardFindings(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readLong(),
                reader.readList(ComputedComponent::decode),
                Mismatches.decode(reader));
    }

    byte[] encodeBytes() {
        var writer = new ByteWriter().writeVarint(edgeCount).writeVarint(nodeCount);
        writer.writeVarint(componentCount).writeVarint(largestSize).writeLong(digest);
        mismatches.encode(writer.writeList(largestHeavyComponents, ComputedComponent::encode));
        return writer.toByteArray();
    }
}
