package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FaultScheduleTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("seedCount", 150);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysSafeUnderFaultsAndRecovers(boolean hasCleanStops) {
        long entryCount = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .map(seed -> runSeed(seed, hasCleanStops))
                .sum();
        assertThat(entryCount).as("committed entries").isGreaterThanOrEqualTo(SEED_COUNT);
    }

    @Test
    void repeatsRunWithSameSeed() {
        assertThat(runSeed(FIRST_SEED, true)).isEqualTo(runSeed(FIRST_SEED, true));
    }

    private static long runSeed(long seed, boolean hasCleanStops) {
        try {
            return new FaultSchedule(seed, hasCleanStops).runSchedule();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    "replay with: mvn -pl replication -am test -Dtest=FaultScheduleTest -DseedCount=1 -DfirstSeed="
                            + seed,
                    failure);
        }
    }
}
