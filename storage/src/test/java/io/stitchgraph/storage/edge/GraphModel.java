package io.stitchgraph.storage.edge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Every write and removal of a graph. It computes a version by replaying them all, and shares no code with the store. */
final class GraphModel {
    /** writeVersions has the writes and loads since the edge was last absent, without the undone loads. */
    private record PresentEdge(long firstVersion, TreeSet<Long> writeVersions) {}

    final TreeMap<Long, List<TextEdge>> edgesByVersion = new TreeMap<>();
    final TreeMap<Long, Removal> removalsByVersion = new TreeMap<>();
    final TreeSet<Long> periodVersions = new TreeSet<>();
    final TreeSet<Long> loadVersions = new TreeSet<>();

    /** Returns the first version of each edge of readVersion. */
    Map<TextEdge, Long> computeEdges(long readVersion) {
        Map<TextEdge, PresentEdge> present = new HashMap<>();
        var versions = new TreeSet<>(edgesByVersion.keySet());
        versions.addAll(removalsByVersion.keySet());
        for (long version : versions.headSet(readVersion, true)) {
            List<RemovalRule> rules = removalsByVersion.containsKey(version)
                    ? removalsByVersion.get(version).rules()
                    : List.of();
            for (TextEdge edge : edgesByVersion.getOrDefault(version, List.of())) {
                if (rules.stream()
                        .anyMatch(rule ->
                                rule instanceof RemovalRule.LoadExclusion(List<byte[]> keys) && hasNode(edge, keys))) {
                    continue;
                }
                present.computeIfAbsent(edge, _ -> new PresentEdge(version, new TreeSet<>()))
                        .writeVersions()
                        .add(version);
            }
            for (RemovalRule rule : rules) {
                if (rule instanceof RemovalRule.Load(long loadVersion)) {
                    present.values().forEach(state -> state.writeVersions().remove(loadVersion));
                }
            }
            present.values().removeIf(state -> state.writeVersions().isEmpty());
            rules.forEach(
                    rule -> present.entrySet().removeIf(entry -> isMatch(rule, entry.getKey(), entry.getValue())));
        }
        Map<TextEdge, Long> firstVersions = new HashMap<>();
        present.forEach((edge, state) -> firstVersions.put(edge, state.firstVersion()));
        return firstVersions;
    }

    /** Adds a removal of one or two random rules. */
    Removal drawRemoval(long version, Random random, Supplier<TextEdge> drawEdge) {
        List<RemovalRule> rules = Stream.generate(() -> drawRule(version, random, drawEdge))
                .limit(1 + random.nextInt(4) / 3)
                .toList();
        removalsByVersion.put(version, new Removal(version, rules));
        return removalsByVersion.get(version);
    }

    long findLastRemoval(long version) {
        return Objects.requireNonNullElse(removalsByVersion.floorKey(version), 0L);
    }

    long findPeriodStart(long version) {
        return Objects.requireNonNullElse(periodVersions.floor(version), 0L);
    }

    private RemovalRule drawRule(long version, Random random, Supplier<TextEdge> drawEdge) {
        long earlierVersion = version - random.nextLong(1 + random.nextLong(version));
        Long loadVersion = loadVersions.floor(earlierVersion);
        return switch (random.nextInt(loadVersion == null ? 4 : 6)) {
            case 0 ->
                new RemovalRule.Edges(
                        Stream.generate(drawEdge).limit(3).map(TextEdge::toEdge).toList());
            case 1 ->
                new RemovalRule.Nodes(List.of(
                        random.nextBoolean()
                                ? drawEdge.get().toEdge().source()
                                : drawEdge.get().toEdge().target()));
            case 2 -> new RemovalRule.VersionRange(earlierVersion, random.nextLong(earlierVersion, version + 1));
            case 3 -> new RemovalRule.Expiry(findPeriodStart(earlierVersion));
            default -> new RemovalRule.Load(loadVersion);
        };
    }

    private static boolean hasNode(TextEdge edge, List<byte[]> keys) {
        return keys.stream()
                .map(key -> new String(key, UTF_8))
                .anyMatch(key -> key.equals(edge.source()) || key.equals(edge.target()));
    }

    private static boolean isMatch(RemovalRule rule, TextEdge edge, PresentEdge state) {
        return switch (rule) {
            case RemovalRule.Edges(List<Edge> edges) ->
                edges.stream()
                        .anyMatch(listed ->
                                Row.of(new VersionedEdge(listed, 0)).edge().equals(edge));
            case RemovalRule.Nodes(List<byte[]> keys) -> hasNode(edge, keys);
            case RemovalRule.VersionRange(long fromVersion, long toVersion) ->
                state.firstVersion() >= fromVersion && state.firstVersion() <= toVersion;
            case RemovalRule.Expiry(long periodVersion) -> state.writeVersions().last() < periodVersion;
            case RemovalRule.Load _, RemovalRule.LoadExclusion _ -> false;
        };
    }
}
