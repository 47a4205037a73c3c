package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalDouble;

/** A {@link ScriptedCluster} whose wall clocks a test sets. Days of downtime pass without virtual time, by setting every clock. */
final class ScriptedClocks {
    /** A write, and the true times between which it was committed. */
    record Write(String key, long version, long startMillis, long endMillis) {}

    final ScriptedCluster script;
    private Duration skippedTime = Duration.ZERO;
    private int writeCount;

    ScriptedClocks(ScriptedCluster script) {
        this.script = script;
    }

    static ScriptedClocks create(boolean isFinalized) {
        return new ScriptedClocks(
                isFinalized ? new ScriptedCluster(1, 3, 3) : ScriptedCluster.createBeforeFinalization(1, 3, 3));
    }

    long getTrueMillis() {
        return SimulatedServer.toEpochMillis(script.cluster.getScheduler().getNanoTime()) + skippedTime.toMillis();
    }

    void setError(int serverId, Duration error) {
        script.getServer(serverId).setWallClockError(skippedTime.plus(error));
    }

    void setErrors(Duration error) {
        script.cluster.getServerIds().forEach(serverId -> setError(serverId, error));
    }

    /** Kills all servers, and starts them after downtime with clocks that have error. */
    void restartAll(Duration downtime, Duration error) {
        startAllAgain(downtime, error);
        script.cluster.waitUntilReady();
    }

    /** Like {@link #restartAll}, but does not wait for the servers. */
    void startAllAgain(Duration downtime, Duration error) {
        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        skippedTime = skippedTime.plus(downtime);
        setErrors(error);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
    }

    void restartRootLeader() {
        int leaderId = script.getLeaderId(ScriptedCluster.ROOT);
        script.getServer(leaderId).crash();
        script.runFor(Duration.ofSeconds(2));
        script.cluster.startServer(leaderId);
        script.cluster.waitUntilReady();
    }

    Write writeEdge() {
        long startMillis = getTrueMillis();
        String key = "account:" + writeCount++;
        long version = script.writeEdge(findRunningServerId(), key, "card:" + writeCount);
        return new Write(key, version, startMillis, getTrueMillis());
    }

    /** Writes an edge each second, and returns the last write. */
    Write writeForSeconds(int seconds) {
        for (int second = 1; second < seconds; second++) {
            writeEdge();
            script.runFor(Duration.ofSeconds(1));
        }
        Write last = writeEdge();
        script.runFor(Duration.ofSeconds(1));
        return last;
    }

    boolean hasEdge(Write write) {
        return script.readNode(findRunningServerId(), write.key()).size() == 2;
    }

    long getOldestVersion() {
        return script.cluster.getStatuses().stream()
                .mapToLong(ServerStatus::oldestVersion)
                .max()
                .orElseThrow();
    }

    long readMaxGauge(String name) {
        return script.cluster.getStatuses().stream()
                .mapToLong(status -> status.gauges().getOrDefault(name, 0L))
                .max()
                .orElseThrow();
    }

    void setDuration(Duration duration, Setting... settings) {
        var days = OptionalDouble.of(
                duration.toMillis() / (double) Duration.ofDays(1).toMillis());
        for (Setting setting : settings) {
            script.client.retryCall(() -> script.client.<Settings>sendCall(
                    "changeSettings",
                    findRunningServerId(),
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.getOperations()
                            .changeSettings(Map.of(setting, days), DEFAULT_TIMEOUT_MILLIS, callback)));
        }
    }

    long readTime(long version) {
        return readTime(script.client, findRunningServerId(), version);
    }

    static long readTime(RecordingClient client, int serverId, long version) {
        return client.retryCall(() -> client.<VersionTime>sendCall(
                        "readTime",
                        serverId,
                        DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) ->
                                service.readTime(new ReadMode.Pinned(version), DEFAULT_TIMEOUT_MILLIS, callback)))
                .epochMillis();
    }

    int findRunningServerId() {
        return script.cluster.getServerIds().stream()
                .filter(id -> script.getServer(id).isRunning())
                .findFirst()
                .orElseThrow();
    }
}
