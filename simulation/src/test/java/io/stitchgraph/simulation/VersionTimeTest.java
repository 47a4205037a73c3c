package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VersionTimeTest {
    private record Write(long version, long startMillis, long endMillis) {}

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);
    private final List<Write> writes = new ArrayList<>();

    @Test
    void keepsTimesThroughARestartOfAllServers() {
        writeEdges(30);
        checkTimes(0);

        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofMinutes(10));
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        writeEdges(3);

        checkTimes(0);
        script.recoverAndAudit();
    }

    @Test
    void keepsTheTimeOfAVersionWhoseLeaderDiesBeforeItsNextEntry() {
        int leaderId = script.getLeaderId(ROOT);
        writeEdge((leaderId + 1) % 3);
        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofMinutes(10));
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        checkTimes(0);
    }

    /** The write waits for the election, so it is in the new leader's first entry. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 150", "3, 300", "9, 0", "9, 150", "9, 300", "30, 0"})
    void keepsTheTimeOfAVersionBetweenTwoElections(int serverCount, int crashDelayMillis) {
        var failover = new ScriptedCluster(1, serverCount, 3);
        GraphCluster cluster = failover.cluster;
        failover.runFor(Duration.ofMillis(crashDelayMillis));
        int leaderId = failover.getLeaderId(ROOT);
        failover.getServer(leaderId).crash();
        long version = failover.writeEdge((leaderId + 1) % serverCount, "account:1", "card:1");
        long endMillis = SimulatedServer.toEpochMillis(cluster.getScheduler().getNanoTime());

        cluster.getServerIds().forEach(id -> failover.getServer(id).crash());
        failover.runFor(Duration.ofSeconds(10));
        cluster.getServerIds().forEach(cluster::startServer);
        cluster.waitUntilReady();

        assertThat(ScriptedClocks.readTime(failover.client, 0, version)).isBetween(endMillis - 1000, endMillis);
    }

    @Test
    void keepsTheTimeOfTheFirstVersionAfterARestartOfAllServers() {
        for (int restartCount = 0; restartCount < 5; restartCount++) {
            script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
            script.runFor(Duration.ofSeconds(10));
            script.cluster.getServerIds().forEach(script.cluster::startServer);
            writeEdge(restartCount % 3);
        }
        script.cluster.waitUntilReady();

        checkTimes(0);
    }

    /** The median is behind by the transit time of a report. */
    @ParameterizedTest
    @ValueSource(strings = {"-PT1H", "-P20000D", "PT1M", "P25000D"})
    void ignoresTheWrongClockOfANewLeader(Duration error) {
        writeEdges(3);
        int oldLeaderId = script.getLeaderId(ROOT);
        script.getServer(oldLeaderId).crash();
        script.cluster.waitUntil(
                "a new leader",
                Duration.ofSeconds(10),
                () -> script.cluster.findLeaderId(ROOT).isPresent());
        int leaderId = script.getLeaderId(ROOT);
        script.getServer(leaderId).setWallClockError(error);
        script.runFor(Duration.ofSeconds(5));
        for (int count = 0; count < 3; count++) {
            writeEdge(leaderId);
            script.runFor(Duration.ofSeconds(1));
        }
        assertThat(script.getLeaderId(ROOT)).isEqualTo(leaderId);
        script.cluster.startServer(oldLeaderId);
        script.cluster.waitUntilReady();
        writeEdges(3);

        checkTimes(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-PT1H", "P25000D"})
    void ignoresAWrongClockFromTheFirstEntryOfATerm(Duration error) {
        writeEdges(3);
        for (int wrongId = 0; wrongId < 3; wrongId++) {
            script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
            for (int serverId = 0; serverId < 3; serverId++) {
                script.getServer(serverId).setWallClockError(serverId == wrongId ? error : Duration.ZERO);
                script.cluster.startServer(serverId);
            }
            script.cluster.waitUntilReady();
            writeEdges(10);
        }

        checkTimes(20);
    }

    /** The first time has no earlier one to contradict a clock, in a new cluster as at an upgrade. */
    @ParameterizedTest
    @CsvSource({"0, 1, -P1000D", "1, 2, -P1000D", "2, 0, -P1000D", "2, 1, -P1000D", "0, 1, P1000D", "2, 0, P1000D"})
    void takesTheFirstTimeFromNeitherOfTwoClocksThatDisagree(int wrongId, int silentId, Duration error) {
        var cluster = new GraphCluster(1, script.cluster.getSettings(), 0);
        var client = new RecordingClient(cluster);
        cluster.getServer(wrongId).setWallClockError(error);
        // The third server takes part in the creation, but its clock is never reported.
        cluster.setIndirectRoutes(false);
        cluster.getNetwork().setFilter((senderId, _, frame) -> senderId != silentId || !hasClockReading(frame));
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        // This step of the clock must not shift the times that wait for their conversion.
        cluster.getServer(wrongId).setWallClockError(Duration.ZERO);
        cluster.getScheduler().runFor(Duration.ofSeconds(5));

        assertThat(ScriptedClocks.readTime(client, 0, 0))
                .isBetween(
                        SimulatedServer.toEpochMillis(0),
                        SimulatedServer.toEpochMillis(cluster.getScheduler().getNanoTime()));
    }

    @Test
    void neverDecreasesTimesWhenAllClocksGoBack() {
        writeEdges(1);
        setClockErrors(Duration.ofHours(-1));
        writeEdges(1);

        assertThat(readTime(writes.getLast().version()))
                .isGreaterThanOrEqualTo(writes.getFirst().startMillis());
    }

    @Test
    void correctsTimesAfterAllClocksWereFarAhead() {
        writeEdges(2);
        setClockErrors(Duration.ofDays(25_000));
        long version = script.writeEdge(0, "a:1", "b:1");
        setClockErrors(Duration.ZERO);
        writeEdges(3);

        checkTimes(0);
        assertThat(readTime(version)).isLessThan(getNowMillis());
    }

    @Test
    void refusesAFutureTimeAndOneBeforeTheCluster() {
        assertThat(script.client.waitForCall(sendTime(getNowMillis() + 1000)).getErrorCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(script.client.waitForCall(sendTime(-1)).getErrorCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
        assertThat(script.client
                        .waitForCall(sendTime(getNowMillis() + 100))
                        .getResult()
                        .version())
                .isEqualTo(script.firstVersion);
    }

    static boolean hasClockReading(byte[] frame) {
        return ScriptedRemovals.containsMessage(
                frame,
                message -> message instanceof MonitorMessage.Reports || message instanceof MonitorMessage.ClockReading);
    }

    private void setClockErrors(Duration error) {
        script.runFor(Duration.ofSeconds(2));
        script.cluster.getServerIds().forEach(id -> script.getServer(id).setWallClockError(error));
        script.runFor(Duration.ofSeconds(2));
    }

    private void writeEdges(int count) {
        for (int index = 0; index < count; index++) {
            writeEdge(index % 3);
            script.runFor(Duration.ofMillis(150));
        }
    }

    private void writeEdge(int serverId) {
        long startMillis = getNowMillis();
        long version = script.writeEdge(serverId, "account:" + writes.size(), "card:" + writes.size());
        writes.add(new Write(version, startMillis, getNowMillis()));
    }

    private void checkTimes(long toleranceMillis) {
        for (Write write : writes) {
            long timeMillis = readTime(write.version());
            assertThat(timeMillis)
                    .as("the time of %s", write)
                    .isBetween(write.startMillis() - toleranceMillis, write.endMillis() + toleranceMillis);
            assertThat(script.client.retryCall(() -> sendTime(timeMillis)))
                    .isEqualTo(new VersionTime(write.version(), timeMillis));
            assertThat(script.client.retryCall(() -> sendTime(timeMillis - 1)).version())
                    .isLessThan(write.version());
        }
    }

    private long readTime(long version) {
        return ScriptedClocks.readTime(script.client, 0, version);
    }

    private Call<VersionTime> sendTime(long epochMillis) {
        return script.client.sendUncheckedCall(
                "findVersion",
                1,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.findVersion(epochMillis, DEFAULT_TIMEOUT_MILLIS, callback));
    }

    private long getNowMillis() {
        return SimulatedServer.toEpochMillis(script.cluster.getScheduler().getNanoTime());
    }
}
