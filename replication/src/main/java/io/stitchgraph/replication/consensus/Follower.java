package io.stitchgraph.replication.consensus;

/** What a leader knows about the progress of one follower or learner. Owned by the event loop. */
final class Follower {
    final int serverId;

    /** The entries after windowStartIndex, up to sentIndex, are in flight. */
    long windowStartIndex;

    long sentIndex;

    /** When windowStartIndex last advanced, or entries were sent while none were in flight. */
    long progressNanos;

    /** When windowStartIndex last advanced, or the follower was last unreachable. */
    long waitStartNanos;

    /** False after a rejection: one request is in flight until the follower accepts entries again. */
    boolean isPipelined = true;

    /** A rejection of an earlier request reports a loss that has already been handled. */
    long firstRejectableRequestId;

    /** Whether the follower has been unreachable since it last accepted a request. */
    boolean wasAbsent;

    /** The follower pulls the entries up to this index, which compresses and paces them. */
    long pulledIndex;

    long matchIndex;
    long commitIndex;
    long appliedIndex;
    boolean hasSlowCheckpoints;

    /** From the response to appliedBytesRequestId, or negative before the first response. */
    long appliedBytes = -1;

    long appliedBytesRequestId;

    /** What the leader may append because of this follower's progress, see {@link LagThrottle}. */
    long creditBytes;

    long sentCommitIndex;
    long sentNanos;
    long probeDelayNanos;
    long contactNanos;

    Follower(int serverId, long assumedIndex, long probeDelayNanos, long now) {
        this.serverId = serverId;
        this.probeDelayNanos = probeDelayNanos;
        windowStartIndex = assumedIndex;
        sentIndex = assumedIndex;
        appliedIndex = assumedIndex;
        progressNanos = now;
        waitStartNanos = now;
        sentNanos = now;
        contactNanos = now;
    }
}
