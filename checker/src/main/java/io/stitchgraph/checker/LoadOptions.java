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
}
