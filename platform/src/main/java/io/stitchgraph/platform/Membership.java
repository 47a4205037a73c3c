package io.stitchgraph.platform;

import java.util.Set;
import java.util.function.IntFunction;

/**
 * The servers that one placement lets connect.
 *
 * @param epoch the placement's epoch
 * @param removedIds the servers that an operator has removed; their ids are never valid again
 * @param refusalFrame encodes the only frame that the refused peer with a given id receives, or returns an empty array.
 *     The peer's own placement, and never the refusal, then decides whether it was removed.
 */
public record Membership(
        long epoch, Set<Integer> memberIds, Set<Integer> removedIds, IntFunction<byte[]> refusalFrame) {
    /**
     * Returns true if a peer whose own placement has peerEpoch may exchange frames with this server. An unknown peer with
     * a newer placement may have been added since, and may be this server's only source of that placement.
     * The receiver of its frames must accept nothing else from it until then.
     */
    public boolean admitsPeer(int peerId, long peerEpoch) {
        return !removedIds.contains(peerId) && (memberIds.contains(peerId) || peerEpoch > epoch);
    }
}
