package io.stitchgraph.protocol.gateway.write;

import java.util.List;

/** May be implemented by the callback of a write of edges, which can then start work beside its commit. */
public interface WriteObserver {
    /** A key of the write whose lookup at version has found no node. */
    record AbsentKey(byte[] key, long version) {}

    /** Runs before the commit if a component of one of the write's keys may have a ban. It is only a hint. heavyLabel is that of a heavy one among them, or NONE. */
    void handlePossibleBan(List<AbsentKey> absentKeys, long heavyLabel);
}
