package io.stitchgraph.client;

/** An event of the change feed. */
public sealed interface ChangeEvent {
    long version();

    /**
     * The component previousComponentId of version - 1 had no ban, and has merged into componentId, which has one. The two
     * ids may be equal.
     */
    record Flagged(long version, String previousComponentId, long previousSize, String componentId)
            implements ChangeEvent {}

    /** A request has changed the state of node. */
    record Ban(long version, String node, boolean banned) implements ChangeEvent {}

    /** A bulk load, whose merges have no events. */
    record Loaded(long version) implements ChangeEvent {}

    /** A removal, whose splits have no events. */
    record Removed(long version) implements ChangeEvent {}
}
