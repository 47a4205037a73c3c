package io.stitchgraph.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.workload.check.Oracle.Bound;
import io.stitchgraph.workload.check.WriteLedger.Claim;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.PlantedComponent;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.graph.TrafficProfile;
import io.stitchgraph.workload.verify.ReferenceGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OracleTest {
    private final ReferenceGraph reference = new ReferenceGraph();
    private final Random random = new Random(7);

    @ParameterizedTest
    @EnumSource
    void equalsABruteForceUnionFindWhenNoWriteIsInFlight(TrafficProfile profile) {
        SyntheticGraph graph = new SyntheticGraph(profile.createParameters(11, "test"), Slice.WHOLE);
        WriteLedger ledger = new WriteLedger(graph, 0);
        Oracle oracle = new Oracle(graph, ledger, 0, 0);
        while (ledger.getSentPosition() < 100_000) {
            Claim claim = ledger.claimPayments(1 + random.nextInt(20), Long.MAX_VALUE);
            applyPayments(graph, claim.start(), claim.end());
            ledger.acknowledgeClaim(claim);
            Snapshot snapshot = ledger.takeSnapshot(Claim.EMPTY);
            Node node = drawNode(graph, ledger, random.nextBoolean() ? 10 : Integer.MAX_VALUE);
            Bound lower = oracle.getLowerBound(node, snapshot);
            if (lower.size() > 0 || node.index() > 0) {
                assertThat(oracle.getUpperBound(node, oracle.getSentWrites())).isEqualTo(lower);
            }
            assertMatchesReference(graph.getKeyCodec(), node, lower);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "MOSTLY_MERGES", "HUGE_MERGE"})
    void boundsTheGraphWhenWritesAreReordered(TrafficProfile profile) {
        SyntheticGraph graph = new SyntheticGraph(profile.createParameters(12, "test"), Slice.WHOLE);
        WriteLedger ledger = new WriteLedger(graph, 0);
        Oracle oracle = new Oracle(graph, ledger, 0, 0);
        List<Claim> inFlight = new ArrayList<>();
        int exactCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            while (inFlight.size() < 200) {
                inFlight.add(ledger.claimPayments(1, Long.MAX_VALUE));
            }
            Claim claim = inFlight.remove(random.nextInt(inFlight.size()));
            Snapshot snapshot = ledger.takeSnapshot(claim);
            Payment payment = graph.getPayment(claim.start());
            applyEdges(graph, payment);
            for (Node node : List.of(payment.edges().getLast().target(), drawNode(graph, ledger, 400))) {
                Bound lower = oracle.getLowerBound(node, snapshot);
                Bound upper = oracle.getUpperBound(node, oracle.getSentWrites());
                long index = reference.addNode(graph.getKeyCodec().formatKey(node));
                assertThat(reference.getSize(index)).isBetween(lower.size(), Math.max(1, upper.size()));
                assertThat(reference.getBannedCount(index)).isBetween(lower.bannedCount(), upper.bannedCount());
                if (!node.component().isGiant() && payment.bans().isEmpty() && !isGrowing(graph, node, inFlight)) {
                    assertThat(lower).isEqualTo(upper);
                    exactCount++;
                }
            }
            applyBans(graph, payment);
            ledger.acknowledgeClaim(claim);
        }
        assertThat(exactCount).isPositive();
    }

    @Test
    void requiresAWriteThatWasAcknowledgedWhileAnEarlierOneIsPending() {
        SyntheticGraph graph = new SyntheticGraph(TrafficProfile.NEW_NODES.createParameters(1, "test"), Slice.WHOLE);
        WriteLedger ledger = new WriteLedger(graph, 0);
        Oracle oracle = new Oracle(graph, ledger, 0, 0);
        ledger.claimPayments(1, Long.MAX_VALUE);
        Claim second = ledger.claimPayments(1, Long.MAX_VALUE);
        Snapshot before = ledger.takeSnapshot(Claim.EMPTY);
        ledger.acknowledgeClaim(second);
        Node node = graph.getGrowth(1).getLastNode();
        assertThat(ledger.getWatermark()).isZero();
        assertThat(oracle.getLowerBound(node, before).size()).isZero();
        assertThat(oracle.getLowerBound(node, ledger.takeSnapshot(Claim.EMPTY)).size())
                .isEqualTo(graph.getGrowth(1).stepCount() + 1);
    }

    @Test
    void countsOtherSlicesAndTheBridge() {
        long position = 120_000;
        SyntheticGraph graph = null;
        for (int sliceIndex = 0; sliceIndex < 3; sliceIndex++) {
            graph = new SyntheticGraph(
                    TrafficProfile.HUGE_MERGE.createParameters(13, "test"), new Slice(sliceIndex, 3));
            applyPayments(graph, 0, position);
        }
        KeyCodec codec = graph.getKeyCodec();
        WriteLedger ledger = new WriteLedger(graph, position);
        Oracle oracle = new Oracle(graph, ledger, position, position);
        Node node = graph.getGiant(1).getNode(100);
        assertMatchesReference(codec, node, oracle.getLowerBound(node, ledger.takeSnapshot(Claim.EMPTY)));
        reference.addEdge(
                codec.formatKey(graph.getGiant(0).getNode(0)),
                codec.formatKey(graph.getGiant(1).getNode(0)));
        ledger.acknowledgeBridge();
        assertMatchesReference(codec, node, oracle.getLowerBound(node, ledger.takeSnapshot(Claim.EMPTY)));
        assertMatchesReference(codec, node, oracle.getUpperBound(node, oracle.getSentWrites()));
    }

    @Test
    void connectsTheSecondHalfOfARingToItsBansWithTheLastStep() {
        SyntheticGraph graph =
                new SyntheticGraph(TrafficProfile.MOSTLY_MERGES.createParameters(1, "test"), Slice.WHOLE);
        WriteLedger ledger = new WriteLedger(graph, 0);
        Oracle oracle = new Oracle(graph, ledger, 0, 0);
        int closedRingCount = 0;
        while (ledger.getSentPosition() < 60_000) {
            Claim claim = ledger.claimPayments(1, Long.MAX_VALUE);
            SyntheticGraph.Growth growth = graph.getGrowth(claim.startMerge());
            PlantedComponent ring = growth.component();
            if (claim.endMerge() > claim.startMerge()
                    && ring.kind() == PlantedComponent.Kind.RING
                    && growth.firstStep() + growth.stepCount() == ring.stepCount()) {
                Node node = ring.getNode(ring.splitIndex());
                assertThat(reference.getBannedCount(
                                reference.addNode(graph.getKeyCodec().formatKey(node))))
                        .isZero();
                assertThat(oracle.getUpperBound(node, oracle.getSentWrites()).bannedCount())
                        .isPositive();
                closedRingCount++;
            }
            applyPayments(graph, claim.start(), claim.end());
            ledger.acknowledgeClaim(claim);
        }
        assertThat(closedRingCount).isGreaterThan(20);
    }

    @Test
    void acceptsAListingWhoseComponentIsJoinedWhileItIsChecked() throws WrongAnswerException {
        SyntheticGraph graph = new SyntheticGraph(TrafficProfile.DEFAULT.createParameters(1, "test"), Slice.WHOLE);
        WriteLedger ledger = new WriteLedger(graph, 0);
        Oracle oracle = new Oracle(graph, ledger, 0, 0);
        Node node;
        do {
            ledger.acknowledgeClaim(ledger.claimPayments(1, Long.MAX_VALUE));
            node = graph.getGrowth(ledger.getSentMergeCount()).getLastNode();
        } while (node.index() != node.component().splitIndex()
                || oracle.getUpperBound(node, oracle.getSentWrites()).size() == 0);
        long size = oracle.getUpperBound(node, oracle.getSentWrites()).size();
        ListingChecker checker = new ListingChecker(oracle, node, ledger.takeSnapshot(Claim.EMPTY), size);

        ledger.claimPayments(1000, Long.MAX_VALUE);
        assertThat(oracle.getUpperBound(node, oracle.getSentWrites()).size()).isGreaterThan(size);
        for (long index = node.index(); index < node.index() + size; index++) {
            checker.checkMember(graph.getKeyCodec().formatKey(node.component().getNode(index)));
        }
        checker.checkCompleteness();
        String laterMember = graph.getKeyCodec().formatKey(node.component().getNode(0));
        assertThatThrownBy(() -> checker.checkMember(laterMember)).hasMessageContaining("non-member");
    }

    private static boolean isGrowing(SyntheticGraph graph, Node node, List<Claim> inFlight) {
        return inFlight.stream()
                .filter(claim -> claim.startMerge() < claim.endMerge())
                .anyMatch(
                        claim -> graph.getGrowth(claim.startMerge()).component().equals(node.component()));
    }

    /** Returns a node of a component that grew in one of the last maxAge merging payments. It may not exist yet. */
    private Node drawNode(SyntheticGraph graph, WriteLedger ledger, int maxAge) {
        long mergeCount = ledger.getSentMergeCount();
        SyntheticGraph.Growth growth = graph.getGrowth(random.nextLong(Math.max(0, mergeCount - maxAge), mergeCount));
        long maxIndex = Math.min(growth.component().stepCount(), growth.firstStep() + 8);
        return growth.component()
                .getNode(random.nextBoolean() ? growth.getLastNode().index() : random.nextLong(maxIndex + 1));
    }

    /** The reference creates a node when it is looked up, so a node that does not exist has size 1 there. */
    private void assertMatchesReference(KeyCodec codec, Node node, Bound bound) {
        long index = reference.addNode(codec.formatKey(node));
        assertThat(Math.max(1, bound.size())).isEqualTo(reference.getSize(index));
        assertThat(bound.bannedCount()).isEqualTo(reference.getBannedCount(index));
        assertThat(bound.isBanned()).isEqualTo(reference.isBanned(index));
        long root = reference.addNode(codec.formatKey(bound.rootId()));
        assertThat(reference.findRoot(root)).isEqualTo(reference.findRoot(index));
    }

    private void applyPayments(SyntheticGraph graph, long start, long end) {
        for (long position = start; position < end; position++) {
            applyEdges(graph, graph.getPayment(position));
            applyBans(graph, graph.getPayment(position));
        }
    }

    private void applyEdges(SyntheticGraph graph, Payment payment) {
        KeyCodec codec = graph.getKeyCodec();
        payment.edges()
                .forEach(edge -> reference.addEdge(codec.formatKey(edge.source()), codec.formatKey(edge.target())));
    }

    private void applyBans(SyntheticGraph graph, Payment payment) {
        payment.bans().forEach(node -> reference.banNode(graph.getKeyCodec().formatKey(node)));
    }
}
