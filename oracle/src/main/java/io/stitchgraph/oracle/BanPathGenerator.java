package io.stitchgraph.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates requests that expose a search which prunes too much. Each scenario builds a path to a ban on keys of its own, so
 * one omitted node changes an answer. Its edges, its ban and the edges of its hub arrive in random order through writes,
 * loads and the searching write itself, and a search follows each of them. Thread-safe.
 */
public final class BanPathGenerator {
    public sealed interface Step {}

    /** search is null for a write without nearestBan. */
    public record WriteEdges(List<Edge> edges, @Nullable Search search) implements Step {}

    public record WriteBans(List<String> keys, boolean isBanned) implements Step {}

    private static final List<String> EDGE_TYPES = List.of("link", "paid_with");
    private static final List<Integer> PATH_LENGTHS = List.of(1, 2, 3, 3, 4, 4, 4, 4, 5, 6);
    private static final int MAX_DEGREE = 40;
    private static final List<Integer> EXCESS_COUNTS = List.of(0, 0, 1, 1, 2, MAX_DEGREE);
    private static final int MAX_VISITED = 10_000;
    private static final int ACTIVE_SCENARIO_COUNT = 6;
    private static final int RECENT_SCENARIO_COUNT = 12;
    private static final int MAX_WAVE_SIZE = 300;

    /** Most hubs precede their paths by this many scenarios, because a filter takes a recent hub for an ordinary node. */
    private static final int HUB_AGE = 40;

    /** Joins most scenarios into one component with a ban. No search of up to MAX_DEGREE passes it. */
    private static final String SHARED_HUB = "path:hub";

    private static final String SHARED_BAN = "path:ban";

    private final int commonDegree;
    private final String giantKey;
    private final List<Scenario> activeScenarios = new ArrayList<>();
    private final List<Scenario> finishedScenarios = new ArrayList<>();
    private final List<Scenario> loadedScenarios = new ArrayList<>();
    private final List<Scenario> reducedScenarios = new ArrayList<>();
    private final ArrayDeque<Scenario> delayedScenarios = new ArrayDeque<>();
    private int scenarioCount;
    private int keyCount;

    /** commonDegree is the maxDegree of most searches, and at least 2. Most scenarios join the component of giantKey, which should be heavy. */
    public BanPathGenerator(int commonDegree, String giantKey) {
        this.giantKey = giantKey;
        this.commonDegree = commonDegree;
    }

    /** Returns requests of which each should follow the response to the one before. */
    public synchronized List<Step> createSteps(RandomGenerator random) {
        if (keyCount == 0 || random.nextInt(200) == 0) { // A fault or a removal may have undone the last copy.
            List<Edge> edges = new ArrayList<>(createLeafEdges(random, SHARED_HUB, MAX_DEGREE));
            Stream.of(giantKey, SHARED_BAN).forEach(key -> edges.add(createEdge(random, SHARED_HUB, key, "link")));
            return List.of(new WriteEdges(edges, null), new WriteBans(List.of(SHARED_BAN), true));
        }
        List<Scenario> searched =
                chooseElement(random, List.of(finishedScenarios, finishedScenarios, loadedScenarios, reducedScenarios));
        if (!searched.isEmpty() && random.nextBoolean()) {
            int ageLimit = random.nextInt(8) == 0 ? searched.size() : Math.min(searched.size(), RECENT_SCENARIO_COUNT);
            return List.of(searched.reversed().get(random.nextInt(ageLimit)).createSearch(random));
        }
        if (activeScenarios.size() < ACTIVE_SCENARIO_COUNT) {
            Scenario delayed = delayedScenarios.peekFirst();
            if (delayed != null && scenarioCount - delayed.number > HUB_AGE) {
                activeScenarios.add(delayedScenarios.removeFirst());
            } else {
                var created = new Scenario(random);
                if (created.hubStep != null) {
                    delayedScenarios.addLast(created);
                    return List.of(created.hubStep);
                }
                activeScenarios.add(created);
            }
        }
        Scenario scenario = chooseElement(random, activeScenarios);
        Step step = scenario.pendingSteps.removeFirst();
        if (scenario.pendingSteps.isEmpty()) {
            activeScenarios.remove(scenario);
            finishedScenarios.add(scenario);
        }
        return List.of(step, scenario.createSearch(random));
    }

    /** Returns edges for a load, which complete the paths of some scenarios. */
    public synchronized List<Edge> takeLoadEdges() {
        return takeItems(scenario -> scenario.loadEdges, loadedScenarios);
    }

    /** Returns edges for a removal, which brings some hubs down to their limit and cuts some paths. */
    public synchronized List<Edge> takeRemovableEdges() {
        return takeItems(scenario -> scenario.removableEdges, reducedScenarios);
    }

    /** Returns nodes for a removal, which brings some hubs down to their limit. */
    public synchronized List<String> takeRemovableKeys() {
        return takeItems(scenario -> scenario.removableKeys, reducedScenarios);
    }

    private <T> List<T> takeItems(Function<Scenario, List<T>> getItems, List<Scenario> changedScenarios) {
        List<T> takenItems = new ArrayList<>();
        for (Scenario scenario : finishedScenarios) {
            List<T> items = getItems.apply(scenario);
            if (!items.isEmpty()) {
                takenItems.addAll(items);
                items.clear();
                changedScenarios.add(scenario);
            }
        }
        return takenItems;
    }

    private String createKey() {
        return "path:" + keyCount++;
    }

    private List<Edge> createLeafEdges(RandomGenerator random, String key, int count) {
        return Stream.generate(() -> createEdge(random, key, createKey(), chooseElement(random, EDGE_TYPES)))
                .limit(count)
                .toList();
    }

    private static Edge createEdge(RandomGenerator random, String first, String second, String type) {
        return random.nextBoolean() ? new Edge(first, second, type) : new Edge(second, first, type);
    }

    private static <T> T chooseElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private final class Scenario {
        final int number = scenarioCount++;
        final List<Step> pendingSteps = new ArrayList<>();
        final List<Edge> loadEdges = new ArrayList<>();
        final List<Edge> removableEdges = new ArrayList<>();
        final List<String> removableKeys = new ArrayList<>();
        /** The path, whose last node gets the ban. */
        private final List<String> nodes;

        private final int maxDegree;
        private final String edgeType;

        /** Precedes all other steps. */
        @Nullable
        Step hubStep;

        Scenario(RandomGenerator random) {
            // Higher degrees are rare, so that the limit of a server's filter is usually commonDegree.
            int degreeLimit = random.nextInt(40) == 0 ? MAX_DEGREE : commonDegree;
            maxDegree = random.nextInt(4) == 0 ? random.nextInt(2, degreeLimit + 1) : commonDegree;
            edgeType = chooseElement(random, EDGE_TYPES);
            int hopCount = chooseElement(random, PATH_LENGTHS);
            nodes = Stream.generate(BanPathGenerator.this::createKey)
                    .limit(hopCount + 1L)
                    .toList();
            List<Edge> edges = new ArrayList<>();
            IntStream.range(0, hopCount)
                    .forEach(hop -> edges.add(createHop(random, nodes.get(hop), nodes.get(hop + 1))));
            if (random.nextInt(10) == 0) {
                removableEdges.add(chooseElement(random, edges));
            }
            addAlternatives(random, edges);
            if (random.nextBoolean()) {
                addHub(random, edges);
            }
            if (random.nextInt(5) == 0) {
                // Searches from this start are large, which makes the servers prune.
                pendingSteps.add(new WriteEdges(createLeafEdges(random, nodes.getFirst(), MAX_DEGREE), null));
            }
            if (random.nextInt(5) == 0) {
                loadEdges.add(edges.remove(random.nextInt(hopCount)));
            }
            addEdgeSteps(random, edges);
            addBanSteps(random);
            if (random.nextInt(4) > 0) {
                pendingSteps.addFirst(
                        new WriteEdges(List.of(createEdge(random, nodes.getFirst(), SHARED_HUB, edgeType)), null));
            }
        }

        /** Returns a search whose write adds a new start node, or leaves the scenario as it is. */
        WriteEdges createSearch(RandomGenerator random) {
            String newKey = createKey();
            return random.nextInt(3) == 0
                    ? createSearch(random, List.of(createHop(random, newKey, nodes.getFirst())), newKey)
                    : createSearch(
                            random,
                            List.of(createHop(random, newKey, random.nextInt(4) == 0 ? newKey : SHARED_HUB)),
                            nodes.getFirst());
        }

        private WriteEdges createSearch(RandomGenerator random, List<Edge> edges, String firstKey) {
            List<String> startKeys = Stream.concat(
                            Stream.of(firstKey), nodes.stream().filter(_ -> random.nextInt(3) == 0))
                    .distinct()
                    .toList();
            return new WriteEdges(
                    edges,
                    new Search(
                            startKeys,
                            null,
                            random.nextInt(4) == 0 ? random.nextInt(1, 7) : 4,
                            random.nextInt(6) == 0 ? maxDegree - 1 : maxDegree,
                            random.nextInt(6) == 0 ? List.of(edgeType) : List.of(),
                            MAX_VISITED));
        }

        private Edge createHop(RandomGenerator random, String first, String second) {
            return createEdge(
                    random, first, second, random.nextInt(8) == 0 ? chooseElement(random, EDGE_TYPES) : edgeType);
        }

        /** Adds a second route around a node, or a second ban. Each may tie with the path. */
        private void addAlternatives(RandomGenerator random, List<Edge> edges) {
            while (nodes.size() > 2 && random.nextInt(3) == 0) {
                int index = random.nextInt(nodes.size() - 1);
                String key = createKey();
                edges.add(createHop(random, nodes.get(index), key));
                if (index + 2 < nodes.size()) {
                    edges.add(createHop(random, key, nodes.get(index + 2)));
                } else {
                    pendingSteps.add(new WriteBans(List.of(key), true));
                }
            }
        }

        /** Gives a node, which may be the ban, maxDegree edges, or more until a removal. */
        private void addHub(RandomGenerator random, List<Edge> edges) {
            String hub = nodes.get(random.nextInt(1, nodes.size()));
            int degree = (int) edges.stream()
                    .filter(edge -> edge.source().equals(hub) || edge.target().equals(hub))
                    .count();
            int excessCount = chooseElement(random, EXCESS_COUNTS);
            List<Edge> leafEdges = createLeafEdges(random, hub, Math.max(1, maxDegree + excessCount - degree));
            if (excessCount > 0 && random.nextInt(4) > 0) {
                hubStep = new WriteEdges(leafEdges, null);
            } else {
                pendingSteps.add(new WriteEdges(leafEdges, null));
            }
            List<Edge> excessEdges = leafEdges.subList(0, Math.min(excessCount, leafEdges.size()));
            if (random.nextBoolean()) {
                removableEdges.addAll(excessEdges);
            } else {
                excessEdges.forEach(
                        edge -> removableKeys.add(edge.source().equals(hub) ? edge.target() : edge.source()));
            }
        }

        private void addEdgeSteps(RandomGenerator random, List<Edge> edges) {
            Collections.shuffle(edges, random);
            for (int start = 0, end; start < edges.size(); start = end) {
                end = Math.min(edges.size(), start + random.nextInt(1, 4));
                List<Edge> batch = List.copyOf(edges.subList(start, end));
                pendingSteps.add(
                        random.nextBoolean()
                                ? createSearch(random, batch, nodes.getFirst())
                                : new WriteEdges(batch, null));
            }
            Collections.shuffle(pendingSteps, random);
        }

        /** The ban may be part of a wave, and may be revoked and repeated. */
        private void addBanSteps(RandomGenerator random) {
            List<String> banKeys = List.of(nodes.getLast());
            List<String> waveKeys = Stream.concat(
                            Stream.generate(BanPathGenerator.this::createKey)
                                    .limit(random.nextInt(30) == 0 ? random.nextInt(MAX_WAVE_SIZE) : 0),
                            banKeys.stream())
                    .toList();
            int index = random.nextInt(3) == 0 ? pendingSteps.size() : random.nextInt(pendingSteps.size() + 1);
            pendingSteps.add(index, new WriteBans(waveKeys, true));
            for (boolean isBanned = false; random.nextInt(isBanned ? 2 : 4) == 0; isBanned = !isBanned) {
                index = random.nextInt(index + 1, pendingSteps.size() + 1);
                pendingSteps.add(index, new WriteBans(banKeys, isBanned));
            }
        }
    }
}
