package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Summary;
import io.stitchgraph.storage.edge.Neighborhood;
import java.util.function.Consumer;

/** Point reads at one version. A result is passed later, on the event loop, or never if the reader has ended. */
public interface GraphReader {
    /** The label is NONE if the node is absent. */
    record NodeState(long label, boolean isBanned) {}

    /** The parameters are those of {@link Neighborhood#writeRequest}, without a limit on the degree. */
    void readNeighborhood(byte[] key, int pageBytes, byte[] position, Consumer<Neighborhood> next);

    void findNode(byte[] key, Consumer<NodeState> next);

    /** Passes the totals of a live label. The shard set may be empty. */
    void findSummary(long label, Consumer<Summary> next);
}
