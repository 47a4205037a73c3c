package io.stitchgraph.protocol.api;

import io.stitchgraph.core.Edge;
import java.util.List;

/**
 * What a client asks to remove.
 *
 * @param removesIsolatedNodes whether to remove also the unbanned nodes that lose their last edge
 * @param isDryRun whether to count the matching edges and change nothing
 */
public record RemovalRequest(Selector selector, boolean removesIsolatedNodes, boolean isDryRun) {
    public static final int MAX_ITEM_COUNT = 10_000;

    /** The count of a removal's result. */
    public static final String REMOVED_EDGE_COUNT = "removedEdgeCount";

    /** A count that includes the isolated nodes. A dry run lacks it, and so does a removal that has shared its version. */
    public static final String REMOVED_NODE_COUNT = "removedNodeCount";

    /** A count of the result of a {@link LastSeenBefore}: the version from which on a write has kept its edges. */
    public static final String LAST_SEEN_BEFORE_VERSION = "lastSeenBeforeVersion";

    /** Selects the edges to remove. */
    public sealed interface Selector {}

    public record Edges(List<Edge> edges) implements Selector {}

    /** Also removes the nodes and their bans. With blocks, later writes skip them. */
    public record Nodes(List<byte[]> keys, boolean blocks) implements Selector {}

    /** Selects the edges that only the bulk load with publicId, and other undone loads, have stored. */
    public record Load(String publicId) implements Selector {}

    /** Selects the edges whose first version is in this inclusive range. */
    public record Versions(long fromVersion, long toVersion) implements Selector {}

    /** Selects the edges that no write has named since epochMillis, which is rounded down to the start of a period. */
    public record LastSeenBefore(long epochMillis) implements Selector {}
}
