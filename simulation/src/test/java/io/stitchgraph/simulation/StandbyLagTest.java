package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.ReadMode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No wall clock makes a standby's lag too small. */
class StandbyLagTest {
    private long sourceVersion;

    @ParameterizedTest
    @CsvSource({
        "true, PT1H, false",
        "true, PT1H, true",
        "true, P40D, true",
        "true, -PT1H, true",
        "true, PT8S, false",
        "false, PT1H, false",
        "false, PT1H, true",
        "false, P40D, true",
        "false, -PT1H, true"
    })
    void reportsTheLagAfterWrongClocks(boolean isFinalized, Duration error, boolean isCommon) {
        var clocks = ScriptedClocks.create(isFinalized);
        copyIncrements(clocks, 2);
        if (isCommon) {
            clocks.setErrors(error);
        } else {
            clocks.setError(clocks.script.getLeaderId(ROOT), error);
        }
        copyIncrements(clocks, 4);
        clocks.setErrors(ZERO);
        copyIncrements(clocks, 4);

        clocks.script.runFor(ofSeconds(10));

        assertLag(clocks, 10_000, 11_500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-PT1H", "-PT9S", "-PT12S"})
    void reportsTheLagWhileAllClocksAreBehind(Duration error) {
        var clocks = ScriptedClocks.create(true);
        copyIncrements(clocks, 2);

        clocks.setErrors(error);
        clocks.script.runFor(ofSeconds(30));

        assertLag(clocks, 30_000, 31_500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT0S", "-P1D"})
    void countsDowntime(Duration error) {
        var clocks = ScriptedClocks.create(true);
        copyIncrements(clocks, 2);

        clocks.restartAll(Duration.ofHours(1), error);
        clocks.script.runFor(ofSeconds(1));

        ImportState.Status status = readState(clocks);
        assertThat(status.state().computeLagMillis(status.timeMillis()))
                .isGreaterThanOrEqualTo(Duration.ofHours(1).toMillis());
        copyIncrements(clocks, 1);
        assertLag(clocks, 0, 1500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsTheLagAfterTheFailureOfALeaderWhoseClockWasAhead(boolean isFinalized) {
        var clocks = ScriptedClocks.create(isFinalized);
        clocks.setError(clocks.script.getLeaderId(ROOT), ofSeconds(9));
        copyIncrements(clocks, 2);
        long startMillis = clocks.getTrueMillis();
        clocks.script.runFor(ofSeconds(8));

        int leaderId = clocks.script.getLeaderId(ROOT);
        clocks.setErrors(ZERO);
        clocks.script.getServer(leaderId).crash();
        clocks.script.runFor(ofSeconds(3));
        clocks.script.cluster.startServer(leaderId);
        clocks.script.cluster.waitUntilReady();
        clocks.script.runFor(ofSeconds(1));

        long minMillis = clocks.getTrueMillis() - startMillis + 800;
        assertLag(clocks, minMillis, 3 * minMillis);
    }

    @Test
    void keepsTheLagSmallWhileTheTimeWaitsForClocksThatWentBack() {
        var clocks = ScriptedClocks.create(true);
        copyIncrements(clocks, 1);
        clocks.setErrors(ofSeconds(-30));

        copyIncrements(clocks, 45);

        assertLag(clocks, 900, 1500);
    }

    @Test
    void ignoresAReadTimeInTheFuture() {
        var clocks = ScriptedClocks.create(false);
        copyIncrements(clocks, 1);
        copyIncrement(
                clocks, readState(clocks).timeMillis() + Duration.ofHours(1).toMillis());

        clocks.script.runFor(ofSeconds(10));

        assertLag(clocks, 10_000, 11_500);
    }

    private void copyIncrements(ScriptedClocks clocks, int count) {
        for (int index = 0; index < count; index++) {
            copyIncrement(clocks, readState(clocks).timeMillis());
            clocks.script.runFor(ofSeconds(1));
        }
    }

    private void copyIncrement(ScriptedClocks clocks, long readTimeMillis) {
        long afterVersion = sourceVersion++;
        for (ImportStep step : List.of(
                new ImportStep.Begin(sourceVersion, "source", afterVersion, sourceVersion, true, readTimeMillis),
                new ImportStep.Finish(sourceVersion, false, 0))) {
            RecordingClient client = clocks.script.client;
            client.retryCall(() -> client.<ImportState.Status>sendCall(
                    "changeState",
                    0,
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.getImports().changeState(step, DEFAULT_TIMEOUT_MILLIS, callback)));
        }
    }

    private static ImportState.Status readState(ScriptedClocks clocks) {
        RecordingClient client = clocks.script.client;
        return client.retryCall(() -> client.<ImportState.Status>sendCall(
                "readState",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.getImports().readState(DEFAULT_TIMEOUT_MILLIS, callback)));
    }

    private static void assertLag(ScriptedClocks clocks, long minMillis, long maxMillis) {
        ImportState.Status status = readState(clocks);
        assertThat(status.state().computeLagMillis(status.timeMillis())).isBetween(minMillis, maxMillis);
        for (int serverId : clocks.script.cluster.getServerIds()) {
            assertThat(readStale(clocks, serverId, maxMillis)
                            .getResult()
                            .stamp()
                            .lagMillis())
                    .isGreaterThanOrEqualTo(minMillis);
            assertThat(readStale(clocks, serverId, Math.max(1, minMillis)).getErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
        assertThat(clocks.script.cluster.getStatuses())
                .extracting(server -> server.gauges().get("replication_lag_millis"))
                .allSatisfy(lagMillis -> assertThat(lagMillis).isBetween(minMillis, maxMillis));
    }

    private static Call<Components> readStale(ScriptedClocks clocks, int serverId, long maxLagMillis) {
        RecordingClient client = clocks.script.client;
        return client.waitForCall(client.sendUncheckedCall(
                "readComponents",
                serverId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.readComponents(
                        Keys.encodeKeys(List.of("account:1")),
                        new ReadMode.Stale(maxLagMillis),
                        DEFAULT_TIMEOUT_MILLIS,
                        callback)));
    }
}
