package io.stitchgraph.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the answers of searches, in any order, with a plain breadth-first search of the exported edges. */
public final class PathChecker {
    private record VersionedSearch(Search search, long version) {}

    /** The edges of all shortest paths from startKey to a ban. The server's choice among them depends on nothing else. */
    private record ShortestPaths(String startKey, Set<Edge> edges) {}

    private final StoredHistory history;
    private final ReferenceGraph referenceGraph;
    private final Findings findings;
    private final Map<VersionedSearch, PathAnswer> firstAnswers = new HashMap<>();
    private final Map<ShortestPaths, List<Edge>> firstChoices = new HashMap<>();

    PathChecker(StoredHistory history, ReferenceGraph referenceGraph, Findings findings) {
        this.history = history;
        this.referenceGraph = referenceGraph;
        this.findings = findings;
    }

    public void checkPath(Search search, long version, PathAnswer answer, Object evidence) {
        new SearchedGraph(search, version, List.of(), version).checkAnswer("paths", answer, evidence);
        PathAnswer firstAnswer = firstAnswers.putIfAbsent(new VersionedSearch(search, version), answer);
        findings.addCount("repeated searches", firstAnswer == null ? 0 : 1);
        if (firstAnswer != null && !firstAnswer.equals(answer)) {
            findings.addViolation(
                    Rule.EXACTNESS, "the same search at the same version has found " + firstAnswer, evidence);
        }
    }

    /** ownEdges are those that the write at version has stored. */
    public void checkNearestBan(
            Search search, List<Edge> ownEdges, long edgeVersion, long version, PathAnswer answer, Object evidence) {
        if (edgeVersion > version || !history.getExport(edgeVersion).equals(history.getExport(version))) {
            findings.addViolation(
                    Rule.EXACTNESS,
                    "edgeVersion=%d is above version=%d, or a removal lies between them"
                            .formatted(edgeVersion, version),
                    evidence);
        } else {
            findings.addCount("nearest bans at an older version", edgeVersion < version ? 1 : 0);
            new SearchedGraph(search, edgeVersion, ownEdges, version).checkAnswer("nearest bans", answer, evidence);
        }
    }

    /** Checks that a search of version was allowed to give up. */
    public void checkLimitExceeded(Search search, long version, Object evidence) {
        findings.addCount("searches over their limit", 1);
        var graph = new SearchedGraph(search, version, List.of(), version);
        int reachedCount = graph.computeDistances(search.startKeys()).size();
        if (search.target() != null) {
            reachedCount = Math.min(
                    reachedCount,
                    graph.computeDistances(List.of(search.target())).size());
        }
        if (reachedCount <= search.maxVisited()) {
            findings.addViolation(
                    Rule.ERRORS, "a search gave up, although it reaches only " + reachedCount + " nodes", evidence);
        }
    }

    /** Like the other overload, for the check of a write at version. One that has skipped edges may have met an earlier block. */
    public void checkBlockedStart(Search search, boolean hasSkippedEdges, long version, Object evidence) {
        checkBlockedStart(search, hasSkippedEdges ? 0 : version, version, evidence);
    }

    /** Checks that a search for a ban, which has read a version from minVersion to maxVersion, was allowed to fail for a blocked start key. */
    public void checkBlockedStart(Search search, long minVersion, long maxVersion, Object evidence) {
        findings.addCount("searches from a blocked key", 1);
        if (search.target() != null
                || search.startKeys().stream().noneMatch(key -> history.isBlocked(key, minVersion, maxVersion))) {
            findings.addViolation(Rule.ERRORS, "a search has failed for a block that none of its keys has", evidence);
        }
    }

    /** The edges of edgeVersion and some own edges, with the nodes and the bans of version. */
    private final class SearchedGraph {
        private final Search search;
        private final FinalGraph export;
        private final long edgeVersion;
        private final long version;
        private final Map<String, List<Edge>> addedEdgesByKey;

        SearchedGraph(Search search, long edgeVersion, List<Edge> ownEdges, long version) {
            this.search = search;
            this.edgeVersion = edgeVersion;
            this.version = version;
            export = history.getExport(edgeVersion);
            addedEdgesByKey = FinalGraph.groupByKey(ownEdges.stream()
                    .filter(edge -> !export.containsEdge(edge, edgeVersion))
                    .collect(Collectors.toSet()));
        }

        void checkAnswer(String name, PathAnswer answer, Object evidence) {
            Map<String, Integer> distances = computeDistances(search.startKeys());
            int expectedHops = distances.entrySet().stream()
                    .filter(entry -> isGoal(entry.getKey()))
                    .mapToInt(Map.Entry::getValue)
                    .min()
                    .orElse(-1);
            findings.addCount(name + " with found=" + (expectedHops >= 0), 1);
            String defect =
                    answer.nodes().size() != expectedHops + 1 || answer.hops().size() != Math.max(0, expectedHops)
                            ? "expected " + (expectedHops < 0 ? "no path" : "hops=" + expectedHops)
                            : findDefect(answer);
            if (defect != null) {
                findings.addViolation(Rule.EXACTNESS, "wrong path: " + defect, evidence);
            } else if (expectedHops > 0
                    && search.target() == null
                    && search.startKeys().size() == 1) {
                checkChoice(collectShortestPathEdges(distances, expectedHops), answer, evidence);
            }
        }

        /**
         * Writes hardly ever repeat a search at one version, so this compares all searches that have the same shortest paths.
         * The order of a write's own edges depends on its request.
         */
        private void checkChoice(Set<Edge> candidates, PathAnswer answer, Object evidence) {
            if (candidates.size() == answer.hops().size()
                    || !candidates.stream().allMatch(edge -> export.containsEdge(edge, edgeVersion))) {
                return;
            }
            List<Edge> choice = answer.hops().stream().map(PathAnswer.Hop::edge).toList();
            List<Edge> firstChoice = firstChoices.putIfAbsent(
                    new ShortestPaths(search.startKeys().getFirst(), candidates), choice);
            findings.addCount("repeated choices among shortest paths", firstChoice == null ? 0 : 1);
            if (firstChoice != null && !firstChoice.equals(choice)) {
                findings.addViolation(
                        Rule.EXACTNESS, "a search with the same shortest paths has found " + firstChoice, evidence);
            }
        }

        private Set<Edge> collectShortestPathEdges(Map<String, Integer> distances, int hopCount) {
            Set<Edge> edges = new HashSet<>();
            Set<String> level = distances.entrySet().stream()
                    .filter(entry -> entry.getValue() == hopCount && isGoal(entry.getKey()))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            for (int distance = hopCount - 1; distance >= 0; distance--) {
                Set<String> previousLevel = new HashSet<>();
                for (String key : level) {
                    for (Edge edge :
                            streamEdges(key).filter(this::hasAllowedType).toList()) {
                        String neighbor = getNeighbor(edge, key);
                        if (distances.getOrDefault(neighbor, -1) == distance && (distance == 0 || !isHub(neighbor))) {
                            edges.add(edge);
                            previousLevel.add(neighbor);
                        }
                    }
                }
                level = previousLevel;
            }
            return edges;
        }

        private static String getNeighbor(Edge edge, String key) {
            return edge.source().equals(key) ? edge.target() : edge.source();
        }

        /** Returns the hops to each node that a valid path from roots reaches. */
        Map<String, Integer> computeDistances(List<String> roots) {
            Map<String, Integer> distances = new HashMap<>();
            roots.stream()
                    .filter(key -> referenceGraph.findComponent(key, version) != null)
                    .forEach(key -> distances.put(key, 0));
            Deque<String> queue = new ArrayDeque<>(distances.keySet());
            while (!queue.isEmpty()) {
                String key = queue.removeFirst();
                int distance = requireNonNull(distances.get(key));
                if (distance < search.maxHops() && (distance == 0 || !isHub(key))) {
                    streamEdges(key).filter(this::hasAllowedType).forEach(edge -> {
                        String neighbor = getNeighbor(edge, key);
                        if (distances.putIfAbsent(neighbor, distance + 1) == null) {
                            queue.addLast(neighbor);
                        }
                    });
                }
            }
            return distances;
        }

        private @Nullable String findDefect(PathAnswer answer) {
            List<String> nodes = answer.nodes();
            if (!nodes.isEmpty() && !(search.startKeys().contains(nodes.getFirst()) && isGoal(nodes.getLast()))) {
                return "its first node is no start, or its last is no goal";
            }
            for (int index = 0; index < answer.hops().size(); index++) {
                Edge edge = answer.hops().get(index).edge();
                List<String> ends = nodes.subList(index, index + 2);
                List<String> edgeEnds = List.of(edge.source(), edge.target());
                OptionalLong expectedVersion = export.containsEdge(edge, edgeVersion)
                        ? OptionalLong.of(requireNonNull(export.edgeVersions.get(edge)))
                        : OptionalLong.empty();
                if (!(edgeEnds.equals(ends) || edgeEnds.equals(ends.reversed()))
                        || !hasAllowedType(edge)
                        || streamEdges(ends.getFirst()).noneMatch(edge::equals)) {
                    return edge + " is no allowed edge between " + ends;
                } else if (!expectedVersion.equals(answer.hops().get(index).version())) {
                    return "expected version=" + expectedVersion + " for " + edge;
                } else if (index > 0 && isHub(ends.getFirst())) {
                    return ends.getFirst() + " exceeds maxDegree";
                }
            }
            return null;
        }

        private Stream<Edge> streamEdges(String key) {
            return Stream.concat(
                    export.streamEdges(key, edgeVersion), addedEdgesByKey.getOrDefault(key, List.of()).stream());
        }

        private boolean isHub(String key) {
            return search.maxDegree() != Long.MAX_VALUE
                    && streamEdges(key).skip(search.maxDegree()).findAny().isPresent();
        }

        private boolean hasAllowedType(Edge edge) {
            return search.edgeTypes().isEmpty() || search.edgeTypes().contains(edge.type());
        }

        private boolean isGoal(String key) {
            return search.target() == null ? history.isBanned(key, version) : key.equals(search.target());
        }
    }
}
