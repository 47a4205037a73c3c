package io.stitchgraph.protocol.removal.local;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.merge.StitcherSwitch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the plans of one {@link SplitSearch} into the chunks of one stage. The nodes that have been moved to a reserved
 * label stay connected in later plans, so that label is only linked when its part joins another. Owned by the event loop.
 */
final class SplitStager {
    private static final int MIN_SPARE_LABELS = 8;

    /** Has, for each shard, the chunks that follow those of the earlier plans. */
    record Result(List<List<byte[]>> chunks, StitcherSwitch changes) {}

    /** A reserved label with nodes, and what is staged for it. */
    private static final class Unit {
        final long label;
        final BitSet shardIds = new BitSet();

        /** The label that it is linked to on each of shardIds, which is its own if there is none. */
        long target;

        @Nullable
        Summary summary;

        Unit(long label) {
            this.label = label;
            target = label;
        }
    }

    private final Partitioner partitioner;
    private final int[] firstSequences;
    private final int[] labelCounts;
    private final int[] usedLabelCounts;
    private final List<ChunkWriter> successorWriters;
    private final List<ChunkWriter> deferredWriters;
    private final Map<ByteBuffer, Unit> unitsByKey = new HashMap<>();
    private final Set<ByteBuffer> removedKeys = new HashSet<>();

    SplitStager(Partitioner partitioner, int[] firstSequences, int[] labelCounts) {
        this.partitioner = partitioner;
        this.firstSequences = firstSequences;
        this.labelCounts = labelCounts;
        usedLabelCounts = new int[labelCounts.length];
        successorWriters =
                Stream.generate(ChunkWriter::new).limit(labelCounts.length).toList();
        deferredWriters =
                Stream.generate(ChunkWriter::new).limit(labelCounts.length).toList();
    }

    /** Returns the labels to reserve on each shard, with spares for the parts of later plans. */
    static int[] countLabels(SplitPlan plan, Partitioner partitioner, int spareFactor) {
        int[] counts = new int[partitioner.getShardCount()];
        plan.detachedParts()
                .forEach(part -> counts[partitioner.getShard(part.keys().getFirst())]++);
        for (int shardId = 0; shardId < counts.length; shardId++) {
            counts[shardId] += spareFactor * (MIN_SPARE_LABELS + counts[shardId] / 4);
        }
        return counts;
    }

    /** Returns null if too few labels are reserved, after which the stage is unusable. */
    @Nullable
    Result stagePlan(SplitPlan plan) {
        List<StitcherSwitch.Component> components = new ArrayList<>();
        var changedLabels = new LongArrayList();
        for (SplitPlan.DetachedPart part : plan.detachedParts()) {
            SequencedSet<Unit> units = moveNodes(part.keys());
            if (units == null) {
                return null;
            }
            components.add(stageSummary(part, units));
        }
        for (SplitPlan.Remainder remainder : plan.remainders()) {
            long label = remainder.label();
            SequencedSet<Unit> units = moveNodes(
                    remainder.knownKeys().stream().filter(this::isStaged).toList());
            if (units == null) {
                return null;
            }
            units.forEach(unit -> linkUnit(unit, label));
            deferredWriters.get(Labels.getHomeShard(label)).setTotals(label, remainder.size(), remainder.bannedCount());
            changedLabels.add(label);
            if (remainder.size() > 0) {
                components.add(new StitcherSwitch.Component(
                        label, new Summary(remainder.size(), remainder.bannedCount(), ShardSet.EMPTY)));
            }
        }
        plan.removedKeys().forEach(this::removeNode);
        return new Result(
                drainChunks(),
                new StitcherSwitch(
                        changedLabels,
                        components,
                        -plan.removedKeys().size(),
                        components.size() - changedLabels.size(),
                        /* isComplete= */ true));
    }

    private boolean isStaged(byte[] key) {
        return unitsByKey.containsKey(ByteBuffer.wrap(key)) || removedKeys.contains(ByteBuffer.wrap(key));
    }

    /** Gives each of some connected keys a unit, and returns their units, or null if no label is left. */
    private @Nullable SequencedSet<Unit> moveNodes(List<byte[]> keys) {
        SequencedSet<Unit> units = new LinkedHashSet<>();
        keys.stream()
                .map(key -> unitsByKey.get(ByteBuffer.wrap(key)))
                .filter(Objects::nonNull)
                .forEach(units::add);
        if (units.isEmpty() && !keys.isEmpty()) {
            int homeShard = keys.stream()
                    .mapToInt(partitioner::getShard)
                    .filter(shardId -> usedLabelCounts[shardId] < labelCounts[shardId])
                    .findFirst()
                    .orElse(-1);
            if (homeShard < 0) {
                return null;
            }
            units.add(
                    new Unit(Labels.createLabel(homeShard, firstSequences[homeShard] + usedLabelCounts[homeShard]++)));
        }
        for (byte[] key : keys) {
            Unit unit = units.getFirst();
            if (unitsByKey.putIfAbsent(ByteBuffer.wrap(key), unit) == null) {
                int shardId = partitioner.getShard(key);
                removedKeys.remove(ByteBuffer.wrap(key));
                successorWriters.get(shardId).moveNode(unit.label, key, 0, key.length);
                if (!unit.shardIds.get(shardId) && unit.target != unit.label) {
                    deferredWriters.get(shardId).addLink(unit.label, unit.target);
                }
                unit.shardIds.set(shardId);
            }
        }
        return units;
    }

    private StitcherSwitch.Component stageSummary(SplitPlan.DetachedPart part, SequencedSet<Unit> units) {
        Unit survivor = units.getFirst();
        var shards = new MutableShardSet();
        for (Unit unit : units) {
            linkUnit(unit, survivor.label);
            unit.shardIds.stream().forEach(shards::addShard);
        }
        var summary = new Summary(part.keys().size(), part.bannedCount(), ShardSet.copyOf(shards));
        if (!summary.equals(survivor.summary)) {
            survivor.summary = summary;
            successorWriters
                    .get(Labels.getHomeShard(survivor.label))
                    .addPartSummary(survivor.label, summary.size(), summary.bannedCount(), shards);
        }
        return new StitcherSwitch.Component(survivor.label, summary);
    }

    private void linkUnit(Unit unit, long target) {
        if (unit.target != target) {
            unit.target = target;
            unit.shardIds.stream()
                    .forEach(shardId -> deferredWriters.get(shardId).addLink(unit.label, target));
        }
    }

    /** A node that has been moved is removed only if it is isolated and has lost its ban, so it is alone in its unit. */
    private void removeNode(byte[] key) {
        if (removedKeys.add(ByteBuffer.wrap(key))) {
            successorWriters.get(partitioner.getShard(key)).removeNode(key, 0, key.length);
            Unit unit = unitsByKey.remove(ByteBuffer.wrap(key));
            if (unit != null) {
                linkUnit(unit, unit.label);
                deferredWriters.get(Labels.getHomeShard(unit.label)).setTotals(unit.label, 0, 0);
            }
        }
    }

    private List<List<byte[]>> drainChunks() {
        List<List<byte[]>> chunks = new ArrayList<>();
        for (int shardId = 0; shardId < labelCounts.length; shardId++) {
            chunks.add(Stream.of(successorWriters.get(shardId), deferredWriters.get(shardId))
                    .flatMap(writer -> writer.drainChunks().stream())
                    .toList());
        }
        return chunks;
    }
}
