package io.stitchgraph.protocol.api;

/** A change to the set of servers. Replicas and leaders are rebalanced after each. Repeating one changes nothing. */
public sealed interface PlacementChange {
    record AddServer(ServerAddress server) implements PlacementChange {}

    /** Moves all replicas off a live or dead server, and then forgets it. */
    record RemoveServer(int serverId) implements PlacementChange {}
}
