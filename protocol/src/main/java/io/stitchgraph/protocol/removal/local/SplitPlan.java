package io.stitchgraph.protocol.removal.local;

import java.util.List;

/**
 * What a removal would change in the labels of one version.
 *
 * @param removedKeys the listed nodes that exist, and the isolated ones that the request removes
 * @param detachedParts the components that need new labels
 * @param remainders one for each live label that has a listed node or a matching edge
 * @param dependencyKeys this plan holds, apart from the labels and totals of its remainders, for as long as no write names one of them
 */
record SplitPlan(
        List<byte[]> removedKeys,
        List<DetachedPart> detachedParts,
        List<Remainder> remainders,
        List<byte[]> dependencyKeys) {
    record DetachedPart(List<byte[]> keys, long bannedCount) {}

    /**
     * The new totals of a live label. A size of 0 ends it.
     *
     * @param knownKeys the members that the search has seen
     * @param lostKeys the members that are removed or detached
     */
    record Remainder(
            long label,
            long size,
            long bannedCount,
            List<byte[]> knownKeys,
            List<byte[]> lostKeys,
            long lostBannedCount) {}
}
