package io.stitchgraph.cli.query;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The {@code members} command. */
@Command(name = "members", description = "List the members or the edges of a node's component, at one version.")
public final class MembersCommand extends ListingCommand {
    @Option(names = "--banned-only", description = "List only the banned members.")
    private boolean isBannedOnly;

    @Option(names = "--edges", description = "List the edges: source, target, type and first version.")
    private boolean listsEdges;

    @Override
    void checkOptions(CommandLine commandLine) {
        if (listsEdges && isBannedOnly) {
            throw new ParameterException(commandLine, "--edges and --banned-only exclude each other");
        }
    }

    @Override
    void printItems(StitchgraphClient client, String key, ReadMode mode) throws IOException {
        if (listsEdges) {
            printEdges(client.listEdges(key, mode));
        } else {
            printMembers(client.listMembers(key, isBannedOnly, mode));
        }
    }
}
