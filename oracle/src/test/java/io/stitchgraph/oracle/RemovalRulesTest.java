package io.stitchgraph.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.oracle.ModelStore.Defect;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalRulesTest {
    private static final Edge EDGE = new Edge("a", "b", "link");

    private final List<String> violations = new ArrayList<>();
    private final Findings findings = (_, description, _) -> violations.add(description);

    @Test
    void acceptsHistoriesOfCorrectStore() {
        for (long seed = 1; seed <= 300; seed++) {
            assertThat(new ModelStore(seed, Defect.NONE).checkRandomHistory())
                    .as("seed=%d", seed)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "MISSED_SPLIT, expected size=",
        "MISSED_EDGE, must remove this edge",
        "REMOVED_OTHER_EDGE, must keep this edge",
        "RESURRECTED_EDGE, was not sent in a valid request",
        "OLD_FIRST_VERSION, REMOVALS: this edge appears",
        "UNDO_TAKES_SHARED_EDGE, must keep this edge",
        "BAN_SURVIVES_REMOVAL, expected the ban changes",
        "ISOLATED_NODE_STAYS, expected exists=false",
        "WRONG_COUNT, expected removedEdgeCount",
        "IGNORED_BLOCK, names a node that is blocked",
        "BLOCK_OUTLIVES_UNBLOCK, names no blocked node",
        "ALL_PARTS_KEEP_ID, which no other component has taken",
        "WHOLE_COMPONENT_LOSES_ID, as in another answer"
    })
    void reportsDefect(Defect defect, String expectedText) {
        assertThat(LongStream.rangeClosed(1, 30)
                        .mapToObj(seed -> new ModelStore(seed, defect).checkRandomHistory())
                        .flatMap(List::stream))
                .anyMatch(violation -> violation.contains(expectedText));
    }

    /** The write has version 1, the removal version 2, and a copy of the write stores the edge again at version 3. */
    @ParameterizedTest
    @CsvSource({"9, 1", "11, 0"})
    void permitsLateCopyOnlyOfWriteThatOverlapsRemoval(long writeEndTime, int expectedViolationCount) {
        var history = new StoredHistory(createExport(1));
        history.addRemovals(List.of(createRemoval(new Removal.Edges(Set.of(EDGE)), 2, 1)), createExport(3));
        var oracle = new Oracle(history, findings);

        oracle.checkEdgeWrite(List.of(EDGE), new Outcome(0, writeEndTime, 0, 0, 1), "write");
        oracle.finishWriteChecks();

        assertThat(violations).hasSize(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void permitsEitherOutcomeOfUndoBesideUnacknowledgedWrite(boolean isKept, int removedEdgeCount) {
        var history = new StoredHistory(createExport(1));
        history.addRemovals(
                List.of(createRemoval(new Removal.Load(Set.of(EDGE), 1), 5, removedEdgeCount)),
                isKept ? createExport(1) : new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkBulkLoad(new BulkLoad(List.of(EDGE), BulkLoad.State.DONE, 0, 1), "load");
        oracle.checkEdgeWrite(List.of(EDGE), new Outcome(5, 6, 1, 1, Outcome.UNACKNOWLEDGED), "write");
        oracle.finishWriteChecks();

        assertThat(violations).isEmpty();
    }

    /** The removal's request was answered at time 12. */
    @ParameterizedTest
    @CsvSource({"11, 0", "13, 1"})
    void reportsRemovalOfNodeThatWasBannedAfterRequest(long banStartTime, int expectedViolationCount) {
        var before = new FinalGraph(findings);
        before.addBanChange(0, "a", true, 1);
        var history = new StoredHistory(before);
        history.addRemovals(
                List.of(createRemoval(new Removal.Nodes(Set.of("a"), false), 2, 0)), new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkBanWrite(
                new BanWrite(
                        List.of("a"), true, OptionalLong.empty(), List.of(), new Outcome(banStartTime, 14, 0, 0, 1)),
                "ban");
        oracle.finishWriteChecks();

        assertThat(violations).hasSize(expectedViolationCount);
    }

    @Test
    void countsEdgeThatTwoRemovalsOfOneVersionMatchForEither() {
        var history = new StoredHistory(createExport(1));
        history.addRemovals(
                List.of(
                        createRemoval(new Removal.Edges(Set.of(EDGE)), 2, 0),
                        createRemoval(new Removal.VersionRange(1, 1), 2, 1)),
                new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkEdgeWrite(List.of(EDGE), new Outcome(0, 1, 0, 0, 1), "write");
        oracle.finishWriteChecks();

        assertThat(violations).isEmpty();
    }

    /** The edge is written at version 1, another removal has version 2, a period starts at 4, and the expiry has version 9. */
    @ParameterizedTest
    @CsvSource({
        "1, 100, false, 0",
        "1, 100, true, 1",
        "5, 100, true, 0",
        "5, 100, false, 1",
        "3, 25, false, 1",
    })
    void expiresExactlyTheEdgesWithoutLaterWrite(
            long lastWriteVersion, long lastSeenTime, boolean isKept, int expectedViolationCount) {
        var history = new StoredHistory(createExport(1));
        history.addRemovals(List.of(createRemoval(new Removal.Edges(Set.of()), 2, 0)), createExport(1));
        history.addRemovals(
                List.of(createRemoval(new Removal.Expiry(4, lastSeenTime), 9, isKept ? 0 : 1)),
                isKept ? createExport(1) : new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkEdgeWrite(List.of(EDGE), new Outcome(0, 1, 0, 0, 1), "write");
        if (lastWriteVersion > 1) {
            oracle.checkEdgeWrite(List.of(EDGE), new Outcome(30, 31, 2, 2, lastWriteVersion), "repeat");
        }
        oracle.finishWriteChecks();

        assertThat(violations)
                .filteredOn(violation -> violation.contains("this edge"))
                .hasSize(expectedViolationCount);
    }

    /** Node a is blocked at versions 2 and 3. The edge is loaded at 4 and at 7, and a period starts at 5. */
    @ParameterizedTest
    @CsvSource({"true, 3, 0", "true, 4, 1", "false, 3, 0", "false, 4, 1"})
    void requiresLoadToKeepEdgeUnlessBlockOverlapsItsUpload(
            boolean isExpiry, long loadStartVersion, int expectedViolationCount) {
        var history = new StoredHistory(new FinalGraph(findings));
        history.addRemovals(List.of(createRemoval(new Removal.Nodes(Set.of("a"), true), 2, 0)), createExport(4));
        history.addUnblock(List.of("a"), 3);
        Removal.Selector selector = isExpiry ? new Removal.Expiry(5, 100) : new Removal.Load(Set.of(EDGE), 4);
        history.addRemovals(List.of(createRemoval(selector, 9, 1)), new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkBulkLoad(new BulkLoad(List.of(EDGE), BulkLoad.State.DONE, 3, 4), "first load");
        oracle.checkBulkLoad(new BulkLoad(List.of(EDGE), BulkLoad.State.DONE, 6, 7, loadStartVersion), "second load");
        oracle.finishWriteChecks();

        assertThat(violations)
                .filteredOn(violation -> violation.contains("must keep this edge"))
                .hasSize(expectedViolationCount);
    }

    @Test
    void requiresLoadThatAddedEdgeToKeepItAlthoughBlockOverlapsItsUpload() {
        var history = new StoredHistory(new FinalGraph(findings));
        history.addRemovals(List.of(createRemoval(new Removal.Nodes(Set.of("a"), true), 2, 0)), createExport(4));
        history.addUnblock(List.of("a"), 3);
        history.addRemovals(List.of(createRemoval(new Removal.Load(Set.of(EDGE), 7), 9, 1)), new FinalGraph(findings));
        var oracle = new Oracle(history, findings);

        oracle.checkBulkLoad(new BulkLoad(List.of(EDGE), BulkLoad.State.DONE, 3, 4, 2), "first load");
        oracle.checkBulkLoad(new BulkLoad(List.of(EDGE), BulkLoad.State.DONE, 6, 7), "undone load");
        oracle.finishWriteChecks();

        assertThat(violations).anyMatch(violation -> violation.contains("must keep this edge"));
    }

    @ParameterizedTest
    @CsvSource({"1, false, 1", "2, false, 0", "5, false, 1", "5, true, 0"})
    void reportsSearchThatFailsForBlockOutsideItsVersions(
            long version, boolean hasSkippedEdges, int expectedViolationCount) {
        var history = new StoredHistory(new FinalGraph(findings));
        history.addRemovals(
                List.of(createRemoval(new Removal.Nodes(Set.of("a"), true), 2, 0)), new FinalGraph(findings));
        history.addUnblock(List.of("a"), 3);

        new Oracle(history, findings)
                .getPathChecker()
                .checkBlockedStart(new Search(List.of("a"), null, 4, 30, List.of(), 100), hasSkippedEdges, version, "");

        assertThat(violations).hasSize(expectedViolationCount);
    }

    private static Removal createRemoval(Removal.Selector selector, long version, long removedEdgeCount) {
        return new Removal(selector, false, new Outcome(10, 20, 0, 0, version), 12, removedEdgeCount);
    }

    private FinalGraph createExport(long edgeVersion) {
        var export = new FinalGraph(findings);
        export.addEdge(0, EDGE, edgeVersion);
        return export;
    }
}
