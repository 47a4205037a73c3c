package io.stitchgraph.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that start servers, for the migration of data from release 0.5.0 or earlier. */
final class MigrationOptions {
    static final String EXCLUSION_OPTION = "--without-server";

    @Option(
            names = EXCLUSION_OPTION,
            paramLabel = "ID",
            split = ",",
            description = "In an upgrade from 0.5.0 or earlier, do not wait for this server, which is lost for good."
                    + " Its data directory can never be used again. Repeatable.")
    List<Integer> excludedIds = new ArrayList<>();
}
