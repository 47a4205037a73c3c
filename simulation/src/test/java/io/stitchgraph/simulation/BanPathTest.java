package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Knobs;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A {@link BanPathWorkload} without faults, so that the gateways' filters and caches are in use for most searches.
 * -DbanPathSeedCount=N runs more seeds.
 */
final class BanPathTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("banPathSeedCount", 5));
    }

    /** The seeds take turns with loads, removals of every kind, both, and only lists, which need no new filter. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesOracle(long seed) {
        var random = new SplittableRandom(seed);
        Knobs knobs = (name, minValue, defaultValue) ->
                BanPathWorkload.PRUNING_KNOBS.contains(name) ? minValue : defaultValue;
        var script = new ScriptedCluster(seed, random.nextInt(3, 7), random.nextInt(2, 7), 25, 4096, knobs);
        var workload = new Workload(script.cluster, script.client, random.split());
        var operations = new OperationWorkload(script.cluster, script.client, workload, random.split(), List.of());
        var removals =
                new RemovalWorkload(script.cluster, script.client, workload, operations, random.split(), List.of());
        workload.startCalls(10);
        workload.startBanPaths(random.split(), 150);
        script.runFor(Duration.ofSeconds(2));
        if (seed % 5 == 1 || seed % 5 == 3) {
            operations.startOperations();
        }
        if (seed % 5 == 2 || seed % 5 == 3) {
            removals.startRemovals();
        }

        for (int step = 0; step < 16; step++) {
            script.runFor(Duration.ofMillis(500));
            if (seed % 5 == 4) {
                removals.startPathRemoval();
            }
        }
        operations.stopOperations();
        removals.stopRemovals();
        operations.finishOperations();
        removals.finishRemovals();
        script.runFor(Duration.ofSeconds(1));
        workload.stopCalls();

        script.recoverAndAudit();
        assertThat(script.getCounter("searches")).isGreaterThan(1000);
        assertThat(script.getCounter("pruned_searches")).isGreaterThan(100);
    }
}
