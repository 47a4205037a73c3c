package io.stitchgraph.cli.query;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The {@code members} command. */
@Command(name = "members", description = "List the members or the edges of a node's component, at one version.")
public final class MembersCommand extends ListingCommand {
    @Parameters(paramLabel = "NODE", arity = "0..1", description = "A node key.")
    private @Nullable String node;

    @Option(
            names = "--component-id",
            paramLabel = "ID",
            description = "Name the component by its id instead of a node.")
    private @Nullable String componentId;

    @Option(names = "--banned-only", description = "List only the banned members.")
    private boolean isBannedOnly;

    @Option(names = "--edges", description = "List the edges: source, target, type and first version.")
    private boolean listsEdges;

    @Override
    void checkOptions(CommandLine commandLine) {
        if ((node == null) == (componentId == null)) {
            throw new ParameterException(commandLine, "pass exactly one of NODE and --component-id");
        }
        if (listsEdges && componentId != null) {
            throw new ParameterException(commandLine, "--edges needs NODE instead of --component-id");
        }
        if (listsEdges && isBannedOnly) {
            throw new ParameterException(commandLine, "--edges and --banned-only exclude each other");
        }
    }

    @Override
    String getSubject() {
        return node != null ? node : Objects.requireNonNull(componentId);
    }

    @Override
    void printItems(StitchgraphClient client, ReadMode mode) throws IOException {
        if (node == null) {
            printMembers(client.listComponentMembers(getSubject(), isBannedOnly, mode));
        } else if (listsEdges) {
            printEdges(client.listEdges(node, mode));
        } else {
            printMembers(client.listMembers(node, isBannedOnly, mode));
        }
    }
}
