package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Summary;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * One shard's share of the switch that would follow the round's version.
 *
 * @param chunkCount the chunks of all rounds so far, which are committed in the shard's log
 * @param replacedLabels the heavy or ranked live labels that belong to a group
 * @param groups see {@link LargestGroups}
 */
record RoundResult(
        int chunkCount,
        long newNodeCount,
        long componentCountChange,
        List<Long> replacedLabels,
        List<StitcherSwitch.Component> groups) {
    static RoundResult decode(ByteReader reader) {
        return new RoundResult(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readLong(),
                reader.readList(ByteReader::readVarint),
                reader.readList(in -> new StitcherSwitch.Component(in.readVarint(), Summary.decode(in))));
    }

    /** Returns the sum of all shards' results. */
    static StitcherSwitch combineResults(List<RoundResult> results) {
        return new StitcherSwitch(
                new LongArrayList(results.stream()
                        .flatMap(result -> result.replacedLabels.stream())
                        .toList()),
                results.stream().flatMap(result -> result.groups.stream()).toList(),
                results.stream().mapToLong(RoundResult::newNodeCount).sum(),
                results.stream().mapToLong(RoundResult::componentCountChange).sum());
    }

    byte[] encodeBytes() {
        return new ByteWriter()
                .writeVarint(chunkCount)
                .writeVarint(newNodeCount)
                .writeLong(componentCountChange)
                .writeList(replacedLabels, (label, out) -> out.writeVarint(label))
                .writeList(groups, (group, out) -> group.summary().encode(out.writeVarint(group.label())))
                .toByteArray();
    }
}
