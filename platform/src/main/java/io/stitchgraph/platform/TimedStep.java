package io.stitchgraph.platform;

/** The steps whose durations a server reports. */
public enum TimedStep {
    /** A read waits for the root to confirm the latest version. */
    READ_VERSION,
    /** A write or a read looks up its nodes. */
    LOOKUP,
    /** A listing or an export reads one page. */
    SCAN,
    /** A write waits for its version, which takes a shard's commit and then the root's. */
    COMMIT,
    /** A write completes its check at that version. */
    CHECK,
    /** A write waits for what remains of its searches for the nearest ban. */
    SEARCH,
    /** One write and sync of the log, for all groups of the server. */
    SYNC,
    /** From the append of an entry at a shard's leader until a majority has synced it. */
    SHARD_COMMIT,
    /** The same at the root's leader. */
    ROOT_COMMIT,
    /** The first write of an entry waits at a shard's leader for that entry's append. */
    SHARD_QUEUE,
    /** The same for the first command of an entry at the root's leader. */
    ROOT_QUEUE,
    /** From the commit of a shard's entry until its leader has the root's assignment. */
    ASSIGNMENT
}
