package io.stitchgraph.cli.query;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code neighbors} command. */
@Command(
        name = "neighbors",
        description = "List the edges that start or end at a node: source, target, type and first version.")
public final class NeighborsCommand extends NodeListingCommand {
    @Override
    void printItems(StitchgraphClient client, String key, ReadMode mode) throws IOException {
        printEdges(client.listNeighbors(key, mode));
    }
}
