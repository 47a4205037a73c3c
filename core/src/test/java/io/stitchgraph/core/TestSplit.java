package io.stitchgraph.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.core.merge.StitcherSwitch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Writes the chunks and the switch of a removal by brute force. Create it before the labels are reserved. */
final class TestSplit {
    private final TestGraph graph;
    private final List<ChunkWriter> writers;
    private final SplittableRandom random;
    private final int[] lastSequences;
    private final Set<String> stagedKeys = new TreeSet<>();
    private final List<StitcherSwitch.Component> addedComponents = new ArrayList<>();

    TestSplit(TestGraph graph, List<ChunkWriter> writers, SplittableRandom random) {
        this.graph = graph;
        this.writers = writers;
        this.random = random;
        lastSequences = graph.stitcher.copyLabelSequences();
    }

    /** Stages a record that {@link #stageComponents} replaces. */
    void stageArbitrarySuccessor(String key) {
        stagedKeys.add(key);
        if (random.nextBoolean()) {
            removeNode(key);
            return;
        }
        long label = createLabel(key);
        moveNode(label, key);
        getWriter(key).addPartSummary(label, 1, 0, collectShards(List.of(key)));
        getWriter(key).setTotals(label, 0, 0);
    }

    /** Turns oldComponents, which graph has, into those of reference. The largest part of each keeps its label. */
    StitcherSwitch stageComponents(List<SortedSet<String>> oldComponents, ReferenceGraph reference) {
        List<SortedSet<String>> components = reference.findComponents();
        Set<String> keys = components.stream().flatMap(Set::stream).collect(Collectors.toSet());
        Map<Long, List<SortedSet<String>>> partsByLabel =
                components.stream().collect(Collectors.groupingBy(part -> graph.getLabel(part.first())));
        var removedLabels = new LongArrayList();
        Set<String> absentKeys = new HashSet<>(stagedKeys);
        for (SortedSet<String> oldComponent : oldComponents) {
            long label = graph.getLabel(oldComponent.first());
            List<SortedSet<String>> parts = partsByLabel.getOrDefault(label, List.of()).stream()
                    .sorted(Comparator.comparingInt(part -> -part.size()))
                    .toList();
            absentKeys.addAll(oldComponent);
            if (parts.equals(List.of(oldComponent)) && oldComponent.stream().noneMatch(stagedKeys::contains)) {
                continue;
            }
            removedLabels.add(label);
            keepLabel(label, parts.isEmpty() ? Set.of() : parts.getFirst(), reference);
            parts.stream().skip(1).forEach(part -> detachPart(part, reference));
        }
        absentKeys.stream().filter(key -> !keys.contains(key)).sorted().forEach(this::removeNode);
        return new StitcherSwitch(
                removedLabels,
                addedComponents,
                keys.size() - graph.stitcher.getNodeCount(),
                components.size() - graph.stitcher.getComponentCount(),
                random.nextBoolean());
    }

    private void keepLabel(long label, Set<String> part, ReferenceGraph reference) {
        long bannedCount = part.stream().filter(reference::isBanned).count();
        part.stream().filter(stagedKeys::contains).forEach(key -> moveThroughLink(label, key));
        writers.get(Labels.getHomeShard(label)).setTotals(label, part.size(), bannedCount);
        if (!part.isEmpty()) {
            addedComponents.add(
                    new StitcherSwitch.Component(label, new Summary(part.size(), bannedCount, ShardSet.EMPTY)));
        }
    }

    private void detachPart(SortedSet<String> part, ReferenceGraph reference) {
        long label = createLabel(part.first());
        long bannedCount = part.stream().filter(reference::isBanned).count();
        for (String key : part) {
            if (!key.equals(part.first()) && random.nextInt(4) == 0) {
                moveThroughLink(label, key);
            } else {
                moveNode(label, key);
            }
        }
        MutableShardSet shards = collectShards(part);
        getWriter(part.first()).addPartSummary(label, part.size(), bannedCount, shards);
        addedComponents.add(
                new StitcherSwitch.Component(label, new Summary(part.size(), bannedCount, ShardSet.copyOf(shards))));
    }

    private void moveThroughLink(long label, String key) {
        long unitLabel = createLabel(key);
        moveNode(unitLabel, key);
        getWriter(key).addLink(unitLabel, label);
    }

    private void moveNode(long label, String key) {
        getWriter(key).moveNode(label, key.getBytes(UTF_8), 0, key.length());
    }

    private void removeNode(String key) {
        getWriter(key).removeNode(key.getBytes(UTF_8), 0, key.length());
    }

    private long createLabel(String homeKey) {
        return Labels.createLabel(getShard(homeKey), ++lastSequences[getShard(homeKey)]);
    }

    private MutableShardSet collectShards(Collection<String> keys) {
        var shards = new MutableShardSet();
        keys.forEach(key -> shards.addShard(getShard(key)));
        return shards;
    }

    private ChunkWriter getWriter(String key) {
        return writers.get(getShard(key));
    }

    private int getShard(String key) {
        return graph.partitioner.getShard(key.getBytes(UTF_8));
    }
}
