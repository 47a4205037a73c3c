package io.stitchgraph.protocol.api;

/** Selects the version that a read reflects. */
public sealed interface ReadMode {
    ReadMode FRESH = new Fresh();

    record Fresh() implements ReadMode {}

    record Stale(long maxLagMillis) implements ReadMode {}

    record Pinned(long version) implements ReadMode {}
}
