package io.stitchgraph.workload.graph;

/**
 * Decides what each round of the stream does. A round is a merge round, a link round (new edges between nodes that are
 * already connected) or a repeat round (a copy of an earlier round). The kinds are evenly interleaved, so the number of
 * each kind in any prefix has a closed form. Round 0 is a merge round. Immutable.
 */
final class RoundSequence {
    /** Exceeds every round index, and is a prime, so multiplication by it permutes the indexes below any count. */
    static final long MAX_ROUND_COUNT = Integer.MAX_VALUE;

    private static final long SHARE_SCALE = 1_000_000;
    private static final int EPOCH_COUNT = 31;

    /**
     * The content of a round.
     *
     * @param mergeRound the ordinal of the merge round whose nodes it uses
     * @param visit 0 for the edges of that merge round; otherwise a number that no other link round has for mergeRound
     */
    record Round(long mergeRound, long visit, boolean isRepeat) {}

    private final long seed;
    private final boolean hasZipfRepeats;
    private final long distinctParts;
    private final long mergeParts;

    /** Epoch e holds 2^e link rounds. They visit the merge rounds that precede the epoch, which are this many. */
    private final long[] epochMergeRoundCounts = new long[EPOCH_COUNT];

    RoundSequence(GraphParameters parameters) {
        seed = parameters.seed();
        hasZipfRepeats = parameters.shape() == GraphShape.CHECKOUT;
        distinctParts = SHARE_SCALE - Math.round(parameters.repeatShare() * SHARE_SCALE);
        mergeParts = Math.min(distinctParts, Math.round(parameters.mergeShare() * SHARE_SCALE));
        for (int epoch = 0; epoch < EPOCH_COUNT && mergeParts < distinctParts; epoch++) {
            long distinctRoundCount = Math.ceilDiv((1L << epoch) * distinctParts, distinctParts - mergeParts);
            epochMergeRoundCounts[epoch] = countMergesAmongDistinct(distinctRoundCount);
        }
    }

    Round getRound(long roundIndex) {
        long distinctCount = countDistinctRounds(roundIndex);
        boolean isRepeat = countDistinctRounds(roundIndex + 1) == distinctCount;
        long distinctIndex = isRepeat ? drawRepeatedRound(roundIndex, distinctCount) : distinctCount;
        long mergeCount = countMergesAmongDistinct(distinctIndex);
        if (countMergesAmongDistinct(distinctIndex + 1) > mergeCount) {
            return new Round(mergeCount, 0, isRepeat);
        }
        return getLinkRound(distinctIndex - mergeCount, isRepeat);
    }

    /** Returns the number of merge rounds among the first roundCount rounds. */
    long countMergeRounds(long roundCount) {
        return countMergesAmongDistinct(countDistinctRounds(roundCount));
    }

    /** Any distinct round since the start of the stream may be drawn, and older ones more often. */
    private long drawRepeatedRound(long roundIndex, long distinctCount) {
        long hash = Hashing.hash(seed, roundIndex);
        return hasZipfRepeats ? Hashing.toZipfIndex(hash, distinctCount) : Hashing.toSkewedIndex(hash, distinctCount);
    }

    private Round getLinkRound(long linkIndex, boolean isRepeat) {
        int epoch = 63 - Long.numberOfLeadingZeros(linkIndex + 1);
        long offset = linkIndex + 1 - (1L << epoch);
        long mergeRoundCount = epochMergeRoundCounts[epoch];
        long mergeRound = offset % mergeRoundCount * MAX_ROUND_COUNT % mergeRoundCount;
        long visit = 1 + offset / mergeRoundCount;
        for (int earlier = epoch - 1; earlier >= 0 && epochMergeRoundCounts[earlier] > mergeRound; earlier--) {
            visit += Math.ceilDiv(1L << earlier, epochMergeRoundCounts[earlier]);
        }
        return new Round(mergeRound, visit, isRepeat);
    }

    private long countDistinctRounds(long roundCount) {
        return Math.ceilDiv(roundCount * distinctParts, SHARE_SCALE);
    }

    private long countMergesAmongDistinct(long distinctRoundCount) {
        return Math.ceilDiv(distinctRoundCount * mergeParts, distinctParts);
    }
}
