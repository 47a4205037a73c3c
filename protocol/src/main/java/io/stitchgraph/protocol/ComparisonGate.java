package io.stitchgraph.protocol;

import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import java.util.Collection;
import java.util.List;

/**
 * Keeps a server that starts with the raised terms of an upgrade or an unfinished recovery from campaigning, and from
 * reporting to the root's audit, while its delta histories are being compared. No gap separates two histories yet, so a
 * longer log of an abandoned one would win the elections or fail the audit. Owned by the event loop.
 *
 * <p>The gate waits only for a local load of labels, and for voters that are in contact. Neither needs a leader, so
 * equal histories never wait in a cycle. Different ones without a majority wait for the operator. The server votes, follows and reports its disk state meanwhile.
 */
final class ComparisonGate {
    private final Collection<ShardReplica> shards;
    private boolean isEnabled;

    /** shards is a live view. */
    ComparisonGate(Collection<ShardReplica> shards) {
        this.shards = shards;
    }

    /** Call it once the stored replicas have started, before they receive a message. */
    void start() {
        isEnabled = shards.stream().map(ShardReplica::getReplica).anyMatch(ComparisonGate::hasRaisedTerm);
        if (isEnabled) {
            shards.forEach(ShardReplica::requireResponsiveVoters);
        }
    }

    boolean isClosed() {
        isEnabled = isEnabled && !shards.stream().allMatch(ShardReplica::hasFinishedComparison);
        return isEnabled && shards.stream().anyMatch(ShardReplica::isComparingHistory);
    }

    /** Returns the ids of the shards whose histories peerId has yet to compare, or has found to differ from its own. */
    List<Integer> listUnconfirmedShards(int peerId) {
        return shards.stream()
                .filter(shard -> isEnabled && shard.needsConfirmationFrom(peerId))
                .map(ShardReplica::getShardId)
                .toList();
    }

    private static boolean hasRaisedTerm(Replica replica) {
        return Recovery.findBetween(replica.getLogTail().last().term(), Math.toIntExact(replica.getTerm()))
                != Recovery.NONE;
    }
}
