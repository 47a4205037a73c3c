package io.stitchgraph.workload.graph;

import java.util.ArrayList;
import java.util.List;

/**
 * One slice of a synthetic payment graph, as a stream with random access. Each payment is a pure function of the
 * parameters, the slice index and its position, and the components of any prefix of the stream have a closed form.
 * Memory use does not depend on the stream's length. Immutable and thread-safe.
 *
 * <p>A <i>position</i> counts all payments, and a <i>merge index</i> counts only the merging ones. Only merging payments
 * change connectivity: each performs the next one to four steps of one {@link PlantedComponent}.
 */
public final class SyntheticGraph {
    /** A round is four consecutive payments of the same kind, with 1, 2, 3 and 4 edges in some order. */
    public static final int ROUND_PAYMENTS = 4;

    public static final int ROUND_EDGES = 10;

    /** The length of a slice: about 21 billion edges. */
    public static final long MAX_PAYMENT_COUNT = (RoundSequence.MAX_ROUND_COUNT - 1) * ROUND_PAYMENTS;

    /** The steps that one merging payment performs. */
    public record Growth(PlantedComponent component, long firstStep, int stepCount) {
        public Node getLastNode() {
            return component.getStepNode(firstStep + stepCount - 1);
        }
    }

    private final GraphParameters parameters;
    private final Slice slice;
    private final RoundSequence rounds;
    private final GrowthSchedule schedule;
    private final KeyCodec keyCodec;

    public SyntheticGraph(GraphParameters parameters, Slice slice) {
        this.parameters = parameters;
        this.slice = slice;
        rounds = new RoundSequence(parameters);
        schedule = parameters.shape() == GraphShape.CHAINS
                ? new ChainSchedule(parameters, slice)
                : new CycleSchedule(parameters, slice);
        keyCodec = new KeyCodec(parameters);
    }

    public GraphParameters getParameters() {
        return parameters;
    }

    public Slice getSlice() {
        return slice;
    }

    public KeyCodec getKeyCodec() {
        return keyCodec;
    }

    public Payment getPayment(long position) {
        if (position < 0 || position >= MAX_PAYMENT_COUNT) {
            throw new IllegalArgumentException(
                    "position=%d must be from 0 to below %d; use more slices".formatted(position, MAX_PAYMENT_COUNT));
        }
        RoundSequence.Round round = rounds.getRound(position / ROUND_PAYMENTS);
        Growth growth = getGrowth(round.mergeRound() * ROUND_PAYMENTS + position % ROUND_PAYMENTS);
        PlantedComponent component = growth.component();
        List<SyntheticEdge> edges = new ArrayList<>(growth.stepCount());
        for (int offset = 0; offset < growth.stepCount(); offset++) {
            long ordinal = round.visit() == 0 ? 0 : (round.visit() - 1) * growth.stepCount() + offset + 1;
            long step = round.visit() == 0 ? growth.firstStep() + offset : growth.firstStep();
            edges.add(component.getEdge(component.getStepNode(step).index(), ordinal));
        }
        if (round.isRepeat() || round.visit() != 0) {
            return new Payment(round.isRepeat() ? Payment.Kind.REPEAT : Payment.Kind.LINK, edges, List.of());
        }
        return new Payment(Payment.Kind.MERGE, edges, getBans(growth));
    }

    /** Returns the number of merging payments before position. */
    public long countMerges(long position) {
        long roundIndex = position / ROUND_PAYMENTS;
        long mergeRoundCount = rounds.countMergeRounds(roundIndex);
        boolean isMergeRound = rounds.countMergeRounds(roundIndex + 1) > mergeRoundCount;
        return mergeRoundCount * ROUND_PAYMENTS + (isMergeRound ? position % ROUND_PAYMENTS : 0);
    }

    public Growth getGrowth(long mergeIndex) {
        return schedule.getGrowth(mergeIndex);
    }

    /** Returns this slice's branch of a giant component. */
    public PlantedComponent getGiant(int giantIndex) {
        return CycleSchedule.createGiant(parameters, slice, giantIndex);
    }

    /** Returns how many of the component's steps the first mergeCount merging payments perform. */
    public long countSteps(PlantedComponent component, long mergeCount) {
        return schedule.countSteps(component, mergeCount);
    }

    /** Returns the merge index of the payment that performs the step, or Long.MAX_VALUE if there is none. */
    public long getMergeIndex(PlantedComponent component, long step) {
        return schedule.getMergeIndex(component, step);
    }

    private static List<Node> getBans(Growth growth) {
        PlantedComponent component = growth.component();
        List<Node> bans = new ArrayList<>(0);
        if (growth.firstStep() == 0 && component.isBanned(0)) {
            bans.add(component.getNode(0));
        }
        for (int offset = 0; offset < growth.stepCount(); offset++) {
            Node node = component.getStepNode(growth.firstStep() + offset);
            if (component.isBanned(node.index())) {
                bans.add(node);
            }
        }
        return bans;
    }
}
