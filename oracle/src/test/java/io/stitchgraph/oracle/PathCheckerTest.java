package io.stitchgraph.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Adds one defect at a time to correct answers. From start, the ban is 2 hops away through hub, and 3 around it. */
final class PathCheckerTest {
    private static final Edge OWN_EDGE = new Edge("start", "b", "link");

    private final List<String> violations = new ArrayList<>();
    private final PathChecker checker = createChecker();

    @Test
    void acceptsCorrectAnswers() {
        checker.checkPath(createSearch(3), 5, createPath("start", "hub", "banned"), "");
        checker.checkPath(createSearch(2), 5, createPath("start", "a", "b", "banned"), "");
        checker.checkPath(createSearch(2), 4, createPath(), "");
        checker.checkNearestBan(createSearch(2), List.of(OWN_EDGE), 1, 5, createPath(), "");
        checker.checkLimitExceeded(new Search(List.of("start"), null, 1, 3, List.of(), 2), 5, "");

        assertThat(violations).isEmpty();
    }

    @Test
    void reportsMissedLongerAndInventedPaths() {
        checker.checkPath(createSearch(2), 5, createPath(), "");
        checker.checkPath(createSearch(3), 5, createPath("start", "a", "b", "banned"), "");
        checker.checkPath(createSearch(3), 4, createPath("start", "hub", "banned"), "");
        checker.checkPath(createSearch(4), 5, createPath("start", "a", "banned"), "");

        assertThat(violations).hasSize(4).allMatch(violation -> violation.startsWith("wrong path"));
    }

    @Test
    void reportsPathThroughHub() {
        // The self loop raises the degree of hub, and the other own edge offers a path of the same length.
        var search = new Search(List.of("start"), null, 4, 3, List.of(), 100);
        List<Edge> ownEdges = List.of(OWN_EDGE, new Edge("hub", "hub", "link"));

        checker.checkNearestBan(search, ownEdges, 1, 5, createPath("start", "hub", "banned"), "");

        assertThat(violations).containsExactly("wrong path: hub exceeds maxDegree");
    }

    @Test
    void reportsVersionOfUnstoredEdge() {
        List<Edge> ownEdges = List.of(OWN_EDGE, new Edge("hub", "hub", "link"));

        checker.checkNearestBan(createSearch(3), ownEdges, 1, 5, createPath("start", "b", "banned"), "");

        assertThat(violations).singleElement().asString().contains("expected version=OptionalLong.empty");
    }

    @Test
    void reportsAnotherPathInRepeat() {
        var search = new Search(List.of("b", "hub"), null, 4, 3, List.of(), 100);

        checker.checkPath(search, 5, createPath("b", "banned"), "");
        checker.checkPath(search, 5, createPath("hub", "banned"), "");

        assertThat(violations).singleElement().asString().startsWith("the same search");
    }

    @Test
    void reportsAnotherChoiceAmongSameShortestPaths() {
        Search search = createSearch(3).withStartKey("fork");

        checker.checkNearestBan(search, List.of(), 1, 5, createPath("fork", "left", "other"), "");
        checker.checkPath(search, 6, createPath("fork", "left", "other"), "");
        assertThat(violations).isEmpty();
        checker.checkNearestBan(search, List.of(), 2, 7, createPath("fork", "right", "other"), "");

        assertThat(violations).singleElement().asString().startsWith("a search with the same shortest paths");
    }

    @Test
    void reportsEarlyLimitAndLaterEdgeVersion() {
        checker.checkLimitExceeded(new Search(List.of("hub"), "a", 1, 3, List.of(), 3), 5, "");
        checker.checkNearestBan(createSearch(3), List.of(), 5, 4, createPath(), "");

        assertThat(violations).hasSize(2);
    }

    private PathChecker createChecker() {
        Findings findings = (_, description, _) -> violations.add(description);
        var graph = new FinalGraph(findings);
        for (PathAnswer path : List.of(
                createPath("start", "hub", "banned"),
                createPath("hub", "leaf"),
                createPath("fork", "left", "other"),
                createPath("fork", "right", "other"),
                createPath("start", "a", "b", "banned"))) {
            path.hops().forEach(hop -> graph.addEdge(0, hop.edge(), 1));
        }
        graph.addBanChange(0, "banned", true, 5);
        graph.addBanChange(0, "other", true, 5);
        return new Oracle(new StoredHistory(graph), findings).getPathChecker();
    }

    private static Search createSearch(long maxDegree) {
        return new Search(List.of("start"), null, 4, maxDegree, List.of(), 100);
    }

    private static PathAnswer createPath(String... keys) {
        return new PathAnswer(
                List.of(keys),
                IntStream.range(1, keys.length)
                        .mapToObj(index ->
                                new PathAnswer.Hop(new Edge(keys[index - 1], keys[index], "link"), OptionalLong.of(1)))
                        .toList());
    }
}
