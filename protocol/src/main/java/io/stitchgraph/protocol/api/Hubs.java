package io.stitchgraph.protocol.api;

import io.stitchgraph.core.Hub;
import java.util.List;

/**
 * The nodes that have gained the most edges after afterVersion, in {@link Hub#ORDER}. The selection may be approximate.
 *
 * @param afterVersion 0 in a ranking by degree
 */
public record Hubs(List<Hub> hubs, long afterVersion, ReadStamp stamp) {
    public static final int MAX_LIMIT = 1000;

    /** What ranks the nodes. */
    public enum Order {
        DEGREE,
        /** The edges of about the last 10 minutes, or since the server's start. */
        GROWTH
    }
}
