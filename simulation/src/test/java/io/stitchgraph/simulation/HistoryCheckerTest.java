package io.stitchgraph.simulation;

import static io.stitchgraph.oracle.Outcome.UNACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.oracle.BanWrite;
import io.stitchgraph.oracle.BulkLoad;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.FeedEvent;
import io.stitchgraph.oracle.GraphTotals;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.simulation.History.AuditAnswer;
import io.stitchgraph.simulation.History.ConnectedAnswer;
import io.stitchgraph.simulation.History.EdgeWrite;
import io.stitchgraph.simulation.History.ExportAnswer;
import io.stitchgraph.simulation.History.ListingAnswer;
import io.stitchgraph.simulation.History.NodeAnswer;
import io.stitchgraph.simulation.History.StoredBan;
import io.stitchgraph.simulation.History.StoredEdge;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test adds one defect to a correct history, and expects the oracle to name it. */
class HistoryCheckerTest {
    private final History history = new History();
    private final List<StoredEdge> edges = new ArrayList<>();
    private final List<StoredBan> bans = new ArrayList<>();

    /** Version 1 has {a, b, c} and {x, y}, version 2 has a ban on x, and version 3 joins them. */
    @BeforeEach
    void createCorrectHistory() {
        addEdge("a", "b", 1);
        addEdge("b", "c", 1);
        addEdge("x", "y", 1);
        addBanWrite(true, 2, 2);
        bans.add(new StoredBan("x", true, 2));
        addEdge("y", "c", 3);
        addNodeAnswer(1, "a", "large", 3, 0);
        addNodeAnswer(2, "y", "small", 2, 1);
        checkHistory();
    }

    @Test
    void acceptsEitherOutcomeOfFailedWrite() {
        history.edgeWrites().add(new EdgeWrite(List.of(createEdge("p", "q")), createOutcome(4, UNACKNOWLEDGED)));
        checkHistory();
        edges.add(new StoredEdge(createEdge("p", "q"), 5));
        assertThatCode(this::checkHistory).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 4})
    void reportsWrongEventsOfFeedAlsoBeforeOldestVersion(long oldestVersion) {
        var ban = new FeedEvent.Ban(2, "x", true);
        var flag = new FeedEvent.Flagged(3, "large", 3, "large");
        List<FeedEvent> events = new ArrayList<>(List.of(ban, flag));
        addNodeAnswer(3, "a", "large", 5, 1);
        history.answers().add(new History.FeedAnswer("feed", 0, 3, oldestVersion, events));
        checkHistory();

        events.set(1, new FeedEvent.Flagged(3, "small", 3, "large"));
        assertViolation("repeated or unexpected event");
        events.set(1, new FeedEvent.Flagged(3, "large", 3, "small"));
        assertViolation("repeated or unexpected event");
        events.set(1, ban);
        assertViolation("repeated or unexpected event");
        events.removeLast();
        assertViolation("the feed lacks");
        events.addFirst(flag);
        assertViolation(" after ");
    }

    @Test
    void reportsLostEdge() {
        edges.removeLast();
        assertViolation("lost write");
    }

    @Test
    void reportsEdgeAboveAcknowledgedVersion() {
        edges.add(new StoredEdge(edges.removeLast().edge(), 4));
        assertViolation("lost write");
    }

    @Test
    void reportsEdgeInVersionThatPrecedesItsWrite() {
        edges.add(new StoredEdge(edges.removeLast().edge(), 2));
        assertViolation("was not sent");
    }

    @Test
    void reportsEdgeThatWasNeverSent() {
        edges.add(new StoredEdge(createEdge("p", "q"), 4));
        assertViolation("was not sent");
    }

    @Test
    void reportsPaymentWhoseEdgesDoNotAppearInOneVersion() {
        history.edgeWrites()
                .add(new EdgeWrite(
                        List.of(createEdge("p", "q"), createEdge("q", "r")), createOutcome(4, UNACKNOWLEDGED)));
        edges.add(new StoredEdge(createEdge("p", "q"), 5));
        assertViolation("only if that version has all of them");
        edges.add(new StoredEdge(createEdge("q", "r"), 6));
        assertViolation("only if that version has all of them");
        edges.add(new StoredEdge(edges.removeLast().edge(), 5));
        checkHistory();
    }

    @Test
    void reportsLoadWithMissingEdge() {
        addLoad(BulkLoad.State.DONE, 5);
        edges.add(new StoredEdge(createEdge("p", "q"), 5));
        assertViolation("lost edge of the load");
        edges.add(new StoredEdge(createEdge("q", "r"), 5));
        checkHistory();
    }

    @Test
    void reportsLoadWhoseEdgesAppearInTwoVersions() {
        addLoad(BulkLoad.State.DONE, 5);
        edges.addAll(List.of(new StoredEdge(createEdge("p", "q"), 4), new StoredEdge(createEdge("q", "r"), 5)));
        assertViolation("was not sent");
    }

    @Test
    void reportsEdgesOfFailedLoad() {
        addLoad(BulkLoad.State.FAILED, 0);
        checkHistory();
        edges.addAll(List.of(new StoredEdge(createEdge("p", "q"), 5), new StoredEdge(createEdge("q", "r"), 5)));
        assertViolation("was not sent");
    }

    @Test
    void acceptsAllOrNothingOfLoadWithUnknownOutcome() {
        addLoad(BulkLoad.State.UNKNOWN, 0);
        checkHistory();
        edges.add(new StoredEdge(createEdge("p", "q"), 5));
        assertViolation("was not sent");
        edges.add(new StoredEdge(createEdge("q", "r"), 5));
        checkHistory();
    }

    @Test
    void reportsAuditWithTotalsOfAnotherVersion() {
        history.answers().add(new AuditAnswer("audit", 2, new GraphTotals(3, 5, 2, 3)));
        history.answers().add(new AuditAnswer("audit", 3, new GraphTotals(4, 5, 1, 5)));
        checkHistory();
        history.answers().add(new AuditAnswer("audit", 2, new GraphTotals(4, 5, 1, 5)));
        assertViolation("expected totals");
    }

    @Test
    void reportsLostBan() {
        bans.clear();
        assertViolation("is not in effect");
    }

    @Test
    void reportsBanThatTakesEffectTwice() {
        addBanWrite(false, 4, 4);
        bans.addAll(List.of(new StoredBan("x", false, 4), new StoredBan("x", true, 5)));
        assertViolation("no request explains the ban change at version=5");
    }

    @Test
    void reportsTimedOutBanThatUndoesLaterUnban() {
        addBanWrite(true, 3, UNACKNOWLEDGED);
        addBanWrite(false, 4, 4);
        bans.addAll(List.of(new StoredBan("x", false, 4), new StoredBan("x", true, 5)));
        assertViolation("no request explains the ban change at version=5");
    }

    @Test
    void reportsSkipThatOnlyCopyOfEarlierRequestExplains() {
        for (long step : new long[] {4, 5}) {
            history.banWrites()
                    .add(new BanWrite(
                            List.of("x"),
                            true,
                            OptionalLong.of(3),
                            List.of(),
                            createOutcome(step, step),
                            "key",
                            false));
        }
        addUnbanBasedOn(4, List.of("x"), 6, 6);
        assertViolation("without a newer opposite request");
    }

    @Test
    void datesBanByItsAcknowledgementOnlyWithoutBlockedKeys() {
        addUnbanBasedOn(3, List.of("x"), 4, 6);
        history.banWrites()
                .add(new BanWrite(List.of("x"), true, OptionalLong.empty(), List.of(), createOutcome(4, 6), "", true));
        checkHistory();

        history.banWrites().removeLast();
        addBanWrite(true, 4, 6);
        assertViolation("without a newer opposite request");
    }

    @Test
    void reportsSkipOnlyWithoutNewerOppositeRequest() {
        addUnbanBasedOn(1, List.of("x"), 4, 4);
        checkHistory();
        addUnbanBasedOn(2, List.of("x"), 5, 5);
        assertViolation("without a newer opposite request");
    }

    @Test
    void reportsReplayThatUndoesRequestWithoutChange() {
        addBanWrite(true, 4, 4);
        addUnbanBasedOn(3, List.of(), 5, UNACKNOWLEDGED);
        bans.add(new StoredBan("x", false, 5));
        assertViolation("no request explains the ban change at version=5");
    }

    @Test
    void reportsMissingSkipOfRequestThatChangesNothing() {
        addBanWrite(false, 4, 4);
        bans.add(new StoredBan("x", false, 4));
        addUnbanBasedOn(1, List.of(), 5, 5);
        assertViolation("does not skip the node");
    }

    @Test
    void reportsConnectivityOfAnotherVersion() {
        history.answers().add(new ConnectedAnswer("call", 2, "a", "x", true));
        assertViolation("wrong connectivity");
    }

    @Test
    void reportsWrongSize() {
        addNodeAnswer(3, "a", "large", 3, 1);
        assertViolation("expected size=5");
    }

    @Test
    void reportsWrongBannedCount() {
        addNodeAnswer(3, "a", "large", 5, 0);
        assertViolation("expected bannedCount=1");
    }

    @Test
    void reportsSurvivorThatWasSmaller() {
        addNodeAnswer(3, "a", "small", 5, 1);
        assertViolation("expected componentId in [large]");
    }

    @Test
    void reportsIdThatChangesWithoutMerge() {
        addNodeAnswer(2, "b", "other", 3, 0);
        assertViolation("expected componentId in [large]");
    }

    @Test
    void reportsIdThatTwoComponentsShare() {
        addEdge("p", "q", 4);
        addNodeAnswer(4, "p", "large", 2, 0);
        assertViolation("expected componentId in [] or a new id");
    }

    @Test
    void reportsPartialListing() {
        addListing(List.of("a", "b"));
        assertViolation("omits items");
    }

    @Test
    void reportsRepeatedMember() {
        addListing(List.of("a", "b", "c", "a"));
        assertViolation("repeated item");
    }

    @Test
    void reportsExportThatOmitsBan() {
        history.answers().add(new ExportAnswer("call", 3, null, edges, List.of(), true));
        assertViolation("omits items");
    }

    @Test
    void reportsReadThatMissesAcknowledgedWrite() {
        long milli = 1_000_000;
        var versions = new VersionTracker();
        versions.recordWrite("write", 0, 10 * milli, 7);
        versions.recordRead("read", 9 * milli, 30 * milli, ReadMode.FRESH, new ReadStamp(6, 0));
        versions.recordRead("read", 29 * milli, 30 * milli, new ReadMode.Stale(50), new ReadStamp(6, 20));

        assertThatThrownBy(
                        () -> versions.recordRead("read", 11 * milli, 30 * milli, ReadMode.FRESH, new ReadStamp(6, 0)))
                .hasMessageContaining("below acknowledged version=7");
        assertThatThrownBy(() -> versions.recordRead(
                        "read", 29 * milli, 30 * milli, new ReadMode.Stale(50), new ReadStamp(6, 19)))
                .hasMessageContaining("below acknowledged version=7");
        assertThatThrownBy(() -> versions.recordRead(
                        "read", 29 * milli, 30 * milli, new ReadMode.Stale(10), new ReadStamp(6, 20)))
                .hasMessageContaining("exceeds its lag");
    }

    private void assertViolation(String expectedMessage) {
        assertThatThrownBy(this::checkHistory)
                .isInstanceOf(ViolationError.class)
                .hasMessageContaining(expectedMessage);
    }

    private void checkHistory() {
        HistoryChecker.checkHistory(history, new ExportAnswer("final", 10, null, edges, bans, true), key -> 0);
    }

    private static TextEdge createEdge(String source, String target) {
        return new TextEdge(source, target, "link");
    }

    /** Steps do not overlap in time, and each begins when the version is step - 1. */
    private static Outcome createOutcome(long step, long version) {
        return new Outcome(10 * step, 10 * step + 5, step - 1, step - 1, version);
    }

    private void addEdge(String source, String target, long version) {
        history.edgeWrites().add(new EdgeWrite(List.of(createEdge(source, target)), createOutcome(version, version)));
        edges.add(new StoredEdge(createEdge(source, target), version));
    }

    /** Adds a load of one stored edge and two new ones, whose upload ends at version 3. */
    private void addLoad(BulkLoad.State state, long version) {
        List<Edge> loadedEdges = Stream.of(createEdge("a", "b"), createEdge("p", "q"), createEdge("q", "r"))
                .map(HistoryChecker::convertEdge)
                .toList();
        history.loads().add(new BulkLoad(loadedEdges, state, 3, version));
    }

    private void addBanWrite(boolean banned, long step, long version) {
        history.banWrites()
                .add(new BanWrite(List.of("x"), banned, OptionalLong.empty(), List.of(), createOutcome(step, version)));
    }

    private void addUnbanBasedOn(long basedOnVersion, List<String> skippedKeys, long step, long version) {
        history.banWrites()
                .add(new BanWrite(
                        List.of("x"),
                        false,
                        OptionalLong.of(basedOnVersion),
                        skippedKeys,
                        createOutcome(step, version)));
    }

    private void addNodeAnswer(long version, String key, String componentId, long size, long bannedCount) {
        history.answers().add(new NodeAnswer("call", version, key, false, componentId, size, bannedCount));
    }

    private void addListing(List<String> members) {
        history.answers().add(new ListingAnswer("call", 1, "a", ListingKind.MEMBERS, "large", 3, members, true));
    }
}
