package io.stitchgraph.checker;

import picocli.CommandLine.Option;

/** The options that "run" and "record" share. */
final class LoadOptions {
    @Option(
            names = "--contention",
            paramLabel = "N",
            description = "Add N clients for each server that race on a few keys without pausing, and bursts that"
                    + " overload one server. Default: none.")
    int contendingClientsPerServer;

    @Option(
            names = "--beside-bench",
            description = "Ignore the keys of 'stitchgraph bench', which may start once the load is running.")
    boolean isBesideBench;

    @Option(
            names = "--delay-factor",
            paramLabel = "N",
            description = "Make each server's clients pause N times as long, for a cluster that is too large for this"
                    + " machine to load in full. Default: 1.")
    int delayFactor = 1;

    Workload.Intensity applyTo(Workload.Intensity base) {
        if (delayFactor < 1) {
            throw new IllegalArgumentException("--delay-factor must be at least 1, but is " + delayFactor);
        }
        return new Workload.Intensity(
                base.clientsPerServer(),
                base.thinkMillis(),
                base.bulkEdgeCount(),
                contendingClientsPerServer,
                delayFactor);
    }
}
