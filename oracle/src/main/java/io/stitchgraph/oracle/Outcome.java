package io.stitchgraph.oracle;

/**
 * When a write ran, and its result. All writes of a history use one clock and one unit of time.
 *
 * @param endTime a time by which its server had answered or stopped, or Long.MAX_VALUE
 * @param priorAcknowledgedVersion the highest version of a write that was acknowledged before startTime
 * @param priorObservedVersion the highest version in any answer before startTime
 * @param version the acknowledged version, or {@link #UNACKNOWLEDGED}
 */
public record Outcome(
        long startTime, long endTime, long priorAcknowledgedVersion, long priorObservedVersion, long version) {
    /** The version of a write that failed or got no answer, and so may or may not have taken effect. */
    public static final long UNACKNOWLEDGED = Long.MAX_VALUE;

    /** Returns the outcome of a copy of the write that no answer covers. */
    public Outcome dropAcknowledgement() {
        return new Outcome(startTime, endTime, priorAcknowledgedVersion, priorObservedVersion, UNACKNOWLEDGED);
    }

    public boolean isAcknowledged() {
        return version != UNACKNOWLEDGED;
    }
}
