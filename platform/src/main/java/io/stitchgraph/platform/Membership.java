package io.stitchgraph.platform;

import java.util.Set;
import java.util.function.Supplier;

/**
 * The servers that one placement lets connect.
 *
 * @param epoch the placement's epoch
 * @param removedIds the servers that an operator has removed; their ids are never valid again
 * @param refusalFrame encodes the placement as the only frame that a removed peer with an older one receives, so that
 *     it deletes its replicas
 */
public record Membership(long epoch, Set<Integer> memberIds, Set<Integer> removedIds, Supplier<byte[]> refusalFrame) {
    /**
     * Returns true if a peer whose own placement has peerEpoch may exchange frames with this server. An unknown peer with
     * a newer placement may have been added since, and may be this server's only source of that placement.
     */
    public boolean admitsPeer(int peerId, long peerEpoch) {
        return !removedIds.contains(peerId) && (memberIds.contains(peerId) || peerEpoch > epoch);
    }
}
