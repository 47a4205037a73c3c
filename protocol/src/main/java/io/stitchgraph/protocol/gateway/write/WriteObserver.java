package io.stitchgraph.protocol.gateway.write;

/** May be implemented by the callback of a write of edges, which can then start work beside its commit. */
public interface WriteObserver {
    /** Runs before the commit if a component of one of the write's keys may have a ban. It is only a hint. */
    void handlePossibleBan();
}
