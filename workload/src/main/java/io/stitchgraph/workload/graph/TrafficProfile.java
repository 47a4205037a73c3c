package io.stitchgraph.workload.graph;

import static io.stitchgraph.workload.graph.GraphParameters.MAX_COMPONENT_PAYMENTS;
import static io.stitchgraph.workload.graph.GraphParameters.MIN_KEY_LENGTH;

import java.util.Locale;

/** Named sets of graph parameters. */
public enum TrafficProfile {
    DEFAULT(0.12, 0.5, 0.2),
    MOSTLY_REPEATS(0.01, 0.97, 0.2),
    MOSTLY_MERGES(0.9, 0.05, 0.2),
    /** No payment names a node of an earlier payment. */
    NEW_NODES(1, 0, 0),
    /** One account is the source of most edges. */
    HOT_KEY(0.12, 0.5, 0.8),
    LONG_KEYS(0.12, 0.5, 0.2),
    /** Two giant components, which a benchmark joins during its measurement. */
    HUGE_MERGE(0.12, 0.5, 0.8),
    CHECKOUT(0.03, 0.9, 0.2),
    LATE_RINGS(0.25, 0.4, 0.05),
    CHAINS(1, 0, 0),
    /** Carrier IPs and shared addresses connect most customers, so only the distance to a ban identifies a ring. */
    HUBS(0.36, 0.58, 0.6);

    /** Lasts for 50 million edges of which 60% join two existing components. */
    private static final long RESERVED_PAIR_COUNT = 10_000_000;

    private final double mergeShare;
    private final double repeatShare;
    private final double giantShare;

    TrafficProfile(double mergeShare, double repeatShare, double giantShare) {
        this.mergeShare = mergeShare;
        this.repeatShare = repeatShare;
        this.giantShare = giantShare;
    }

    public GraphParameters createParameters(long seed, String namespace) {
        return new GraphParameters(
                seed,
                namespace,
                mergeShare,
                repeatShare,
                giantShare,
                this == HUGE_MERGE ? 2 : 1,
                this == HOT_KEY ? 0.9 : 0,
                switch (this) {
                    case NEW_NODES -> 1;
                    case HUBS -> GrowthCycle.MAX_RING_PAYMENTS;
                    default -> MAX_COMPONENT_PAYMENTS;
                },
                this == LONG_KEYS ? GraphParameters.MAX_KEY_LENGTH : MIN_KEY_LENGTH,
                switch (this) {
                    case CHECKOUT -> GraphShape.CHECKOUT;
                    case LATE_RINGS -> GraphShape.LATE_RINGS;
                    case CHAINS -> GraphShape.CHAINS;
                    case HUBS -> GraphShape.HUBS;
                    default -> GraphShape.PAYMENTS;
                },
                this == CHAINS ? RESERVED_PAIR_COUNT : 0);
    }

    /** Returns the name used on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
