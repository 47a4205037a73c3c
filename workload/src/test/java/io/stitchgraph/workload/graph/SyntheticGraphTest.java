package io.stitchgraph.workload.graph;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.stitchgraph.workload.verify.ReferenceGraph;
import java.io.IOException;
import java.io.StringWriter;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SyntheticGraphTest {
    private static final GraphParameters PARAMETERS = TrafficProfile.DEFAULT.createParameters(1, "test");

    @Test
    void producesTheSameStreamFromAnyPosition() throws IOException {
        String whole = formatPayments(PARAMETERS, 0, 2000);
        assertThat(formatPayments(PARAMETERS, 0, 777) + formatPayments(PARAMETERS, 777, 2000))
                .isEqualTo(whole);
        assertThat(formatPayments(TrafficProfile.DEFAULT.createParameters(2, "test"), 0, 2000))
                .isNotEqualTo(whole);
    }

    @ParameterizedTest
    @EnumSource
    void givesEachEdgeTheEffectThatItsPaymentStates(TrafficProfile profile) {
        GraphParameters parameters = profile.createParameters(3, "test");
        SyntheticGraph graph = new SyntheticGraph(parameters, Slice.WHOLE);
        ReferenceGraph reference = new ReferenceGraph();
        Set<List<Object>> distinctEdges = new HashSet<>();
        Map<Payment.Kind, Integer> edgeCounts = new EnumMap<>(Payment.Kind.class);
        for (long position = 0; position < 60_000; position++) {
            Payment payment = graph.getPayment(position);
            assertThat(payment.edges().size()).isBetween(1, 4);
            for (SyntheticEdge edge : payment.edges()) {
                boolean isNew = distinctEdges.add(
                        List.of(edge.source().getId(), edge.target().getId(), edge.getType()));
                Payment.Kind actualKind = addEdge(graph, reference, edge)
                        ? Payment.Kind.MERGE
                        : isNew ? Payment.Kind.LINK : Payment.Kind.REPEAT;
                assertThat(actualKind).as("position %d", position).isEqualTo(payment.kind());
                edgeCounts.merge(actualKind, 1, Integer::sum);
            }
        }
        assertThat(edgeCounts.get(Payment.Kind.MERGE) / 150_000.0).isCloseTo(parameters.mergeShare(), within(0.001));
        assertThat(edgeCounts.getOrDefault(Payment.Kind.REPEAT, 0) / 150_000.0)
                .isCloseTo(parameters.repeatShare(), within(0.001));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.8})
    void growsOneGiantFromAllSlices(double giantShare) {
        GraphParameters parameters =
                new GraphParameters(5, "test", 1, 0, giantShare, 1, 0, 2000, 24, GraphShape.PAYMENTS, 0);
        ReferenceGraph reference = new ReferenceGraph();
        int mergingEdgeCount = 0;
        for (int sliceIndex = 0; sliceIndex < 3; sliceIndex++) {
            SyntheticGraph graph = new SyntheticGraph(parameters, new Slice(sliceIndex, 3));
            for (long position = 0; position < 100_000; position++) {
                for (SyntheticEdge edge : graph.getPayment(position).edges()) {
                    mergingEdgeCount += addEdge(graph, reference, edge) ? 1 : 0;
                }
            }
        }
        SyntheticGraph graph = new SyntheticGraph(parameters, Slice.WHOLE);
        long giantSize = reference.getSize(reference.addNode(
                graph.getKeyCodec().formatKey(graph.getGiant(0).getNode(0))));
        assertThat(mergingEdgeCount).isEqualTo(750_000);
        assertThat(giantSize).isEqualTo(1 + 3 * graph.countSteps(graph.getGiant(0), 100_000));
        assertThat((double) giantSize / reference.getNodeCount()).isCloseTo(giantShare, within(0.02));
        List<Long> sizes = LongStream.range(0, reference.getNodeCount())
                .filter(node -> reference.findRoot(node) == node)
                .mapToObj(reference::getSize)
                .sorted()
                .toList();
        assertThat(sizes.get(sizes.size() / 2)).isLessThan(10);
        assertThat(sizes.get(sizes.size() - 2)).isBetween(200L, 8001L);
    }

    @Test
    void connectsStrangersOnlyThroughHubsAndLabelsTheRings() {
        SyntheticGraph graph = new SyntheticGraph(TrafficProfile.HUBS.createParameters(1, "test"), Slice.WHOLE);
        PlantedComponent giant = graph.getGiant(0);
        Map<String, Integer> degrees = new HashMap<>();
        int nodeCount = 400_000;
        int ringAccountCount = 0;
        for (int index = 4; index < nodeCount; index += PlantedComponent.CUSTOMER_NODES) {
            Node parent = giant.getNode(index).getParent();
            degrees.merge(graph.getKeyCodec().formatKey(parent), 1, Integer::sum);
            if (giant.isInRing(index) && giant.isInRing(index - 1)) {
                assertThat(giant.isInRing(parent.index())).isTrue();
            }
            ringAccountCount += giant.isInRing(index) ? 1 : 0;
        }
        assertThat(ringAccountCount * 4.0 / nodeCount).isCloseTo(0.016, within(0.002));
        degrees.values().removeIf(degree -> degree <= 30);
        assertThat(degrees.keySet())
                .allMatch(key -> key.matches("(ip|address):.*"))
                .anyMatch(key -> key.startsWith("ip:"))
                .anyMatch(key -> key.startsWith("address:"));
        assertThat(degrees.values().stream().mapToInt(Integer::intValue).sum()).isGreaterThan(nodeCount / 4 / 2);
    }

    @Test
    void sharesNoNodeBetweenPaymentsOfTheNewNodesProfile() {
        SyntheticGraph graph = new SyntheticGraph(TrafficProfile.NEW_NODES.createParameters(1, "test"), Slice.WHOLE);
        Set<Long> baseIds = new HashSet<>();
        for (long position = 0; position < 70_000; position++) {
            assertThat(baseIds.add(graph.getPayment(position)
                            .edges()
                            .getFirst()
                            .source()
                            .component()
                            .baseId()))
                    .isTrue();
        }
    }

    @Test
    void joinsExistingComponentsInThreeOfFiveEdgesUntilTheReserveEnds() {
        var parameters = new GraphParameters(1, "test", 1, 0, 0, 1, 0, 80, 24, GraphShape.CHAINS, 40_000);
        SyntheticGraph graph = new SyntheticGraph(parameters, Slice.WHOLE);
        Set<Long> nodeIds = new HashSet<>();
        ReferenceGraph reference = new ReferenceGraph();
        int[] joinCounts = new int[8];
        for (long position = 0; position < 16_000L * joinCounts.length; position++) {
            SyntheticGraph.Growth growth = graph.getGrowth(position);
            PlantedComponent chain = growth.component();
            assertThat(graph.getMergeIndex(chain, growth.firstStep())).isEqualTo(position);
            assertThat(graph.countSteps(chain, position)).isEqualTo(growth.firstStep());
            long stepCount = graph.countSteps(chain, position + 1);
            assertThat(stepCount).isEqualTo(growth.firstStep() + growth.stepCount());
            for (SyntheticEdge edge : graph.getPayment(position).edges()) {
                assertThat(addEdge(graph, reference, edge)).isTrue();
                boolean isSourceNew = nodeIds.add(edge.source().getId());
                boolean isTargetNew = nodeIds.add(edge.target().getId());
                joinCounts[(int) (position / 16_000)] += isSourceNew || isTargetNew ? 0 : 1;
            }
            Node node = growth.getLastNode();
            assertThat(chain.getSize(chain.findRoot(node.index(), stepCount), stepCount))
                    .isEqualTo(reference.getSize(
                            reference.addNode(graph.getKeyCodec().formatKey(node))));
        }
        assertThat(joinCounts[0]).isZero();
        assertThat(joinCounts[2] / 40_000.0).isCloseTo(0.6, within(0.01));
        assertThat(joinCounts[7] / 40_000.0).isCloseTo(0.5, within(0.01));
    }

    @Test
    void closesEachLateRingAtLeastOneCycleAfterItsOtherPayments() {
        SyntheticGraph graph = new SyntheticGraph(TrafficProfile.LATE_RINGS.createParameters(1, "test"), Slice.WHOLE);
        int closedCount = 0;
        for (long mergeIndex = 600_000; mergeIndex < 640_000; mergeIndex++) {
            SyntheticGraph.Growth growth = graph.getGrowth(mergeIndex);
            PlantedComponent ring = growth.component();
            if (growth.firstStep() > 0 && growth.firstStep() + growth.stepCount() == ring.stepCount()) {
                assertThat(mergeIndex - graph.getMergeIndex(ring, growth.firstStep() - 1))
                        .isGreaterThan(GrowthCycle.SLOT_COUNT);
                closedCount++;
            }
        }
        assertThat(closedCount).isGreaterThan(500);
    }

    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "MOSTLY_REPEATS", "CHECKOUT"})
    void repeatsPaymentsFromTheWholeHistoryAndHasSeveralSources(TrafficProfile profile) {
        SyntheticGraph graph = new SyntheticGraph(profile.createParameters(1, "test"), Slice.WHOLE);
        int historyLength = 200_000;
        Map<List<SyntheticEdge>, Integer> firstPositions = new HashMap<>();
        Set<Integer> repeatedDeciles = new HashSet<>();
        int multiSourceCount = 0;
        for (int position = 0; position < historyLength + 20_000; position++) {
            Payment payment = graph.getPayment(position);
            int firstPosition = requireNonNullElse(firstPositions.putIfAbsent(payment.edges(), position), position);
            if (position >= historyLength && firstPosition < historyLength) {
                repeatedDeciles.add(10 * firstPosition / historyLength);
            }
            multiSourceCount += payment.edges().stream()
                                    .map(SyntheticEdge::source)
                                    .distinct()
                                    .count()
                            > 1
                    ? 1
                    : 0;
        }
        assertThat(repeatedDeciles).hasSize(10);
        assertThat(multiSourceCount / 220_000.0).isBetween(0.1, 0.75);
    }

    @Test
    void keepsTheKeysOfEarlierReleases() {
        var graph = new SyntheticGraph(TrafficProfile.DEFAULT.createParameters(1, "generated"), Slice.WHOLE);
        assertThat(graph.getKeyCodec()
                        .formatKey(graph.getPayment(0).edges().getFirst().source()))
                .isEqualTo("account:1834f13fb54ee571");
    }

    @Test
    void keepsItsClosedFormsAtTheEndOfTheLastSlice() {
        SyntheticGraph graph = new SyntheticGraph(PARAMETERS, new Slice(1023, 1024));
        for (long position = SyntheticGraph.MAX_PAYMENT_COUNT - 5000;
                position < SyntheticGraph.MAX_PAYMENT_COUNT;
                position++) {
            Node node = graph.getPayment(position).edges().getLast().target();
            long step = node.component().getAttachStep(node.index());
            long mergeIndex = graph.getMergeIndex(node.component(), step);
            assertThat(graph.countSteps(node.component(), mergeIndex)).isLessThanOrEqualTo(step);
            assertThat(graph.countSteps(node.component(), mergeIndex + 1)).isGreaterThan(step);
            assertThat(graph.getKeyCodec().decodeKey(graph.getKeyCodec().formatKey(node)))
                    .hasValue(node.getId());
        }
        assertThatThrownBy(() -> graph.getPayment(SyntheticGraph.MAX_PAYMENT_COUNT))
                .hasMessageContaining("use more slices");
    }

    @Test
    void encodesKeysOfTheRequestedLengthInTheirNamespace() {
        KeyCodec codec = new KeyCodec(PARAMETERS);
        KeyCodec longCodec = new KeyCodec(TrafficProfile.LONG_KEYS.createParameters(1, "test"));
        Node card = new SyntheticGraph(PARAMETERS, Slice.WHOLE).getGiant(0).getNode(1);
        assertThat(codec.formatKey(card)).matches("card:[0-9a-f]{19}");
        assertThat(longCodec.formatKey(card)).hasSize(256);
        assertThat(new KeyCodec(TrafficProfile.DEFAULT.createParameters(1, "other")).formatKey(card))
                .isNotEqualTo(codec.formatKey(card));
        assertThat(codec.decodeKey("card:9")).isEmpty();
        assertThat(codec.decodeKey("card:" + "z".repeat(19))).isEmpty();
        assertThat(codec.decodeKey(codec.formatKey(card).replace("card", "cart")))
                .isEmpty();
    }

    @Test
    void rejectsInvalidParameters() {
        assertThatThrownBy(() -> new GraphParameters(1, "", 0.6, 0.6, 0.2, 1, 0, 10, 24, GraphShape.PAYMENTS, 0))
                .hasMessageContaining("repeatShare");
        assertThatThrownBy(() -> new GraphParameters(1, "", 0.1, 0.6, Double.NaN, 1, 0, 10, 24, GraphShape.PAYMENTS, 0))
                .hasMessageContaining("giantShare");
        assertThatThrownBy(() -> Slice.parse("4/4")).hasMessageContaining("0 <= K < N");
        assertThatThrownBy(() -> Slice.parse("4")).hasMessageContaining("K/N");
    }

    private static boolean addEdge(SyntheticGraph graph, ReferenceGraph reference, SyntheticEdge edge) {
        return reference.addEdge(
                graph.getKeyCodec().formatKey(edge.source()),
                graph.getKeyCodec().formatKey(edge.target()));
    }

    private static String formatPayments(GraphParameters parameters, long start, long end) throws IOException {
        StringWriter output = new StringWriter();
        GraphWriter.writePayments(
                new SyntheticGraph(parameters, Slice.WHOLE), start, end, GraphWriter.Format.JSONL, output);
        return output.toString();
    }
}
