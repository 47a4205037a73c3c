package io.stitchgraph.core;

import org.jspecify.annotations.Nullable;

/** What a gateway knows about one key at one version. A {@link ChangeDigest} advances it to the next version. */
public final class NodeFacts {
    /** The key's {@link Partitioner#hashKey hash}. */
    public final long keyHash;

    public long version;

    /** {@link Labels#NONE} if the node does not exist. */
    public long label;

    public boolean banned;

    /** The totals of label, or null if they are not known. */
    public @Nullable Summary summary;

    /** True if the node exists at the last version to which these facts will be advanced. */
    public boolean willExist;

    public NodeFacts(long keyHash) {
        this.keyHash = keyHash;
    }

    /** Adds a summary that may be from another version than the label. The facts then count as old as the older one. */
    public void addSummary(@Nullable Summary labelSummary, long summaryVersion) {
        summary = labelSummary;
        version = Math.min(version, summaryVersion);
    }
}
