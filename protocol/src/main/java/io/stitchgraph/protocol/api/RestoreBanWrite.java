package io.stitchgraph.protocol.api;

/**
 * The ban states that one run of a restore has written, or may still write, from one version of an export. A newer export uses it to
 * tell those from other clients' decisions.
 *
 * @param runId the loader's random id until it has finished, and then NO_RUN
 * @param isExact false if the loader's input may lack ban changes
 * @param startVersion this cluster's version before the first such write, or 0 if it is unknown
 * @param endVersion this cluster's version after the last such write, or UNFINISHED
 */
public record RestoreBanWrite(long runId, long exportVersion, boolean isExact, long startVersion, long endVersion) {
    public static final long NO_RUN = 0;
    public static final long UNFINISHED = Long.MAX_VALUE;
}
