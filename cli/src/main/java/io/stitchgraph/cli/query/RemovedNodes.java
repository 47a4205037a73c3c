package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.util.List;
import java.util.function.Consumer;

/** Reads what a removal of nodes has found. */
final class RemovedNodes {
    private RemovedNodes() {}

    /**
     * Returns the states of nodes just before their removal at version, and passes a note for each that did not exist or was banned.
     * If those cannot be read, it passes one note and returns an empty list: the removal has succeeded all the same.
     */
    static List<Component> reportStates(
            StitchgraphClient client, List<String> nodes, long version, Consumer<String> printNote) {
        try {
            List<Component> states =
                    client.readComponents(nodes, ReadMode.pinned(version - 1)).components();
            states.stream()
                    .filter(state -> !state.exists())
                    .forEach(
                            state -> printNote.accept(escapeText(state.node()) + " did not exist; check its spelling"));
            listBannedNodes(states)
                    .forEach(node -> printNote.accept(
                            "lifted the ban of " + escapeText(node) + ", so it no longer flags its neighbors"));
            return states;
        } catch (StitchgraphException e) {
            printNote.accept("could not read which of the nodes existed: " + e.getMessage());
            return List.of();
        }
    }

    static List<String> listBannedNodes(List<Component> states) {
        return states.stream().filter(Component::banned).map(Component::node).toList();
    }
}
