package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.TIMEOUT;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.operation.OperationStatus;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The read of the version before a load races with the retentions that the root starts. */
class OperationWorkloadTest {
    private final ScriptedRemovals removals = new ScriptedRemovals(1, 3, 3, ScriptedCluster.WINDOW_ENTRY_COUNT);
    private final GraphCluster cluster = removals.script.cluster;
    private final RecordingClient client = removals.client;
    private final SplittableRandom random = new SplittableRandom(1);
    private final OperationWorkload operations =
            new OperationWorkload(cluster, client, new Workload(cluster, client, random), random, List.of());

    @Test
    void acceptsRetentionThatBecomesKnownDuringReadBeforeLoad() {
        long loadVersion = deleteVersionBeforeLoad();
        long startNanos = cluster.getScheduler().getNanoTime();
        client.getVersions()
                .followOldestVersion(() -> cluster.getScheduler().getNanoTime() > startNanos ? loadVersion : 0);

        operations.readBeforeLoad(createStar("hub:", 10), loadVersion);

        assertThat(client.countCalls()).containsEntry("VERSION_EXPIRED", 1L);
    }

    @Test
    void rejectsExpiredVersionWithoutKnownRetention() {
        long loadVersion = deleteVersionBeforeLoad();

        assertThatThrownBy(() -> operations.readBeforeLoad(createStar("hub:", 10), loadVersion))
                .hasStackTraceContaining("reads no deleted version");
    }

    /** Returns the version of the load. The client does not record the retention. */
    private long deleteVersionBeforeLoad() {
        long loadVersion = removals.loadEdges(createStar("hub:", 10)).getVersion();
        removals.<OperationStatus>callOperations((service, callback) ->
                        service.startRetention("retention", loadVersion, OperationCaller.TIMEOUT_MILLIS, callback))
                .getResult();
        cluster.waitUntil(
                "every server has oldestVersion=" + loadVersion,
                TIMEOUT,
                () -> cluster.getStatuses().stream().allMatch(status -> status.oldestVersion() == loadVersion));
        return loadVersion;
    }
}
