package io.stitchgraph.http.admission;

import static io.stitchgraph.http.admission.QueueSimulation.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.admission.QueueSimulation.Callers;
import io.stitchgraph.http.admission.QueueSimulation.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckQueueTest {
    private final QueueSimulation simulation = new QueueSimulation(true);

    private Outcomes runPhase(Callers callers, double load, long millis) {
        Outcomes outcomes = callers.startPhase(load);
        simulation.run(millis);
        return outcomes;
    }

    private Callers startWrites(long timeoutMillis, double load) {
        Callers writes = simulation.addCallers(true, timeoutMillis);
        runPhase(writes, load, 1000);
        return writes;
    }

    @Test
    void collapsesWithoutAdmission() {
        var unprotected = new QueueSimulation(false);
        Outcomes spike = unprotected.addCallers(true, 100).startPhase(3);
        unprotected.run(3000);
        assertThat(spike.getGoodputShare(3)).isLessThan(0.1);
    }

    @ParameterizedTest
    @CsvSource({
        "100, 1.1, 3, 3",
        "100, 3, 0, 3",
        "100, 3, 3, 3",
        "100, 10, 3, 3",
        "20, 10, 3, 3",
        "250, 10, 3, 3",
        "100, 3, 3, 30"
    })
    void keepsGoodputDuringSpikeAndRecovers(long timeoutMillis, double load, int retryCount, long baseMillis) {
        simulation.baseNanos = baseMillis * MILLISECOND;
        Callers writes = startWrites(timeoutMillis, 0.5);
        writes.retryCount = retryCount;

        Outcomes spike = runPhase(writes, load, 5000);
        runPhase(writes, 0.5, 1000);
        Outcomes after = runPhase(writes, 0.5, 1000);
        runPhase(writes, 0.5, timeoutMillis);

        assertThat(spike.getGoodputShare(5)).isGreaterThan(0.85);
        assertThat(spike.refusalCount).isPositive();
        assertThat(after.refusalCount).isZero();
        assertThat(after.getInTimeShare()).isEqualTo(1);
    }

    /** With all callers in flight, each write would commit in time, and each search would time out. */
    @ParameterizedTest
    @ValueSource(ints = {900, 1500, 3000})
    void shedsWritesWhoseSearchesWouldTimeOut(int callerCount) {
        simulation.searchNanos = commitNanos -> commitNanos;
        Callers writes = startWrites(100, 0.1);
        writes.isClosedLoop = true;
        writes.startPhase(0);
        for (int index = 0; index < callerCount; index++) {
            writes.sendCall();
            simulation.run(1);
        }
        simulation.run(1000);

        Outcomes outcomes = runPhase(writes, 0, 3000);

        assertThat(outcomes.searchTimeoutCount).isLessThan(outcomes.inTimeCount / 10);
        assertThat(outcomes.getGoodputShare(3)).isGreaterThan(0.8);
    }

    @Test
    void shedsNothingWhileSearchesWaitForUnavailableShard() {
        Callers writes = startWrites(100, 0.5);
        simulation.searchNanos = _ -> 1000 * MILLISECOND;

        Outcomes outcomes = runPhase(writes, 0.5, 3000);
        runPhase(writes, 0, 100);

        assertThat(outcomes.searchTimeoutCount).isEqualTo(outcomes.sentCount);
    }

    @Test
    void keepsGoodputIfFirstCallsAreSpike() {
        Outcomes spike = runPhase(simulation.addCallers(true, 100), 10, 10_000);
        assertThat(spike.getGoodputShare(10)).isGreaterThan(0.85);
    }

    /** A real client then stops sending the excess. */
    @Test
    void refusesFloodThatLeavesNoTimeToAnswer() {
        simulation.receiveCost = 0.1;
        Callers writes = startWrites(100, 0.5);
        simulation.stall(100);
        assertThat(runPhase(writes, 20, 300).refusalCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.5, 0.95})
    void shedsNothingBelowCapacity(double load) {
        Callers writes = simulation.addCallers(true, 100);
        Outcomes outcomes = runPhase(writes, load, 5000);
        runPhase(writes, 0, 100);
        assertThat(outcomes.getInTimeShare()).isEqualTo(1);
    }

    @Test
    void answersBurstThatFitsTimeoutAfterLowLoad() {
        Callers writes = startWrites(100, 0.01);
        Outcomes burst = writes.startPhase(0);
        for (int index = 0; index < 700; index++) {
            writes.sendCall();
        }
        simulation.run(100);
        assertThat(burst.inTimeCount).isEqualTo(700);
    }

    @ParameterizedTest
    @CsvSource({"40, 0", "80, 0", "200, 0", "200, 3", "500, 0", "500, 3", "2000, 0"})
    void refusesNothingInStallAndMissesOnlyItsDuration(long stallMillis, int retryCount) {
        double load = 0.2;
        Callers writes = startWrites(100, load);
        writes.retryCount = retryCount;

        simulation.stall(stallMillis);
        Outcomes outcomes = runPhase(writes, load, stallMillis + 1000);
        runPhase(writes, load, 100);

        double missedMillis = (1 - outcomes.getInTimeShare()) * (stallMillis + 1000);
        assertThat(outcomes.refusalCount).isZero();
        assertThat(missedMillis).isLessThanOrEqualTo(stallMillis < 100 ? 0 : (double) stallMillis);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.7, 0.9})
    void answersOtherShardsWhileSomeAreUnavailable(double unavailableShare) {
        Callers writes = startWrites(100, 0.5);
        simulation.unavailableShare = unavailableShare;
        Outcomes outcomes = runPhase(writes, 0.5, 5000);
        runPhase(writes, 0.5, 100);
        assertThat(outcomes.refusalCount).isZero();
        assertThat(outcomes.getInTimeShare()).isGreaterThan(0.95 * (1 - unavailableShare));
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 50})
    void takesSlowerNetworkForNoOverload(long baseMillis) {
        Callers writes = startWrites(100, 0.5);
        simulation.baseNanos = baseMillis * MILLISECOND;
        Outcomes outcomes = runPhase(writes, 0.5, 5000);
        runPhase(writes, 0.5, 100);
        assertThat(outcomes.refusalCount).isZero();
        assertThat(outcomes.getInTimeShare()).isGreaterThan(0.99);
    }

    @ParameterizedTest
    @ValueSource(longs = {55, 70, 85})
    void leavesOverloadIfLatencyWithoutLoadIsMostOfTimeout(long baseMillis) {
        simulation.baseNanos = baseMillis * MILLISECOND;
        Callers writes = startWrites(100, 0.5);
        runPhase(writes, 3, 1000);
        runPhase(writes, 0.5, 2000);
        Outcomes after = runPhase(writes, 0.5, 1000);
        runPhase(writes, 0.5, 100);
        assertThat(after.getInTimeShare()).isGreaterThan(0.99);
    }

    @Test
    void adaptsToNetworkThatSuddenlyTakesMostOfTimeout() {
        Callers writes = startWrites(100, 0.5);
        simulation.baseNanos = 75 * MILLISECOND;
        runPhase(writes, 0.5, 4000);
        Outcomes after = runPhase(writes, 0.5, 1000);
        runPhase(writes, 0.5, 100);
        assertThat(after.getInTimeShare()).isGreaterThan(0.99);
    }

    @Test
    void refusesNoOtherCallForHopelessTimeout() {
        Callers hopeless = simulation.addCallers(true, 1);
        hopeless.startPhase(0.3);
        Callers writes = simulation.addCallers(true, 100);
        Outcomes outcomes = runPhase(writes, 0.5, 3000);
        runPhase(writes, 0.5, 100);
        assertThat(outcomes.getInTimeShare()).isEqualTo(1);
    }

    @Test
    void sharesCapacityBetweenWritesAndFasterReads() {
        Callers writes = simulation.addCallers(true, 100);
        Callers reads = simulation.addCallers(false, 100);
        Outcomes readOutcomes = reads.startPhase(3);
        Outcomes writeOutcomes = runPhase(writes, 3, 5000);
        assertThat(writeOutcomes.getGoodputShare(5)).isGreaterThan(0.35);
        assertThat(readOutcomes.getGoodputShare(5)).isGreaterThan(0.2);
        assertThat(writeOutcomes.getGoodputShare(5) + readOutcomes.getGoodputShare(5))
                .isGreaterThan(0.85);
    }
}
