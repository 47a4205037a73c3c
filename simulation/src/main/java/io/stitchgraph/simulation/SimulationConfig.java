package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawMillis;

import io.stitchgraph.protocol.api.ClusterSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The cluster, the load and the faults of one seed. Limits are tiny, so that a few thousand edges reach the window's
 * expiry, heavy components and checkpoints.
 *
 * @param maxLatency the longest one-way delay of a frame while no network fault is active
 * @param duration the length of the phase with load and faults
 * @param startsDuringCreation true if load and faults begin before the new cluster is ready
 * @param hasBulkWrites true if some writes fill several root entries, whose versions have no digest
 * @param hasLargeHeap true if the heap is large enough for the root to space its checkpoints out
 */
record SimulationConfig(
        ClusterSettings settings,
        Duration maxLatency,
        Duration duration,
        int callsPerSecond,
        List<Fault> faults,
        Duration meanFaultInterval,
        boolean startsDuringCreation,
        boolean hasBulkWrites,
        boolean hasLargeHeap) {

    /** @param hasExtensions whether a further 1% of the seeds have a large cluster, with the default relayThreshold */
    static SimulationConfig drawConfig(SplittableRandom random, Set<Fault> possibleFaults, boolean hasExtensions) {
        double sizeDraw = random.nextDouble();
        boolean isLargeWithoutRelays = hasExtensions && sizeDraw >= 0.02 && sizeDraw < 0.03;
        boolean isLarge = sizeDraw < 0.02 || isLargeWithoutRelays;
        int serverCount = isLarge
                ? random.nextInt(30, 41)
                : drawChance(random, 0.1) ? random.nextInt(1, 3) : drawLogUniform(random, 3, 9);
        long hashSeed = random.nextLong();
        var settings = new ClusterSettings(
                hashSeed,
                isLarge ? random.nextInt(8, 33) : drawLogUniform(random, 1, 8),
                hashSeed % 4 == 0
                        ? GraphCluster.createLocalAddresses(serverCount)
                        : GraphCluster.createAddresses(serverCount),
                drawLogUniform(random, 8, 256),
                drawLogUniform(random, 4, 16),
                drawLogUniform(random, 2 << 10, 64 << 10),
                isLargeWithoutRelays
                        ? ClusterSettings.DEFAULT_RELAY_THRESHOLD
                        : drawChance(random, 0.3) ? random.nextInt(3, 7) : 25,
                isLarge && !isLargeWithoutRelays ? 35 : 0);
        double faultProbability = drawChance(random, 0.03) ? 0 : random.nextDouble(0.1, 0.8);
        return new SimulationConfig(
                settings,
                Duration.ofNanos(drawLogUniform(random, 200_000, 5_000_000)),
                drawMillis(random, 3_000, isLarge ? 6_000 : 20_000),
                drawLogUniform(random, 20, 200),
                possibleFaults.stream()
                        .filter(fault -> drawChance(random, faultProbability))
                        .toList(),
                drawMillis(random, 150, 1_500),
                drawChance(random, 0.1),
                drawChance(random, 0.1),
                drawChance(random, 0.15));
    }

    @Override
    public String toString() {
        return ("serverCount=%d shardCount=%d windowEntryCount=%d heavyThreshold=%d checkpointBytes=%d "
                        + "relayThreshold=%d maxLatency=%s duration=%s callsPerSecond=%d meanFaultInterval=%s "
                        + "dedicatedThreshold=%d startsDuringCreation=%b hasBulkWrites=%b hasLargeHeap=%b faults=%s")
                .formatted(
                        settings.foundingServers().size(),
                        settings.shardCount(),
                        settings.windowEntryCount(),
                        settings.heavyThreshold(),
                        settings.checkpointBytes(),
                        settings.relayThreshold(),
                        maxLatency,
                        duration,
                        callsPerSecond,
                        meanFaultInterval,
                        settings.dedicatedThreshold(),
                        startsDuringCreation,
                        hasBulkWrites,
                        hasLargeHeap,
                        faults);
    }
}
