package io.stitchgraph.client;

/** A line that only an increment has. Its version is that of the increment. */
public sealed interface IncrementRecord extends ExportRecord {
    /** The first line. The increment has what has changed in (afterVersion, version]. */
    record Start(String clusterId, long afterVersion, long version, IncrementPart part) implements IncrementRecord {}

    /** The node was removed with its edges and bans. Other lines may add it again. */
    record RemovedNode(String node, long version) implements IncrementRecord {}

    /** Another line may add the edge again. */
    record RemovedEdge(Edge edge, long version) implements IncrementRecord {}

    /** The end of a {@link Block}. */
    record Unblock(String hash, String secret, long version) implements IncrementRecord {}
}
