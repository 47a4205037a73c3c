package io.stitchgraph.workload.graph;

import static io.stitchgraph.workload.graph.SyntheticGraph.ROUND_EDGES;
import static io.stitchgraph.workload.graph.SyntheticGraph.ROUND_PAYMENTS;

import io.stitchgraph.workload.graph.SyntheticGraph.Growth;

/**
 * Grows chains in groups of CHAINS_PER_GROUP, which take turns round by round. A round either creates pairs or joins them.
 *
 * <p>Each join consumes a component that one edge created, so at most half of the edges of an endless stream are joins.
 * The stream therefore starts with reserveRounds rounds that only create pairs. After them, 3 in 5 rounds join pairs
 * until the reserve is down to lagRounds, and from then on 1 in 2.
 */
final class ChainSchedule implements GrowthSchedule {
    private static final int CHAINS_PER_GROUP = 64;

    /** The number of steps before each payment of a round. */
    private static final int[] FIRST_STEPS = {0, 1, 3, 6};

    private final int sliceIndex;

    /** The rounds that create one chain's pairs. Equally many join them. */
    private final long chainRounds;

    private final long groupRounds;

    /** The least distance between creating and joining rounds, so that a chain has all pairs before its first join. */
    private final long lagRounds;

    private final long reserveRounds;

    ChainSchedule(GraphParameters parameters, Slice slice) {
        sliceIndex = slice.index();
        chainRounds = Math.ceilDiv(parameters.maxComponentPayments(), 2 * ROUND_PAYMENTS);
        groupRounds = chainRounds * CHAINS_PER_GROUP;
        lagRounds = 2 * groupRounds;
        reserveRounds = Math.max(lagRounds, slice.countPayments(parameters.reservedPairCount()) / ROUND_PAYMENTS);
    }

    @Override
    public Growth getGrowth(long mergeIndex) {
        long round = mergeIndex / ROUND_PAYMENTS;
        long joinCount = countJoiningRounds(round);
        boolean isJoining = countJoiningRounds(round + 1) > joinCount;
        long ordinal = isJoining ? joinCount : round - joinCount;
        long baseId = NodeIds.getSmallBaseId(sliceIndex, ordinal / groupRounds, (int) (ordinal % CHAINS_PER_GROUP));
        long chainRound = ordinal % groupRounds / CHAINS_PER_GROUP + (isJoining ? chainRounds : 0);
        int paymentIndex = (int) (mergeIndex % ROUND_PAYMENTS);
        return new Growth(
                new ChainComponent(baseId, chainRounds * ROUND_EDGES),
                chainRound * ROUND_EDGES + FIRST_STEPS[paymentIndex],
                paymentIndex + 1);
    }

    @Override
    public long countSteps(PlantedComponent component, long mergeCount) {
        if (component.isGiant()) {
            return 0;
        }
        long round = mergeCount / ROUND_PAYMENTS;
        long joinCount = countJoiningRounds(round);
        long chainRoundCount = countOwnRounds(component, joinCount) + countOwnRounds(component, round - joinCount);
        long stepCount = chainRoundCount * ROUND_EDGES;
        boolean isOwnRound = getMergeIndex(component, stepCount) == round * ROUND_PAYMENTS;
        return stepCount + (isOwnRound ? FIRST_STEPS[(int) (mergeCount % ROUND_PAYMENTS)] : 0);
    }

    @Override
    public long getMergeIndex(PlantedComponent component, long step) {
        if (component.isGiant() || step >= component.stepCount()) {
            return Long.MAX_VALUE;
        }
        long chainRound = step / ROUND_EDGES;
        long ordinal = getFirstOrdinal(component) + chainRound % chainRounds * CHAINS_PER_GROUP;
        int paymentIndex = ROUND_PAYMENTS - 1;
        while (FIRST_STEPS[paymentIndex] > step % ROUND_EDGES) {
            paymentIndex--;
        }
        long round = chainRound < chainRounds ? findCreatingRound(ordinal) : findJoiningRound(ordinal);
        return round * ROUND_PAYMENTS + paymentIndex;
    }

    private long countJoiningRounds(long roundCount) {
        return Math.max(0, Math.min(3 * (roundCount - reserveRounds) / 5, (roundCount - lagRounds) / 2));
    }

    /** The inverse of countJoiningRounds. */
    private long findJoiningRound(long ordinal) {
        return Math.max(reserveRounds + Math.ceilDiv(5 * (ordinal + 1), 3), lagRounds + 2 * (ordinal + 1)) - 1;
    }

    private long findCreatingRound(long ordinal) {
        return ordinal < reserveRounds
                ? ordinal
                : Math.min(reserveRounds + 5 * (ordinal - reserveRounds) / 2, lagRounds + 2 * (ordinal - lagRounds));
    }

    /** Returns how many of the first roundCount rounds of one kind belong to the chain. */
    private long countOwnRounds(PlantedComponent chain, long roundCount) {
        return Math.clamp(Math.ceilDiv(roundCount - getFirstOrdinal(chain), CHAINS_PER_GROUP), 0, chainRounds);
    }

    private long getFirstOrdinal(PlantedComponent chain) {
        return NodeIds.getCycle(chain.baseId()) * groupRounds + NodeIds.getTemplate(chain.baseId());
    }
}
