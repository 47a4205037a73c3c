package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaFetchTest {
    private static final int SHARD_COUNT = 32;

    private final ScriptedCluster script = new ScriptedCluster(1, 3, SHARD_COUNT);

    /** No answer arrives and no fetch times out in the first 90 ms, so all fetches of that time are in flight. */
    @Test
    void boundsFetchesOfAllShardsOfReturningServer() {
        int serverId = script.getFollowerIds(ScriptedCluster.ROOT).getFirst();
        script.getServer(serverId).crash();
        script.runFor(Duration.ofSeconds(3));
        IntStream.range(0, SHARD_COUNT)
                .forEach(shardId -> script.writeEdge((serverId + 1) % 3, script.findKey("account", shardId), "card:0"));
        script.cluster.getNetwork().isolateServer(serverId);
        script.cluster.startServer(serverId);
        script.runFor(Duration.ofMillis(90));
        assertThat(script.cluster.findStatus(serverId).orElseThrow().counters()).containsEntry("delta_fetches", 8L);
        script.cluster.getNetwork().healPartitions();
        script.recoverAndAudit();
    }
}
