package io.stitchgraph.protocol.api;

/** The version of a result, and its lag: {@link #NO_LAG} for a pinned read, a later page or a write's check. */
public record ReadStamp(long version, long lagMillis) {
    public static final long NO_LAG = -1;
}
