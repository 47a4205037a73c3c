package io.stitchgraph.protocol.root.state;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.StageRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's part of a stage's key fence, whose keys only the shards have. docs/internals/splits.md has the rules. Immutable.
 *
 * @param version the version whose deltas have the keys
 * @param minResolvedVersion a report with an older lookup expires, because it may name a fenced key
 */
public record RootFence(int number, long version, boolean hasKeys, long minResolvedVersion) {
    static final RootFence NONE = new RootFence(0, 0, false, 0);

    static RootFence decode(ByteReader reader) {
        return new RootFence(reader.readVarint32(), reader.readVarint(), reader.readBoolean(), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(number).writeVarint(version).writeBoolean(hasKeys).writeVarint(minResolvedVersion);
    }

    RootFence withKeys(StageRequest.SetFence request, long newVersion) {
        return new RootFence(
                request.number(),
                newVersion,
                request.keyHashes().stream().anyMatch(hashes -> !hashes.isEmpty()),
                minResolvedVersion);
    }

    RootFence withEnforcement() {
        return new RootFence(number, version, hasKeys, version);
    }

    /**
     * Returns the switch that request stands for after newestVersion, with the totals that the live labels then have. Returns null if its
     * fence is not the enforced one, or if its totals are too old.
     */
    StageRequest.@Nullable SwitchRemoval resolveSwitch(
            StageRequest.SwitchFenced request, long newestVersion, Stitcher stitcher) {
        if (request.fenceNumber() != number || minResolvedVersion != version) {
            return null;
        }
        // Components that have merged since the plan share an entry.
        Map<Long, HeavyUpdate> remainders = new TreeMap<>();
        for (StageRequest.SwitchFenced.Decrement decrement : request.decrements()) {
            HeavyUpdate live = stitcher.resolveComponent(
                    decrement.component(), request.labels().version());
            if (live == null) {
                return null;
            }
            HeavyUpdate totals = remainders.getOrDefault(live.label(), live);
            remainders.put(
                    live.label(),
                    new HeavyUpdate(
                            live.label(),
                            totals.size() - decrement.nodeCount(),
                            totals.bannedCount() - decrement.bannedCount()));
        }
        return addRemainders(request.removal(), List.copyOf(remainders.values()), newestVersion);
    }

    private static StageRequest.SwitchRemoval addRemainders(
            StageRequest.SwitchRemoval removal, List<HeavyUpdate> remainders, long newestVersion) {
        StageRequest.Switch labels = removal.labels();
        List<ChunkWriter> writers = Stream.generate(ChunkWriter::new)
                .limit(removal.inlineChunks().size())
                .toList();
        var changedLabels = new LongArrayList();
        List<StitcherSwitch.Component> components =
                new ArrayList<>(labels.changes().addedComponents());
        for (HeavyUpdate remainder : remainders) {
            writers.get(Labels.getHomeShard(remainder.label()))
                    .setTotals(remainder.label(), remainder.size(), remainder.bannedCount());
            changedLabels.add(remainder.label());
            if (remainder.size() > 0) {
                components.add(new StitcherSwitch.Component(
                        remainder.label(), new Summary(remainder.size(), remainder.bannedCount(), ShardSet.EMPTY)));
            }
        }
        var changes = new StitcherSwitch(
                changedLabels,
                components,
                labels.changes().nodeCountChange(),
                components.size() - changedLabels.size(),
                /* isComplete= */ true);
        return new StageRequest.SwitchRemoval(
                new StageRequest.Switch(
                        labels.stageId(), newestVersion, labels.chunkCounts(), changes, labels.resultCounts()),
                removal.sharingResults(),
                removal.blocks(),
                IntStream.range(0, writers.size())
                        .mapToObj(shardId -> Stream.concat(
                                        removal.inlineChunks().get(shardId).stream(),
                                        writers.get(shardId).drainChunks().stream())
                                .toList())
                        .toList());
    }
}
