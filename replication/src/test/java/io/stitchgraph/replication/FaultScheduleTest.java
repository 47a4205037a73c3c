package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("seedCount", 150);

    @Test
    void staysSafeUnderFaultsAndRecovers() {
        long entryCount = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .map(FaultScheduleTest::runSeed)
                .sum();
        assertThat(entryCount).as("committed entries").isGreaterThanOrEqualTo(SEED_COUNT);
    }

    @Test
    void repeatsRunWithSameSeed() {
        assertThat(runSeed(FIRST_SEED)).isEqualTo(runSeed(FIRST_SEED));
    }

    private static long runSeed(long seed) {
        try {
            return new FaultSchedule(seed).runSchedule();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    "replay with: mvn -pl replication -am test -Dtest=FaultScheduleTest -DseedCount=1 -DfirstSeed="
                            + seed,
                    failure);
        }
    }
}
