package io.stitchgraph.oracle;

/** An event of the change feed. */
public sealed interface FeedEvent {
    long version();

    record Flagged(long version, String previousComponentId, long previousSize, String componentId)
            implements FeedEvent {}

    record Ban(long version, String key, boolean banned) implements FeedEvent {}

    record Loaded(long version) implements FeedEvent {}

    record Removed(long version) implements FeedEvent {}
}
