package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedServer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/** Checks beside a {@link Workload} that the version of a time is readable, and lacks a write that began after that time. */
final class TimeWorkload {
    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private boolean isStopped;

    TimeWorkload(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    void startCalls() {
        callRandomServer(serverId -> {
            long epochMillis =
                    SimulatedServer.toEpochMillis(cluster.getScheduler().getNanoTime()) - 1;
            client.writeEdges(
                            serverId,
                            List.of(new TextEdge("clock:1", "clock:2", "link")),
                            List.of(),
                            DEFAULT_TIMEOUT_MILLIS)
                    .addSuccessHandler(written -> runLater(
                            () -> findVersion(epochMillis, written.stamp().version())));
        });
        runLater(this::startCalls);
    }

    void stopCalls() {
        isStopped = true;
    }

    private void findVersion(long epochMillis, long laterVersion) {
        callRandomServer(serverId -> client.<VersionTime>sendCall(
                        "findVersion",
                        serverId,
                        DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) -> service.findVersion(epochMillis, DEFAULT_TIMEOUT_MILLIS, callback))
                .addSuccessHandler(found -> checkThat(
                        found.version() < laterVersion && found.epochMillis() <= epochMillis,
                        "epochMillis=%d gave %s, but the write with version=%d began later",
                        epochMillis,
                        found,
                        laterVersion)));
    }

    private void callRandomServer(IntConsumer sendCall) {
        int serverId = Draws.drawElement(random, cluster.getServerIds());
        if (cluster.getServer(serverId).isRunning()) {
            sendCall.accept(serverId);
        }
    }

    private void runLater(Runnable task) {
        cluster.getScheduler().schedule(Draws.drawMillis(random, 50, 3_000).toNanos(), () -> {
            if (!isStopped) {
                task.run();
            }
        });
    }
}
