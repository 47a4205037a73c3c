package io.stitchgraph.cli.query;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** A listing that needs a node. */
abstract class NodeListingCommand extends ListingCommand {
    @Parameters(paramLabel = "NODE", description = "A node key.")
    private String node;

    abstract void printItems(StitchgraphClient client, String key, ReadMode mode) throws IOException;

    @Override
    final String getSubject() {
        return node;
    }

    @Override
    final void printItems(StitchgraphClient client, ReadMode mode) throws IOException {
        printItems(client, node, mode);
    }
}
