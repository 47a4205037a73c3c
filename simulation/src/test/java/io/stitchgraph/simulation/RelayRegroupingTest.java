package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RelayRegroupingTest {
    /** The seed adds servers in quick succession to a cluster with relays. Without a limit on copies, it never ends. */
    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void boundsRelayedFramesWhileServersAreAdded() {
        Map<String, Long> counters = Simulation.runSeed(9_300_833, EnumSet.range(Fault.CRASH, Fault.DESTROYED_SERVER))
                .counters();

        assertThat(counters.get("fault_added_server")).isGreaterThanOrEqualTo(7);
        assertThat(counters.get("simulated_frames")).isLessThan(5_000_000);
    }
}
