package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 1);

    @Test
    void injectsPowerLossBesideDestroyedServerOnlyIfRootHasFiveVoters() {
        IntStream.range(3, 6).forEach(script::addServer);
        FaultInjector faults = startInjector();
        assertThat(script.getReplicaIds(ROOT)).hasSize(3);

        assertThat(faults.injectIfAllowed(Fault.POWER_LOSS_BESIDE_DESTROYED_SERVER, 2))
                .isFalse();

        script.cluster.waitUntil(
                "the root has five voters",
                TIMEOUT,
                () -> script.getReplicaIds(ROOT).size() == 5 && script.cluster.isReady());
        assertThat(faults.injectIfAllowed(Fault.POWER_LOSS_BESIDE_DESTROYED_SERVER, 2))
                .isTrue();
    }

    /** The injector schedules no fault of its own. */
    private FaultInjector startInjector() {
        var config = new SimulationConfig(
                script.cluster.getSettings(),
                Duration.ofMillis(1),
                TIMEOUT,
                /* callsPerSecond= */ 0,
                List.of(),
                TIMEOUT,
                /* startsDuringCreation= */ false,
                /* hasBulkWrites= */ false,
                /* hasLargeHeap= */ false);
        var faults = new FaultInjector(script.cluster, script.client, config, new SplittableRandom(1));
        faults.startFaults();
        return faults;
    }
}
