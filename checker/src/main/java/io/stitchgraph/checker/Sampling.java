package io.stitchgraph.checker;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the checker's request rate independent of the cluster's size. Clients and all-shard probes on every server
 * would make it quadratic. Below 20 servers the stride is 1, and nothing is sampled.
 *
 * @param stride multiplies the think time of each server's clients; one server in stride sends all-shard probes
 */
record Sampling(int stride) {
    /** A shard, and the server through which it is probed. */
    record Target(int serverId, int shardId) {}

    private static final int MIN_PROBING_SERVER_COUNT = 10;

    static Sampling forServerCount(int serverCount) {
        return new Sampling(Math.max(1, serverCount / MIN_PROBING_SERVER_COUNT));
    }

    boolean isEnabled() {
        return stride > 1;
    }

    boolean probesAllShards(int serverId) {
        return serverId % stride == 0;
    }

    /** Returns every pair or, with sampling, the fewest pairs that contain each server and each shard. */
    List<Target> listTargets(List<Integer> serverIds, List<Integer> shardIds) {
        if (!isEnabled() || serverIds.isEmpty() || shardIds.isEmpty()) {
            return shardIds.stream()
                    .flatMap(shardId -> serverIds.stream().map(serverId -> new Target(serverId, shardId)))
                    .toList();
        }
        return IntStream.range(0, Math.max(serverIds.size(), shardIds.size()))
                .mapToObj(index ->
                        new Target(serverIds.get(index % serverIds.size()), shardIds.get(index % shardIds.size())))
                .toList();
    }
}
