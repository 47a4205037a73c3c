package io.stitchgraph.core;

import org.jspecify.annotations.Nullable;

/** What a gateway knows about one key at one version. A {@code ChangeDigest} advances it to the next version. */
public final class LookupResult {
    /** The key's {@link Partitioner#hashKey hash}. */
    public final long keyHash;

    public long version;

    /** If above version, a part of the facts is from this version, so they cannot be advanced to an earlier one. */
    public long newestVersion;

    /** {@link Labels#NONE} if the node does not exist. */
    public long label;

    public boolean banned;

    /** The totals of label, or null if they are not known. */
    public @Nullable Summary summary;

    /** True if the node exists at the last version to which these facts will be advanced. */
    public boolean willExist;

    public LookupResult(long keyHash) {
        this.keyHash = keyHash;
    }
}
