package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The free capacity of one server. The spare bytes are those that it can add before edges are refused, and the shard bytes are
 * those of its largest shard replica.
 *
 * @param spareRuleBytes the heap that further rules of removals and blocks may take
 * @param blockCopyCount the copies that the server keeps of each block
 */
public record Capacity(
        long spareDiskBytes,
        long spareMemoryBytes,
        long shardDiskBytes,
        long shardMemoryBytes,
        long spareRuleBytes,
        int blockCopyCount,
        @Nullable ResourceExhaustion exhaustion) {
    static Capacity decode(ByteReader reader) {
        return new Capacity(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32(),
                ResourceExhaustion.decodeNullable(reader));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(spareDiskBytes).writeVarint(spareMemoryBytes);
        ResourceExhaustion.encodeNullable(
                exhaustion,
                writer.writeVarint(shardDiskBytes)
                        .writeVarint(shardMemoryBytes)
                        .writeVarint(spareRuleBytes)
                        .writeVarint(blockCopyCount));
    }
}
