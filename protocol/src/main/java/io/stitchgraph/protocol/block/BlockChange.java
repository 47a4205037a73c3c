package io.stitchgraph.protocol.block;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** Blocks the keys that have the hashes of groups, or unblocks them if blocks is false. */
public record BlockChange(boolean blocks, List<BlockGroup> groups) {
    public static final BlockChange NONE = new BlockChange(true, List.of());

    public static BlockChange decode(ByteReader reader) {
        return new BlockChange(reader.readBoolean(), reader.readList(BlockGroup::decode));
    }

    public void encode(ByteWriter writer) {
        writer.writeBoolean(blocks).writeList(groups, BlockGroup::encode);
    }

    public int countHashes() {
        return groups.stream().mapToInt(BlockGroup::getCount).sum();
    }
}
