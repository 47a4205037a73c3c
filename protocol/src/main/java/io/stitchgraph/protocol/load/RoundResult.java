package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Summary;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
    /** The root ranks this many. Those of thousands of shards, each with its shard set, would exceed a log entry. */
    private static final int MAX_LIGHT_GROUP_COUNT = 128;

    static RoundResult decode(ByteReader reader) {
        return new RoundResult(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readLong(),
                reader.readList(ByteReader::readVarint),
                reader.readList(in -> new StitcherSwitch.Component(in.readVarint(), Summary.decode(in))));
    }

    /** Returns the sum of all shards' results, with every group that is heavy or has a replaced label, and the largest others. */
    static StitcherSwitch combineResults(List<RoundResult> results, int heavyThreshold) {
        Set<Long> replacedLabels = results.stream()
                .flatMap(result -> result.replacedLabels.stream())
                .collect(Collectors.toSet());
        Map<Boolean, List<StitcherSwitch.Component>> groupsByHeaviness = results.stream()
                .flatMap(result -> result.groups.stream())
                .collect(Collectors.partitioningBy(
                        group -> group.summary().size() >= heavyThreshold || replacedLabels.contains(group.label())));
        Stream<StitcherSwitch.Component> lightGroups = Objects.requireNonNull(groupsByHeaviness.get(false)).stream()
                .sorted(Comparator.comparingLong(group -> -group.summary().size()))
                .limit(MAX_LIGHT_GROUP_COUNT);
        return new StitcherSwitch(
                new LongArrayList(results.stream()
                        .flatMap(result -> result.replacedLabels.stream())
                        .toList()),
                Stream.concat(Objects.requireNonNull(groupsByHeaviness.get(true)).stream(), lightGroups)
                        .toList(),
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
