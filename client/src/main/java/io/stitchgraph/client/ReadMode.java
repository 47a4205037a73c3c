package io.stitchgraph.client;

/** Selects the graph version that a read reflects. */
public sealed interface ReadMode {
    /** Reflects every write acknowledged before the read began. */
    ReadMode FRESH = new Fresh();

    /** Reflects every write acknowledged more than maxLagMillis (1 to 60,000) before the response. */
    static ReadMode stale(long maxLagMillis) {
        return new Stale(maxLagMillis);
    }

    /** Reflects exactly the given version. */
    static ReadMode pinned(long version) {
        return new Pinned(version);
    }

    /** See {@link #FRESH}. */
    record Fresh() implements ReadMode {}

    /** See {@link #stale}. */
    record Stale(long maxLagMillis) implements ReadMode {}

    /** See {@link #pinned}. */
    record Pinned(long version) implements ReadMode {}
}
