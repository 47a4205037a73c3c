package io.stitchgraph.workload.graph;

/**
 * Everything that determines a synthetic graph. Graphs that differ in any parameter have different keys.
 *
 * @param seed determines the structure
 * @param namespace changes the keys and nothing else, so that one cluster can hold several copies of a graph
 * @param mergeShare the share of edges that join two components or attach a new node
 * @param repeatShare the share of edges that equal an earlier edge; the rest are new edges inside a component
 * @param giantShare the share of nodes that belong to a giant component
 * @param giantCount 1, or 2 for two giant components that divide giantShare equally
 * @param hotKeyShare the share of a giant's cards, devices and addresses whose edges all start at its first account
 * @param maxComponentPayments the most merging payments, of 2.5 new nodes on average, in one small component
 * @param keyLength the length of every key in bytes
 * @param reservedPairCount for the shape CHAINS, the merging edges at the start of the graph that only create pairs
 */
public record GraphParameters(
        long seed,
        String namespace,
        double mergeShare,
        double repeatShare,
        double giantShare,
        int giantCount,
        double hotKeyShare,
        int maxComponentPayments,
        int keyLength,
        GraphShape shape,
        long reservedPairCount) {
    public static final int MIN_KEY_LENGTH = 24;
    public static final int MAX_KEY_LENGTH = 256;
    public static final int MAX_COMPONENT_PAYMENTS = 2000;
    private static final long MAX_RESERVED_PAIRS = 10_000_000_000L;

    public GraphParameters {
        checkRange("mergeShare", mergeShare, 0.001, 1);
        checkRange("repeatShare", repeatShare, 0, 0.999);
        checkRange("mergeShare + repeatShare", mergeShare + repeatShare, 0, 1.000_000_1);
        checkRange("giantShare", giantShare, 0, 1);
        checkRange("giantCount", giantCount, 1, 2);
        checkRange("hotKeyShare", hotKeyShare, 0, 1);
        checkRange("maxComponentPayments", maxComponentPayments, 1, MAX_COMPONENT_PAYMENTS);
        checkRange("reservedPairCount", reservedPairCount, 0, MAX_RESERVED_PAIRS);
        checkRange("keyLength", keyLength, MIN_KEY_LENGTH, MAX_KEY_LENGTH);
    }

    private static void checkRange(String name, Number value, Number minimum, Number maximum) {
        if (!(value.doubleValue() >= minimum.doubleValue() && value.doubleValue() <= maximum.doubleValue())) {
            throw new IllegalArgumentException("%s=%s must be from %s to %s".formatted(name, value, minimum, maximum));
        }
    }
}
