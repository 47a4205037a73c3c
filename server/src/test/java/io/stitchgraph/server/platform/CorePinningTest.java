package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorePinningTest {
    @ParameterizedTest
    @CsvSource({"95, 2, true", "60, 0, true", "50, 50, false", "20, 0, false"})
    void pinsOnlyBusyThreadThatDoesNotShareItsCore(long runningNanos, long waitingNanos, boolean isPinned) {
        var start = new CorePinning.Sample(1000, 500, 300);

        assertThat(new CorePinning.Sample(1100, 500 + runningNanos, 300 + waitingNanos).hasOwnedCoreSince(start))
                .isEqualTo(isPinned);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void releasesThreadThatInheritedOneCore() throws Exception {
        BitSet allProcessors = Libc.readAffinity();
        var oneProcessor = new BitSet();
        oneProcessor.set(allProcessors.nextSetBit(0));
        try (var executor = Executors.newSingleThreadExecutor()) {
            executor.submit(() -> Libc.setAffinity(0, oneProcessor)).get();

            new CorePinning(List.of()).updateTasks();

            assertThat(executor.submit(Libc::readAffinity).get()).isEqualTo(allProcessors);
        }
    }
}
