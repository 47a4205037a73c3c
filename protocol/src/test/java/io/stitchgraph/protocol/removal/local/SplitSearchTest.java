package io.stitchgraph.protocol.removal.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.removal.local.MemoryGraph.TextEdge;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitSearchTest {
    private static final SplitSearch.Limits LIMITS = new SplitSearch.Limits(100_000, 10_000);

    private MemoryGraph graph = new MemoryGraph();
    private MatchingEdges matches = new MatchingEdges(MemoryGraph.PARTITIONER, List.of());
    private Random random = new Random(0);

    @Test
    void equalsBruteForceAtEveryVersion() {
        for (int seed = 0; seed < 3000; seed++) {
            graph = new MemoryGraph();
            random = new Random(seed);
            int keyCount = 4 + random.nextInt(seed % 10 == 0 ? 600 : 40);
            Supplier<String> drawKey = () -> "a-key:" + (random.nextInt(8) == 0 ? 0 : random.nextInt(keyCount));
            Runnable write = () -> {
                graph.addEdge(drawKey.get(), drawKey.get());
                String key = drawKey.get();
                graph.addNode(key);
                if (!graph.bannedKeys.remove(key) && random.nextBoolean()) {
                    graph.bannedKeys.add(key);
                }
            };
            IntStream.rangeClosed(0, random.nextInt(keyCount)).forEach(_ -> write.run());
            boolean listsNodes = random.nextBoolean();
            List<String> nodes =
                    Stream.generate(drawKey).limit(listsNodes ? 3 : 0).toList();
            List<TextEdge> edges = Stream.generate(() -> random.nextBoolean()
                            ? new TextEdge(drawKey.get(), drawKey.get())
                            : List.copyOf(graph.edges).get(random.nextInt(graph.edges.size())))
                    .limit(listsNodes ? 2 * random.nextInt(2) : 8)
                    .toList();
            boolean removesIsolatedNodes = random.nextBoolean();
            SplitSearch search = createSearch(edges, nodes, removesIsolatedNodes);
            for (int round = 0; round < 4; round++) {
                checkPlan(requireNonNull(findPlan(search, LIMITS)), edges, nodes, removesIsolatedNodes);
                IntStream.range(0, random.nextInt(1 + keyCount / 3)).forEach(_ -> write.run());
            }
        }
    }

    @Test
    void readsOnlyAboutARingToDetachItFromTheGiant() {
        addRandomComponent("giant:", 200_000);
        addRandomComponent("ring:", 1000);
        graph.addEdge("ring:0", "giant:0");
        SplitSearch search = createSearch(List.of(new TextEdge("ring:0", "giant:0")), List.of(), false);

        assertThat(requireNonNull(findPlan(search, LIMITS))
                        .detachedParts()
                        .getFirst()
                        .keys())
                .hasSize(1000);
        assertThat(graph.readCount).isLessThan(2000);
        assertThat(graph.roundCount).isLessThan(30);

        graph.addEdge("giant:1", "giant:new");
        assertThat(requireNonNull(findPlan(search, LIMITS))
                        .remainders()
                        .getFirst()
                        .size())
                .isEqualTo(200_001);
        assertThat(graph.readCount).isEqualTo(1000);
        assertThat(graph.roundCount).isLessThanOrEqualTo(3);
    }

    @Test
    void readsOnePageOfAHubToDetachItsLeaf() {
        IntStream.range(0, 50_000).forEach(leaf -> graph.addEdge("leaf:" + leaf, "hub"));
        SplitSearch search = createSearch(List.of(new TextEdge("leaf:7", "hub")), List.of(), false);

        assertThat(requireNonNull(findPlan(search, LIMITS)).detachedParts()).hasSize(1);
        assertThat(graph.readCount).isEqualTo(3);
    }

    @Test
    void givesUpAtEachLimit() {
        IntStream.range(0, 500).forEach(leaf -> graph.addEdge("leaf:" + leaf, "hub"));
        addRandomComponent("first:", 500);
        addRandomComponent("second:", 500);
        graph.addEdge("first:0", "second:0");
        Supplier<SplitSearch> bridgeSearch =
                () -> createSearch(List.of(new TextEdge("first:0", "second:0")), List.of(), false);

        assertThat(findPlan(createSearch(List.of(), List.of("hub"), false), new SplitSearch.Limits(9999, 400)))
                .isNull();
        assertThat(findPlan(bridgeSearch.get(), new SplitSearch.Limits(9999, 400)))
                .isNull();
        assertThat(findPlan(bridgeSearch.get(), new SplitSearch.Limits(400, 9999)))
                .isNull();
        assertThat(findPlan(bridgeSearch.get(), new SplitSearch.Limits(1000, 1000)))
                .isNotNull();
    }

    /** The two rounds are a lookup and its summary, and the reads of edges run beside them. */
    @Test
    void repeatsUnchangedPlanInTwoRounds() {
        addRandomComponent("giant:", 2000);
        addRandomComponent("ring:", 50);
        IntStream.range(0, 500).forEach(index -> graph.addEdge("ring:7", "leaf:" + index));
        graph.addEdge("ring:0", "bridge");
        graph.addEdge("bridge", "giant:0");
        graph.bannedKeys.add("ring:3");
        SplitSearch search = createSearch(List.of(), List.of("bridge"), false);
        findPlan(search, LIMITS);
        findPlan(search, LIMITS);
        graph.addEdge("payer", "giant:5");

        checkPlan(requireNonNull(findPlan(search, LIMITS)), List.of(), List.of("bridge"), false);
        assertThat(graph.roundCount).isEqualTo(2);
    }

    /** A round takes 10 ns. Each chain needs about 100 rounds and 2,000 bytes. */
    @ParameterizedTest
    @CsvSource({
        "100000, 1000, 100000, false",
        "1000, 1000, 100000, true",
        "100000, 50, 100000, true",
        "100000, 1000, 500, true"
    })
    void endsReadsBeyondTheirLimits(long maxEdgeBytes, int maxRoundCount, long maxNanos, boolean isExceeded) {
        for (int index = 1; index < 100; index++) {
            graph.addEdge("left:" + index, "left:" + (index - 1));
            graph.addEdge("right:" + index, "right:" + (index - 1));
        }
        graph.addEdge("left:0", "right:0");
        graph.commitVersion();
        List<String> outcomes = new ArrayList<>();
        var reader = new BoundedReader(
                graph,
                new BoundedReader.Limits(maxEdgeBytes, maxRoundCount, maxNanos),
                () -> graph.roundCount * 10L,
                () -> outcomes.add("exceeded"));

        createSearch(List.of(new TextEdge("left:0", "right:0")), List.of(), false)
                .findPlan(reader, LIMITS, _ -> outcomes.add("planned"));
        graph.answerReads(random);

        assertThat(outcomes).containsExactly(isExceeded ? "exceeded" : "planned");
    }

    private void addRandomComponent(String prefix, int size) {
        for (int index = 1; index < size; index++) {
            graph.addEdge(prefix + index, prefix + random.nextInt(index));
            graph.addEdge(prefix + index, prefix + random.nextInt(index));
        }
    }

    private SplitSearch createSearch(List<TextEdge> edges, List<String> nodes, boolean removesIsolatedNodes) {
        matches = new MatchingEdges(
                MemoryGraph.PARTITIONER,
                List.of(
                        new RemovalRule.Edges(
                                edges.stream().map(TextEdge::encode).toList()),
                        new RemovalRule.Nodes(
                                nodes.stream().map(key -> key.getBytes(UTF_8)).toList())));
        return new SplitSearch(matches, removesIsolatedNodes);
    }

    private @Nullable SplitPlan findPlan(SplitSearch search, SplitSearch.Limits limits) {
        graph.commitVersion();
        List<@Nullable SplitPlan> results = new ArrayList<>();
        search.findPlan(graph, limits, results::add);
        graph.answerReads(random);
        assertThat(results.size()).isEqualTo(1);
        return results.getFirst();
    }

    private void checkPlan(SplitPlan plan, List<TextEdge> edges, List<String> nodes, boolean removesIsolatedNodes) {
        Predicate<TextEdge> isMatch =
                edge -> edges.contains(edge) || nodes.contains(edge.source()) || nodes.contains(edge.target());
        Predicate<String> isRemoved = key -> nodes.contains(key)
                || (removesIsolatedNodes
                        && !graph.bannedKeys.contains(key)
                        && !graph.addNode(key).isEmpty()
                        && graph.addNode(key).stream().allMatch(isMatch));
        List<Set<String>> expectedComponents = graph.findComponents(isMatch.negate());
        List<String> expectedRemovedKeys = expectedComponents.stream()
                .flatMap(Set::stream)
                .filter(isRemoved)
                .toList();
        expectedComponents.removeIf(component -> component.stream().anyMatch(isRemoved));

        assertThat(LongStream.of(matches.countByRule()).sum())
                .isEqualTo(graph.edges.stream().filter(isMatch).count());
        assertThat(decodeKeys(plan.removedKeys())).containsExactlyInAnyOrderElementsOf(expectedRemovedKeys);
        Set<String> leavingKeys = new HashSet<>(expectedRemovedKeys);
        List<Set<String>> components = new ArrayList<>();
        for (SplitPlan.DetachedPart part : plan.detachedParts()) {
            components.add(Set.copyOf(decodeKeys(part.keys())));
            leavingKeys.addAll(components.getLast());
            assertThat(part.bannedCount()).isEqualTo(graph.countBans(components.getLast()));
        }
        List<Set<String>> unchangedComponents = graph.findComponents(_ -> true);
        for (SplitPlan.Remainder remainder : plan.remainders()) {
            Set<String> oldMembers = graph.getMembers(remainder.label());
            Set<String> members = oldMembers.stream()
                    .filter(key -> !leavingKeys.contains(key))
                    .collect(Collectors.toSet());
            assertThat(List.of(remainder.size(), remainder.bannedCount()))
                    .isEqualTo(List.of((long) members.size(), graph.countBans(members)));
            assertThat(components).noneMatch(part -> oldMembers.containsAll(part) && part.size() > members.size());
            unchangedComponents.remove(oldMembers);
            components.add(members);
        }
        components.removeIf(Set::isEmpty);
        components.addAll(unchangedComponents);
        assertThat(Set.copyOf(components)).isEqualTo(Set.copyOf(expectedComponents));
    }

    private static List<String> decodeKeys(List<byte[]> keys) {
        return keys.stream().map(key -> new String(key, UTF_8)).toList();
    }
}
