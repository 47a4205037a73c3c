package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * One shard's share of the switch that would follow a round's version.
 *
 * @param chunkCount the chunks of all rounds so far, which are committed in the shard's log
 */
record ShardSwitch(int chunkCount, StitcherSwitch changes) {
    static ShardSwitch decode(ByteReader reader) {
        return new ShardSwitch(reader.readVarint32(), StitcherSwitch.decode(reader));
    }

    static StitcherSwitch combineChanges(List<ShardSwitch> shares) {
        List<StitcherSwitch> changes = shares.stream().map(ShardSwitch::changes).toList();
        return new StitcherSwitch(
                LongArrayList.toList(changes.stream()
                        .flatMapToLong(share -> share.removedLabels().longStream())),
                changes.stream()
                        .flatMap(share -> share.addedComponents().stream())
                        .toList(),
                changes.stream().mapToLong(StitcherSwitch::nodeCountChange).sum(),
                changes.stream().mapToLong(StitcherSwitch::componentCountChange).sum(),
                changes.stream().allMatch(StitcherSwitch::isComplete));
    }

    void encode(ByteWriter writer) {
        changes.encode(writer.writeVarint(chunkCount));
    }
}
