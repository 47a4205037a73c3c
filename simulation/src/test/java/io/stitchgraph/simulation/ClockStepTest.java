package io.stitchgraph.simulation;

import static io.stitchgraph.protocol.operation.Setting.EDGE_LIFETIME_DAYS;
import static io.stitchgraph.protocol.operation.Setting.HISTORY_DAYS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.simulation.ScriptedClocks.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wrong wall clocks delete nothing early and change no right time, and what is due still goes. */
@Tag("slow")
class ClockStepTest {
    @ParameterizedTest
    @CsvSource({"true, P40D", "true, -P40D", "true, P25000D", "false, P40D", "false, -P40D", "false, P25000D"})
    void deletesNothingByAStepOfAllClocks(boolean isFinalized, Duration error) {
        var clocks = ScriptedClocks.create(isFinalized);
        List<Write> writes = createOldHistory(clocks);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);

        clocks.setErrors(error);
        writes.add(clocks.writeForSeconds(10));
        clocks.setErrors(ZERO);
        clocks.writeForSeconds(10);

        assertKept(clocks, writes.subList(1, writes.size()));
    }

    @ParameterizedTest
    @CsvSource({"true, P40D", "true, -P40D", "false, P40D", "false, -P40D"})
    void deletesNothingByAStartOnWrongClocks(boolean isFinalized, Duration error) {
        var clocks = ScriptedClocks.create(isFinalized);
        List<Write> writes = createOldHistory(clocks);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);

        clocks.restartAll(ZERO, error);
        writes.add(clocks.writeForSeconds(5));
        clocks.restartRootLeader();
        clocks.writeForSeconds(5);
        clocks.restartAll(ZERO, ZERO);
        clocks.writeForSeconds(10);

        assertKept(clocks, writes.subList(1, writes.size()));
    }

    /** Nothing contradicts these clocks until they are set. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsWhatWasWrittenWhileAllClocksLackedTheDowntime(boolean isFinalized) {
        var clocks = ScriptedClocks.create(isFinalized);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        clocks.restartAll(ofDays(100), ofDays(-100));
        Write write = clocks.writeForSeconds(3);
        clocks.writeForSeconds(1);

        clocks.setErrors(ZERO);
        clocks.writeForSeconds(10);

        assertKept(clocks, List.of(write));
    }

    @Test
    @ExpectedToFail(
            withExceptions = ViolationError.class,
            value = "Before the finalization, a step counts for up to an hour")
    void deletesNothingEarlyAfterStepsBeforeFinalization() {
        assertThat(new ClockSimulation(7_501_116).runPhases().get("clock_steps_before_finalization"))
                .isPositive();
    }

    @Test
    void deletesNothingByClocksThatStayAheadForLongerThanAProbation() {
        var clocks = ScriptedClocks.create(true);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeForSeconds(2);
        clocks.restartAll(ZERO, ofDays(40));

        clocks.script.runFor(Duration.ofMinutes(65));
        clocks.writeForSeconds(3);

        assertKept(clocks, List.of(write));
    }

    /** A step of 5 or 10 days ends within the last downtime, where it looks like the correction of that jump. */
    @ParameterizedTest
    @CsvSource({
        "true, -P11D, 5", "true, -P11D, 60", "true, -P5D, 2", "true, -P5D, 60", "true, -P10D, 5", "true, -PT1H, 5",
        "true, -P20000D, 5", "true, PT1H, 5", "true, P40D, 5", "true, P25000D, 5", "false, -P11D, 60",
                "false, -P5D, 60",
        "false, -PT1H, 5", "false, P40D, 5"
    })
    void keepsTimesThroughAStepOfAllClocks(boolean isFinalized, Duration error, int seconds) {
        var clocks = ScriptedClocks.create(isFinalized);
        List<Write> writes = createOldHistory(clocks);

        clocks.setErrors(error);
        Write during = clocks.writeForSeconds(seconds);
        clocks.setErrors(ZERO);
        clocks.script.runFor(ofSeconds(2));
        writes.add(clocks.writeForSeconds(2));
        clocks.restartAll(ZERO, ZERO);

        assertTimes(clocks, writes, 100);
        assertTimes(clocks, List.of(during), isFinalized ? 100 : 3000);
    }

    @ParameterizedTest
    @CsvSource({"-P11D, true", "-P11D, false", "P40D, true", "P40D, false", "PT2H, false"})
    void keepsTimesThroughAStartOnWrongClocks(Duration error, boolean restartsAgain) {
        var clocks = ScriptedClocks.create(true);
        List<Write> writes = createOldHistory(clocks);

        clocks.restartAll(Duration.ofMinutes(5), error);
        Write during = clocks.writeForSeconds(3);
        if (restartsAgain) {
            clocks.restartAll(ZERO, ZERO);
        }
        clocks.setErrors(ZERO);
        clocks.script.runFor(ofSeconds(15));
        writes.add(clocks.writeForSeconds(2));

        assertTimes(clocks, writes, 100);
        assertTimes(clocks, List.of(during), restartsAgain ? 310_000 : 100);
    }

    @Test
    void countsAShortDowntimeBeforeTheVersionsOfClocksThatWereBehind() {
        var clocks = ScriptedClocks.create(true);
        clocks.writeEdge();
        clocks.restartAll(Duration.ofMillis(300), ofDays(-10));
        Write write = clocks.writeForSeconds(2);

        clocks.setErrors(ZERO);
        clocks.script.runFor(ofSeconds(2));

        assertTimes(clocks, List.of(write), 100);
    }

    @Test
    void keepsTheTimeOfTheLastVersionBeforeAStartOnClocksThatAreBehind() {
        var clocks = ScriptedClocks.create(true);
        List<Write> writes = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            writes.add(clocks.writeEdge());
            clocks.startAllAgain(ofDays(1), ofDays(-10));
            clocks.writeEdge();
            clocks.setErrors(ZERO);
            clocks.script.runFor(ofSeconds(2));
        }

        assertTimes(clocks, writes, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletesNothingAfterTheFinalizationByAnErrorBeforeIt(boolean changesLeader) {
        var clocks = ScriptedClocks.create(false);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeForSeconds(2);
        clocks.restartAll(ofDays(4), ofDays(40));
        clocks.writeForSeconds(4);
        clocks.setErrors(ZERO);
        clocks.writeForSeconds(10);
        clocks.script.finalizeUpgrade();
        clocks.writeForSeconds(2);
        if (changesLeader) {
            clocks.restartRootLeader();
        }

        clocks.script.cluster.getNetwork().setFilter((_, _, frame) -> !VersionTimeTest.hasClockReading(frame));
        clocks.script.runFor(ofSeconds(4));
        clocks.script.cluster.getNetwork().setFilter((_, _, _) -> true);
        clocks.setErrors(ofDays(40));
        clocks.writeForSeconds(5);
        clocks.setErrors(ZERO);
        clocks.writeForSeconds(5);

        assertKept(clocks, List.of(write));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsACorrectionThroughARestartOrARepeatOfTheError(boolean repeatsError) {
        var clocks = ScriptedClocks.create(true);
        Duration error = ofSeconds(repeatsError ? 3600 : 25);
        clocks.restartAll(ofSeconds(15), error);
        clocks.writeForSeconds(2);
        clocks.setErrors(ZERO);
        Write write = clocks.writeForSeconds(40);

        if (repeatsError) {
            clocks.setErrors(error);
            clocks.writeForSeconds(5);
            clocks.setErrors(ZERO);
        } else {
            clocks.restartAll(ofSeconds(24), ZERO);
        }
        clocks.writeForSeconds(3);

        assertTimes(clocks, List.of(write), 100);
    }

    /** Samples are thinned by their age, and never across a downtime. */
    @Test
    void keepsTheResolutionOfTimesWhileAllClocksAreYearsAhead() {
        var clocks = ScriptedClocks.create(true);
        List<Write> writes = new ArrayList<>();
        for (int index = 0; index < 2200; index++) {
            clocks.setErrors(index > 1100 ? ofDays(1000) : ZERO);
            writes.add(clocks.writeEdge());
            clocks.script.runFor(Duration.ofMillis(100));
        }

        assertTimes(clocks, writes.subList(0, 20), 100);
    }

    /** The jump was logged as a gap between samples, so only the clock's duration can tell that it was an error. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void correctsAStartOnClocksAheadBeforeTheFinalization(boolean finalizes) {
        var clocks = ScriptedClocks.create(false);
        Write before = clocks.writeForSeconds(2);
        clocks.restartAll(ZERO, ofDays(40));
        Write during = clocks.writeForSeconds(2);
        if (finalizes) {
            clocks.script.finalizeUpgrade();
        }

        clocks.setErrors(ZERO);
        clocks.script.runFor(Duration.ofMinutes(62));

        assertTimes(clocks, List.of(before, clocks.writeForSeconds(1)), 100);
        assertTimes(
                clocks,
                List.of(during),
                finalizes ? 100 : Duration.ofMinutes(62).toMillis());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletesWhatIsDueThroughRestartsOfAnIdleCluster(boolean isFinalizedFirst) {
        var clocks = ScriptedClocks.create(isFinalizedFirst);
        clocks.setDuration(ofSeconds(100), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeForSeconds(1);
        clocks.writeForSeconds(1);
        clocks.script.runFor(ofSeconds(30));
        clocks.script.finalizeUpgrade();
        for (int count = 0; count < 3; count++) {
            clocks.restartRootLeader();
            clocks.script.runFor(ofSeconds(12));
        }
        clocks.restartAll(ofDays(1), ZERO);
        clocks.script.runFor(ofSeconds(10));
        assertKept(clocks, List.of(write));

        clocks.script.runFor(ofSeconds(60));

        assertDeleted(clocks, write);
    }

    @Test
    void deletesWhatIsDueBeforeTheFinalizationOnceALeaderHasServedTheDuration() {
        var clocks = ScriptedClocks.create(false);
        clocks.setDuration(ofSeconds(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeForSeconds(1);
        clocks.writeForSeconds(1);
        clocks.restartRootLeader();

        clocks.script.runFor(ofSeconds(45));

        assertDeleted(clocks, write);
    }

    @Test
    void deletesWhatIsDueBeforeTheFinalizationThroughChangesOfTheLeader() {
        var clocks = ScriptedClocks.create(false);
        clocks.setDuration(Duration.ofMinutes(15), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeEdge();
        for (int minute = 1; minute < 85; minute++) {
            clocks.script.runFor(ofSeconds(61));
            clocks.writeEdge();
            if (minute % 10 == 0) {
                clocks.restartRootLeader();
            }
        }

        assertDeleted(clocks, write);
    }

    @Test
    void countsTheAgeThatVersionsHaveAtTheFinalization() {
        var clocks = ScriptedClocks.create(false);
        List<Write> writes = new ArrayList<>();
        for (int index = 0; index <= 56; index++) {
            clocks.restartAll(Duration.ofMinutes(55), ZERO);
            writes.add(clocks.writeForSeconds(1));
            clocks.writeForSeconds(1);
        }
        clocks.setDuration(ofDays(1), EDGE_LIFETIME_DAYS, HISTORY_DAYS);

        clocks.script.finalizeUpgrade();
        clocks.script.runFor(ofSeconds(15));

        // The write at index 29 is the last one that is due. The bound on its age is up to two hours too low.
        assertThat(clocks.hasEdge(writes.getFirst())).isFalse();
        assertThat(clocks.getOldestVersion())
                .isGreaterThanOrEqualTo(writes.get(27).version());
        assertKept(clocks, writes.subList(30, writes.size()));
    }

    /** Before the finalization, the log cannot tell these starts from ones after a downtime of 40 days. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletesNothingByALastingErrorAroundTheFinalization(boolean finalizes) {
        var clocks = ScriptedClocks.create(false);
        clocks.setDuration(ofDays(30), EDGE_LIFETIME_DAYS, HISTORY_DAYS);
        Write write = clocks.writeForSeconds(2);
        clocks.restartAll(ofSeconds(5), ofDays(40));
        clocks.writeForSeconds(2);
        if (finalizes) {
            clocks.script.finalizeUpgrade();
        }
        for (int minute = 0; minute < (finalizes ? 1 : 65); minute++) {
            clocks.script.runFor(ofSeconds(61));
            clocks.writeEdge();
        }
        clocks.restartRootLeader();
        clocks.writeForSeconds(5);

        assertKept(clocks, List.of(write));
    }

    @Test
    void runsHistoryDaysBesideFrequentRetentionsOfOlderVersions() {
        var clocks = ScriptedClocks.create(true);
        clocks.setDuration(ofSeconds(40), HISTORY_DAYS);
        long firstVersion = clocks.writeForSeconds(1).version();
        Write write = clocks.writeForSeconds(1);
        for (int count = 0; count < 25; count++) {
            var retainer = new Retainer(
                    clocks.script.cluster,
                    clocks.script.client,
                    new SplittableRandom(1),
                    "retention" + count,
                    firstVersion,
                    () -> true);
            clocks.writeForSeconds(2);
            clocks.script.cluster.waitUntil("the retention is done", ofSeconds(30), retainer::isDone);
        }

        assertThat(clocks.getOldestVersion()).isGreaterThanOrEqualTo(write.version());
    }

    @Test
    void reportsThePurgeThatDowntimeHasDelayed() {
        var clocks = ScriptedClocks.create(true);
        clocks.setDuration(ofDays(30), HISTORY_DAYS);
        clocks.writeForSeconds(2);
        clocks.restartAll(ofDays(29), ZERO);
        assertThat(clocks.readMaxGauge("purge_delay_millis")).isZero();

        clocks.restartAll(ofDays(4), ZERO);
        clocks.script.runFor(ofSeconds(3));

        assertThat(Duration.ofMillis(clocks.readMaxGauge("purge_delay_millis")))
                .isBetween(ofDays(3), ofDays(3).plusMinutes(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT30S", "-PT30S", "P100D", "-P100D"})
    void answersTimesWithTwoClocksThatDisagree(Duration error) {
        for (int index = 0; index < 2; index++) {
            var clocks = ScriptedClocks.create(true);
            clocks.setError(clocks.script.getFollowerIds(ROOT).get(index), error);
            List<Write> writes = new ArrayList<>(List.of(clocks.writeForSeconds(3)));
            clocks.script.getServer(clocks.script.getLeaderId(ROOT)).crash();
            clocks.script.runFor(ofSeconds(5));

            writes.add(clocks.writeForSeconds(3));

            assertTimes(clocks, writes, 100);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersTimesAfterTheLeaderHasLostTheMedian(boolean isFinalized) {
        var clocks = ScriptedClocks.create(isFinalized);
        List<Integer> followerIds = clocks.script.getFollowerIds(ROOT);
        clocks.setError(followerIds.getFirst(), ofDays(100));
        clocks.script.getServer(followerIds.getLast()).crash();

        assertTimes(clocks, List.of(clocks.writeForSeconds(5)), 100);
    }

    @Test
    void keepsTheTimeOfAVersionWhoseLeaderNeverHadAMedian() {
        var clocks = ScriptedClocks.create(true);
        clocks.script.cluster.getNetwork().setFilter((_, _, frame) -> !VersionTimeTest.hasClockReading(frame));
        clocks.script.getServer(clocks.script.getLeaderId(ROOT)).crash();
        clocks.script.runFor(ofSeconds(5));
        Write write = clocks.writeForSeconds(3);
        clocks.script.cluster.getNetwork().setFilter((_, _, _) -> true);

        clocks.restartAll(ofDays(1), ZERO);

        assertTimes(clocks, List.of(write), 100);
    }

    /** Returns writes of 100 days ago, of 10 days ago and of now. A later write follows each. */
    private static List<Write> createOldHistory(ScriptedClocks clocks) {
        List<Write> writes = new ArrayList<>();
        for (int downtimeDays : new int[] {0, 90, 10}) {
            if (downtimeDays > 0) {
                clocks.restartAll(ofDays(downtimeDays), ZERO);
            }
            writes.add(clocks.writeForSeconds(3));
            clocks.writeForSeconds(1);
        }
        return writes;
    }

    private static void assertKept(ScriptedClocks clocks, List<Write> writes) {
        assertThat(writes).allMatch(clocks::hasEdge);
        assertThat(clocks.getOldestVersion())
                .isLessThanOrEqualTo(writes.getFirst().version());
    }

    private static void assertDeleted(ScriptedClocks clocks, Write write) {
        assertThat(clocks.hasEdge(write)).isFalse();
        assertThat(clocks.getOldestVersion()).isGreaterThan(write.version());
    }

    private static void assertTimes(ScriptedClocks clocks, List<Write> writes, long toleranceMillis) {
        for (Write write : writes) {
            assertThat(clocks.readTime(write.version()))
                    .as("the time of %s", write)
                    .isBetween(write.startMillis() - toleranceMillis, write.endMillis() + toleranceMillis);
        }
    }
}
