package io.stitchgraph.protocol.api;

/** A change to the set of servers. Replicas and leaders are rebalanced after each. Repeating one changes nothing. */
public sealed interface PlacementChange {
    record AddServer(ServerAddress server) implements PlacementChange {}

    /** Moves all replicas off a live or dead server, and then forgets it. */
    record RemoveServer(int serverId) implements PlacementChange {}

    /** Sets how many servers get the checks. 0 means all, without tiers. No replica moves. */
    record SetLabelServerCount(int count) implements PlacementChange {}
}
