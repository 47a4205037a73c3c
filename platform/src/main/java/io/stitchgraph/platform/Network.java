package io.stitchgraph.platform;

import java.util.Map;

/** Frames between servers. A frame may be lost, delayed, duplicated or reordered. Called on the event loop only. */
public interface Network {
    int MAX_FRAME_BYTES = 32 << 20;

    /**
     * Sends bytes[0, length) now, connecting on demand. The caller may reuse the array afterwards. The frame is dropped
     * if the peer is unreachable or its bounded send queue is full.
     */
    void sendFrame(int serverId, byte[] bytes, int length);

    /** Replaces the host:port address of each server id. */
    void setAddresses(Map<Integer, String> addresses);

    /** Exchanges frames only with the peers that membership admits. Until the first call, every peer is admitted. */
    void setMembership(Membership membership);

    /** Receives network events on the event loop. */
    interface Listener {
        /**
         * Takes ownership of frame.
         *
         * @throws CorruptDataException if frame is malformed; the network then closes that connection
         */
        void handleFrame(int senderId, byte[] frame);

        /** Reports a closed or refused connection: a hint that the peer's process has ended. */
        void handleDisconnect(int serverId);
    }
}
