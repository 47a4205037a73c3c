package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShippingRecords;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica of a shard gets an assignment of entries that its log lacks, as a defect in a leader would cause. */
class ContradictoryLogTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsShardAndKeepsItsFiles(boolean hasCheckpoint) {
        var script = hasCheckpoint
                ? new ScriptedCluster(1, 3, 1)
                : new ScriptedCluster(ClusterSettings.createDefault(1, 1, GraphCluster.createAddresses(3)));
        for (int index = 0; index < 50; index++) {
            script.writeEdge(0, "x".repeat(100) + index, "target");
        }
        script.runFor(Duration.ofSeconds(2));
        List<List<String>> checkpointPaths = listCheckpointPaths(script);
        assertThat(checkpointPaths).allMatch(paths -> paths.isEmpty() != hasCheckpoint);
        int leaderId = script.getLeaderId(0);
        byte[] entry = ShardEntry.encodeBytes(
                List.of(new VersionAssignment(1000, 1001, 1, 1)), true, List.of(), ShippingRecords.EMPTY);

        script.getServer(leaderId)
                .execute(() -> script.getReplica(leaderId, 0).getReplica().appendEntry(entry));
        script.runFor(Duration.ofSeconds(2));

        // The leader meets the contradiction first, and may copy the checkpoint of a follower that has not met it yet.
        List<List<String>> stoppedPaths = listCheckpointPaths(script);
        List<Integer> followerIds =
                script.getReplicaIds(0).stream().filter(id -> id != leaderId).toList();
        followerIds.forEach(id -> assertThat(stoppedPaths.get(id)).isEqualTo(checkpointPaths.get(id)));
        List<List<String>> followerPaths = followerIds.stream()
                .map(id -> removeSuffixes(checkpointPaths.get(id)))
                .toList();
        assertThat(stoppedPaths.get(leaderId))
                .satisfiesAnyOf(
                        paths -> assertThat(paths).isEqualTo(checkpointPaths.get(leaderId)),
                        paths -> assertThat(removeSuffixes(List.copyOf(paths))).isIn(followerPaths));

        for (int step = 0; step < 100; step++) {
            script.runFor(Duration.ofMillis(50));
            assertThat(script.cluster.getStatuses())
                    .hasSize(3)
                    .allSatisfy(status -> assertThat(status.replicas().toString())
                            .contains("does not match its log", "fromIndex=1000"));
        }
        assertThat(script.client.waitForCall(script.sendFreshRead(0, "target")).describeFailure())
                .startsWith("UNAVAILABLE");
        assertThat(listCheckpointPaths(script)).isEqualTo(stoppedPaths);
    }

    /** Keeps each checkpoint's index and file names, without the random suffix of its directory. */
    private static List<String> removeSuffixes(List<String> paths) {
        return paths.stream()
                .map(path -> path.replaceFirst("-\\p{XDigit}+/", "/"))
                .toList();
    }

    private static List<List<String>> listCheckpointPaths(ScriptedCluster script) {
        return script.cluster.getServerIds().stream()
                .map(id -> new DiskEditor(script.getServer(id).getDisk()).listPaths("raft/checkpoints/group-0-.*"))
                .toList();
    }
}
