package io.stitchgraph.replication;

/** What a replica's user knows that changes the timing of elections. Raft's safety depends on none of it. Called on the event loop. */
public interface ElectionHints {
    /** Returns true while every request waits for this group's leader, which justifies frequent probes of it. */
    default boolean needsFastFailover() {
        return false;
    }

    /** Returns true while any other voter would be a better leader, so that this one campaigns last. */
    default boolean prefersToFollow() {
        return false;
    }

    /** While this is false, the replica votes and follows, but does not become leader. It must not wait for a leader. */
    default boolean mayCampaign() {
        return true;
    }
}
