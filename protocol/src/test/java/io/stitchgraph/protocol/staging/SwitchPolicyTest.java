package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.staging.SwitchPolicy.Decision.CATCH_UP;
import static io.stitchgraph.protocol.staging.SwitchPolicy.Decision.CONFIRM_SLOW_ROUND;
import static io.stitchgraph.protocol.staging.SwitchPolicy.Decision.PAUSE;
import static io.stitchgraph.protocol.staging.SwitchPolicy.Decision.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SwitchPolicyTest {
    private final SwitchPolicy policy = new SwitchPolicy();

    @ParameterizedTest
    @CsvSource({"10, 200", "300, 600", "900, 1800", "2000, 2000"})
    void givesFirstPauseTheTimeOfARoundWithinTheNormalTimeout(int roundMillis, int expectedTimeoutMillis) {
        assertThat(recordRounds(roundMillis, roundMillis).getLast()).isEqualTo(PAUSE);
        assertThat(policy.startPause()).isEqualTo(expectedTimeoutMillis);
    }

    @Test
    void keepsNormalTimeoutAfterTransientSlowRounds() {
        assertThat(recordRounds(5000, 9000, 1500, 1500)).containsExactly(CATCH_UP, CONFIRM_SLOW_ROUND, CATCH_UP, PAUSE);
        assertThat(policy.startPause()).isEqualTo(2000);
    }

    @Test
    void exceedsNormalTimeoutOnceThreeRoundsHaveNotFitted() {
        assertThat(recordRounds(3000, 3000, 3000)).containsExactly(CATCH_UP, CONFIRM_SLOW_ROUND, PAUSE);
        assertThat(policy.startPause()).isEqualTo(6000);
    }

    @Test
    void neverPausesForRoundBeyondLongestTimeout() {
        assertThat(recordRounds(60_000, 60_000, 60_000, 60_000)).containsOnly(WAIT);
        assertThat(recordRounds(20_000, 20_000)).containsExactly(CATCH_UP, PAUSE);
        assertThat(policy.startPause()).isEqualTo(30_000);
    }

    /** Each paused round ends just after its pause, as if the pause blocked it. */
    @Test
    void boundsPausesWhoseRoundsAreSlowOnlyWhilePaused() {
        List<Integer> timeouts = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            recordRounds(500, 500);
            timeouts.add(policy.startPause());
            assertThat(policy.recordAbort((timeouts.getLast() + 10) * MILLISECOND))
                    .isEqualTo(2 * timeouts.getLast() * MILLISECOND);
        }

        assertThat(timeouts).containsExactly(1000, 2000, 2000, 4000, 4000, 4000);
    }

    private List<SwitchPolicy.Decision> recordRounds(int... durationsMillis) {
        return Arrays.stream(durationsMillis)
                .mapToObj(millis -> policy.recordRound(millis * MILLISECOND))
                .toList();
    }
}
