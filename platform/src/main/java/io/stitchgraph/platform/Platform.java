package io.stitchgraph.platform;

import java.util.Random;
import java.util.function.LongSupplier;

/**
 * Everything that a server takes from its environment.
 *
 * @param epochMillis the wall clock, which may be wrong
 * @param clusterId differs between clusters
 * @param random the only source of randomness; differs between starts; used on the event loop only
 */
public record Platform(
        EventLoop loop,
        Network network,
        Directory dataDirectory,
        VolatileMarker marker,
        Memory memory,
        Random random,
        LongSupplier epochMillis,
        String clusterId,
        DiskBudget diskBudget,
        CacheBudget cacheBudget,
        StepDurations stepDurations,
        Knobs knobs) {
    public Platform(
            EventLoop loop,
            Network network,
            Directory dataDirectory,
            VolatileMarker marker,
            Memory memory,
            Random random,
            LongSupplier epochMillis,
            String clusterId) {
        this(
                loop,
                network,
                dataDirectory,
                marker,
                memory,
                random,
                epochMillis,
                clusterId,
                new DiskBudget(dataDirectory),
                new CacheBudget(),
                new StepDurations(),
                Knobs.DEFAULTS);
    }

    /** Returns the platform of another loop of this server. That loop must not use the network, files or budgets of disk and cache. */
    public Platform createForLoop(EventLoop otherLoop) {
        return new Platform(
                otherLoop,
                network,
                dataDirectory,
                marker,
                memory,
                new Random(random.nextLong()),
                epochMillis,
                clusterId,
                diskBudget,
                cacheBudget,
                stepDurations,
                knobs);
    }

    public Platform withKnobs(Knobs newKnobs) {
        return new Platform(
                loop,
                network,
                dataDirectory,
                marker,
                memory,
                random,
                epochMillis,
                clusterId,
                diskBudget,
                cacheBudget,
                stepDurations,
                newKnobs);
    }

    public Platform withNetwork(Network newNetwork) {
        return new Platform(
                loop,
                newNetwork,
                dataDirectory,
                marker,
                memory,
                random,
                epochMillis,
                clusterId,
                diskBudget,
                cacheBudget,
                stepDurations,
                knobs);
    }
}
