package io.stitchgraph.protocol.gateway.lookup;

import org.jspecify.annotations.Nullable;

/** Confirms the versions of one gateway's reads. Owned by that gateway's event loop. */
public interface VersionSource {
    /** Passes waiter a version that covers every write which was acknowledged before this call. */
    void confirmVersion(ReadVersions.Waiter waiter);

    ReadVersions.@Nullable Confirmation getLastConfirmation();

    boolean isRootUnavailable();
}
