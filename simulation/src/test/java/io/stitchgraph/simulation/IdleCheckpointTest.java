package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.TIMEOUT;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that restores a checkpoint of its shard's last log entry applies no entry afterwards. */
class IdleCheckpointTest {
    private final ScriptedRemovals removals = new ScriptedRemovals(1, 12, 2, ScriptedCluster.WINDOW_ENTRY_COUNT);
    private final ScriptedCluster script = removals.script;

    /** The replicas stop before their leader has logged the retention's version as its edge version. */
    @ParameterizedTest
    @ValueSource(ints = {150, 350})
    void finishesRetentionWhoseVersionArrivesDuringRestore(int crashDelayMillis) {
        long version = removals.writeEdges(createStar("hub:", 40));
        // Each retention ends with a checkpoint. The second one logs nothing.
        waitForEnd(startRetention("first", version));
        waitForEnd(startRetention("second", version));
        Retainer retainer = startRetention("third", version);
        script.runFor(Duration.ofMillis(crashDelayMillis));

        List<Integer> replicaIds = script.getReplicaIds(0);
        replicaIds.forEach(serverId -> script.getServer(serverId).crash());
        for (int serverId : replicaIds) {
            script.getServer(serverId).getDisk().setLatencyFactor(100);
            script.cluster.startServer(serverId);
        }
        script.cluster.waitUntilReady();
        replicaIds.forEach(serverId -> script.getServer(serverId).getDisk().clearFaults());

        waitForEnd(retainer);
        script.recoverAndAudit();
    }

    private Retainer startRetention(String name, long oldestVersion) {
        var retainer =
                new Retainer(script.cluster, script.client, new SplittableRandom(1), name, oldestVersion, () -> true);
        script.cluster.waitUntil(() -> retainer + " is accepted", TIMEOUT, () -> retainer.findStatus() != null);
        return retainer;
    }

    private void waitForEnd(Retainer retainer) {
        script.cluster.waitUntil(() -> retainer + " is done", TIMEOUT, retainer::isDone);
    }
}
