package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's deterministic merge step: turns each version's {@code GraphChanges} into deltas for the shards' {@code
 * LabelIndex}. One thread at a time may use it.
 *
 * <p>It does not hold the graph. It keeps every key and label that changed after the window floor, and every heavy
 * component. Reported facts that were read at or after the floor are thus either overridden here or still true.
 *
 * <p>A label that was heavy stays so while it lives, even if a removal shrinks it below the threshold. Gateways report
 * such a label without a summary, and may not have heard of the removal.
 *
 * <p>When components merge, the label of the one that was largest before the version survives, the smallest label in a
 * tie. A component of only new nodes gets a new label, whose home is the shard of its first node.
 */
public final class Stitcher {
    private static final int LARGEST_COMPONENT_COUNT = 10;

    private final StitcherState state;
    private final ChangeResolver resolver;
    private final MergeApplier applier;

    /**
     * @param windowEntryCount the number of most recent entries that the window always keeps. It keeps up to twice as
     *     many, rounded up to whole versions. A new node takes one entry, and so does each changed label.
     * @param heavyThreshold the size from which a component is heavy
     */
    public Stitcher(Partitioner partitioner, int windowEntryCount, int heavyThreshold, Memory memory) {
        this.state = new StitcherState(partitioner, windowEntryCount, heavyThreshold, memory);
        var graph = new MergeGraph();
        this.resolver = new ChangeResolver(state, graph);
        this.applier = new MergeApplier(state, graph);
    }

    /**
     * Loads a checkpoint. The result continues exactly as the captured stitcher does. Blocks.
     *
     * @throws CorruptDataException if a file is missing or damaged, or was written with other settings
     */
    public static Stitcher restore(
            Directory directory, Partitioner partitioner, int windowEntryCount, int heavyThreshold, Memory memory) {
        var stitcher = new Stitcher(partitioner, windowEntryCount, heavyThreshold, memory);
        StitcherCheckpoint.readFiles(directory, stitcher.state);
        return stitcher;
    }

    /**
     * Makes later versions list the flagged components for the change feed. A version that a release before 0.6.0 logged
     * must reproduce its deltas, which have none. A checkpoint does not hold this setting.
     */
    public void enableFlags() {
        applier.enableFlags();
    }

    /** Returns the oldest resolvedVersion that the changes of the next version may have. */
    public long getWindowFloor() {
        return state.window.getFloor();
    }

    /**
     * Applies the changes that buffer has decoded as one version, and leaves its effects in buffer. After an exception
     * the stitcher must be discarded.
     *
     * @throws CorruptDataException if a shard set in the changes is malformed
     * @throws IllegalStateException if version does not increase, or the changes contradict the earlier versions
     */
    public void stitchVersion(long version, VersionBuffer buffer) {
        stitchVersion(version, buffer, /* rotatesSummaries= */ true);
    }

    /**
     * Like {@link #stitchVersion(long, VersionBuffer)}.
     *
     * @param rotatesSummaries false for a version that release 0.3.0 logged, whose deltas the shards may already have. It
     *     must not follow true.
     */
    public void stitchVersion(long version, VersionBuffer buffer, boolean rotatesSummaries) {
        advanceVersion(version);
        resolver.resolveChanges(buffer.changes);
        buffer.heavyUpdates = applier.applyMerges(buffer.changes, buffer.deltas, rotatesSummaries);
        state.window.finishVersion(version);
    }

    /** Adds the largest heavy components to the heavy updates of the version just stitched, even if they are unchanged. */
    public void repeatHeavyUpdates(VersionBuffer buffer) {
        buffer.heavyUpdates = Stream.concat(
                        buffer.heavyUpdates.stream(),
                        getLargestComponents().stream().filter(component -> component.size() >= state.heavyThreshold))
                .distinct()
                .toList();
    }

    /**
     * Returns true only if no version after afterVersion has created a key that satisfies condition. It reads only the
     * window's current generation, and starts a new one if that is large, so a call with a later afterVersion can succeed.
     */
    public boolean proveNoNewKey(long afterVersion, Predicate<byte[]> condition) {
        return state.window.proveNoNewKey(afterVersion, state.version, condition);
    }

    /**
     * Returns the label and the totals that the component which was reported at readVersion has now, or null if readVersion is below the
     * window floor and the component's fate is unknown.
     */
    public @Nullable HeavyUpdate resolveComponent(HeavyUpdate reported, long readVersion) {
        return resolver.resolveComponent(reported, readVersion);
    }

    /** Returns true if each home shard has that many unused sequence numbers, and as many again for later writes. */
    public boolean canReserveLabels(int[] labelCounts) {
        return IntStream.range(0, labelCounts.length)
                .allMatch(shardId -> state.labelSequences[shardId] + 2L * labelCounts[shardId] < Integer.MAX_VALUE);
    }

    /** Skips labelCounts sequence numbers of each home shard, as a version without other changes. */
    public void reserveLabels(long version, int[] labelCounts) {
        advanceVersion(version);
        Arrays.setAll(state.labelSequences, shardId -> state.labelSequences[shardId] + labelCounts[shardId]);
        // A generation's table of new pairs would span the skipped numbers.
        state.window.startGeneration(version);
    }

    /**
     * Records a version whose deltas were computed elsewhere, and returns the heavy components that it changes. It
     * becomes the window floor, because the window does not know which other components have changed.
     */
    public List<HeavyUpdate> applySwitch(long version, StitcherSwitch changes) {
        advanceVersion(version);
        state.window.startGeneration(version);
        state.window.startGeneration(version);
        state.nodeCount += changes.nodeCountChange();
        state.componentCount += changes.componentCountChange();
        if (!changes.isComplete()) {
            state.largestComponents.handleSwitch();
        }
        var formerHeavyComponents = new Long2ObjectOpenHashMap<StitcherState.HeavyComponent>();
        for (long label : changes.removedLabels().toLongArray()) {
            if (state.heavyComponents.containsKey(label)) {
                formerHeavyComponents.put(label, state.heavyComponents.remove(label));
            }
            state.largestComponents.removeComponent(label, Long.MAX_VALUE);
        }
        List<HeavyUpdate> heavyUpdates = new ArrayList<>();
        for (StitcherSwitch.Component component : changes.addedComponents()) {
            long label = component.label();
            Summary summary = component.summary();
            state.largestComponents.removeComponent(label, Long.MAX_VALUE);
            state.largestComponents.addComponent(label, summary.size(), summary.bannedCount());
            StitcherState.HeavyComponent former = formerHeavyComponents.get(label);
            if (summary.size() >= state.heavyThreshold || former != null) {
                ShardSet shards = former != null && summary.shards().equals(ShardSet.EMPTY)
                        ? former.decodeSummary().shards()
                        : summary.shards();
                var encoded = new ByteWriter();
                new Summary(summary.size(), summary.bannedCount(), shards).encode(encoded);
                state.heavyComponents.put(label, new StitcherState.HeavyComponent(label, encoded.toByteArray()));
                heavyUpdates.add(new HeavyUpdate(label, summary.size(), summary.bannedCount()));
            }
        }
        return heavyUpdates;
    }

    /**
     * Returns the labels of the replicated ranking, and the heavy ones that are below the threshold. A switch must name
     * those that it changes.
     */
    public LongList listRankedLabels() {
        return LongArrayList.toList(Stream.concat(
                        state.largestComponents.replicated.getRanking().stream(),
                        streamHeavyComponents().filter(component -> component.size() < state.heavyThreshold))
                .mapToLong(HeavyUpdate::label)
                .distinct());
    }

    private Stream<HeavyUpdate> streamHeavyComponents() {
        return state.heavyComponents.values().stream().map(StitcherState.HeavyComponent::decodeTotals);
    }

    private void advanceVersion(long version) {
        if (version <= state.version) {
            throw new IllegalStateException("version=" + version + " must exceed lastVersion=" + state.version);
        }
        state.version = version;
    }

    /** Returns the sequence number of each home shard's last label. */
    public int[] copyLabelSequences() {
        return state.labelSequences.clone();
    }

    public long getNodeCount() {
        return state.nodeCount;
    }

    public long getComponentCount() {
        return state.componentCount;
    }

    /** Returns the bytes of the window's entries and hash table. New pairs take that much only after a restore. */
    public long getWindowBytes() {
        return state.window.getUsedBytes();
    }

    /**
     * Returns up to 10 live components, the largest first, for monitoring. The totals are exact and no larger
     * component is omitted. The list can end early until the requests of {@link #requestRankingScans} are answered.
     */
    public List<HeavyUpdate> getLargestComponents() {
        Stream<HeavyUpdate> heavy =
                streamHeavyComponents().filter(component -> component.size() >= state.heavyThreshold);
        Stream<HeavyUpdate> light = state.largestComponents.listProvenRanks().stream()
                .filter(component -> component.size() < state.heavyThreshold);
        return Stream.concat(heavy, light)
                .sorted(LargestComponents.LARGEST_FIRST)
                .limit(LARGEST_COMPONENT_COUNT)
                .toList();
    }

    /** Begins a scan of the shards if {@link #getLargestComponents} ends early, and returns the unanswered requests. */
    public List<RankingScan.Request> requestRankingScans() {
        ComponentRanking ranking = state.largestComponents;
        if (!ranking.isScanning()
                && getLargestComponents().size() < Math.min(LARGEST_COMPONENT_COUNT, state.componentCount)) {
            ranking.startScan(state.version, state.partitioner.getShardCount());
        }
        return ranking.listScanRequests();
    }

    /**
     * Returns true if result completes the scan. Its version must have been applied here. Like a report, it expires below
     * the window floor.
     */
    public boolean addRankingResult(RankingScan.Result result) {
        ComponentRanking ranking = state.largestComponents;
        if (!ranking.isPending(result.request()) || result.version() < getWindowFloor()) {
            return false;
        }
        List<HeavyUpdate> components = result.components().stream()
                .map(resolver::resolveLightComponent)
                .filter(Objects::nonNull)
                .toList();
        ranking.addScanResult(result.request().shardId(), components, result.maxOmittedSize());
        return !ranking.isScanning();
    }

    /**
     * Captures the current state without copying the window. The result blocks while it writes synced files whose names
     * start with "stitcher", and may run once, on another thread, while stitching continues.
     *
     * @param scratchDirectory on the checkpoints' file system; keeps files with that prefix for the next checkpoint
     */
    public Consumer<Directory> captureCheckpoint(Directory scratchDirectory) {
        var checkpoint = new StitcherCheckpoint(state);
        return directory -> checkpoint.writeFiles(directory, scratchDirectory);
    }
}
