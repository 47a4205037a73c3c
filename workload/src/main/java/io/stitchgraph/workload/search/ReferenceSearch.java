package io.stitchgraph.workload.search;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.Page;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.workload.check.WrongAnswerException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Repeats a search as a plain breadth-first search over pinned listings of neighbors and pinned reads of bans. It shares
 * no code with the server's search.
 */
final class ReferenceSearch {
    private static final int PAGE_SIZE = 1000;
    private static final int MAX_PARALLEL_READS = 8;
    private static final int NOT_FOUND = -1;

    private final StitchgraphClient client;
    private final SearchLimits limits;
    private final SearchAnswer answer;
    private final long deadlineNanos;

    /** After deadlineNanos, verifyAnswer throws a CancellationException. An interrupt would not reach its parallel reads. */
    ReferenceSearch(StitchgraphClient client, SearchLimits limits, SearchAnswer answer, long deadlineNanos) {
        this.client = client;
        this.limits = limits;
        this.answer = answer;
        this.deadlineNanos = deadlineNanos;
    }

    /** Requires that the answer is consistent. */
    void verifyAnswer() throws WrongAnswerException {
        List<String> nodes = answer.nodes();
        for (int hop = 0; hop < answer.edges().size(); hop++) {
            if (!readTraversableEdges(nodes.get(hop)).contains(answer.edges().get(hop))) {
                throw new WrongAnswerException("the path %s has %s, which is absent at edgeVersion=%d or leaves a hub"
                        .formatted(nodes, answer.edges().get(hop), answer.edgeVersion()));
            }
        }
        if (answer.isFound() && !containsBan(List.of(nodes.getLast()))) {
            throw new WrongAnswerException(
                    "the path %s does not end at a ban of version=%d".formatted(nodes, answer.version()));
        }
        int expectedHops = computeDistance();
        if (expectedHops != nodes.size() - 1) {
            throw new WrongAnswerException("the search from %s at version=%d, edgeVersion=%d found %s, expected %s"
                    .formatted(
                            answer.startKey(),
                            answer.version(),
                            answer.edgeVersion(),
                            answer.isFound() ? nodes : "no ban",
                            expectedHops == NOT_FOUND ? "no ban" : expectedHops + " hops"));
        }
    }

    private int computeDistance() {
        Set<String> visited = new HashSet<>(Set.of(answer.startKey()));
        List<String> frontier = List.of(answer.startKey());
        for (int hops = 0; !frontier.isEmpty(); hops++) {
            if (containsBan(frontier)) {
                return hops;
            }
            frontier = frontier.stream()
                    .limit(hops < limits.maxHops() ? frontier.size() : 0)
                    .gather(Gatherers.mapConcurrent(MAX_PARALLEL_READS, this::readTraversableEdges))
                    .flatMap(Set::stream)
                    .flatMap(edge -> Stream.of(edge.source(), edge.target()))
                    .filter(visited::add)
                    .toList();
        }
        return NOT_FOUND;
    }

    /** Returns the node's stored edges and those of the write, or none if it is a hub other than the start. */
    private Set<Edge> readTraversableEdges(String node) {
        int maxDegree = node.equals(answer.startKey()) ? Integer.MAX_VALUE : limits.maxDegree();
        Set<Edge> edges = answer.ownEdges().stream()
                .filter(edge -> edge.source().equals(node) || edge.target().equals(node))
                .collect(Collectors.toCollection(HashSet::new));
        Page<VersionedEdge> page = client.readNeighborPage(
                node, Math.clamp(maxDegree + 1L, 1, PAGE_SIZE), ReadMode.pinned(answer.edgeVersion()));
        while (true) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new CancellationException();
            }
            page.items().forEach(edge -> edges.add(new Edge(edge.source(), edge.target(), edge.type())));
            if (edges.size() > maxDegree) {
                return Set.of();
            }
            if (page.nextCursor() == null) {
                return edges;
            }
            page = client.readNextNeighborPage(page.nextCursor(), PAGE_SIZE);
        }
    }

    private boolean containsBan(List<String> nodes) {
        for (int start = 0; start < nodes.size(); start += PAGE_SIZE) {
            List<String> batch = nodes.subList(start, Math.min(nodes.size(), start + PAGE_SIZE));
            if (client.readComponents(batch, ReadMode.pinned(answer.version())).components().stream()
                    .anyMatch(Component::banned)) {
                return true;
            }
        }
        return false;
    }
}
