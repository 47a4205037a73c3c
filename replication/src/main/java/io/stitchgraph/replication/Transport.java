package io.stitchgraph.replication;

import io.stitchgraph.platform.ByteWriter;

/** Carries messages to other servers. It may lose, reorder or duplicate them. */
public interface Transport {
    /** The host may overwrite message after the call, which must not call back into the host. */
    void sendMessage(int serverId, ByteWriter message);
}
