package io.stitchgraph.protocol.api;

import io.stitchgraph.core.SummaryRotation;
import java.util.List;

/**
 * The settings that are fixed at cluster creation and equal on every server.
 *
 * @param foundingServers the servers at creation, from which each server derives the same first placement
 * @param windowEntryCount the records in each of the two generations of the root's window
 * @param heavyThreshold the size from which a component's summary is broadcast and stays in the root
 * @param checkpointBytes the log bytes of one group between checkpoints
 * @param relayThreshold the server count from which traffic to and from the root goes through relays
 * @param dedicatedThreshold the machine count from which the relays and the root's replicas host no shards, or 0 for
 *     never
 */
public record ClusterSettings(
        long hashSeed,
        int shardCount,
        List<ServerAddress> foundingServers,
        int windowEntryCount,
        int heavyThreshold,
        int checkpointBytes,
        int relayThreshold,
        int dedicatedThreshold) {
    public static final int DEFAULT_RELAY_THRESHOLD = 49;
    public static final int DEFAULT_DEDICATED_THRESHOLD = 100;

    public static ClusterSettings createDefault(long hashSeed, int shardCount, List<ServerAddress> foundingServers) {
        return new ClusterSettings(
                hashSeed,
                shardCount,
                foundingServers,
                1 << 20,
                65_536,
                32 << 20,
                DEFAULT_RELAY_THRESHOLD,
                DEFAULT_DEDICATED_THRESHOLD);
    }

    public SummaryRotation createSummaryRotation() {
        return SummaryRotation.create(shardCount, heavyThreshold);
    }

    /** Returns whether a cluster of these servers keeps shards off its relays and its root's replicas. */
    public boolean hasDedicatedServers(List<ServerAddress> servers) {
        return dedicatedThreshold > 0
                && servers.stream().map(ServerAddress::machine).distinct().count() >= dedicatedThreshold;
    }
}
