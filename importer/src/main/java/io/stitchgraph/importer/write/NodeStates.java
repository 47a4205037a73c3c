package io.stitchgraph.importer.write;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.util.List;

/** Reads the fresh states of the nodes that a command is about to ban or unban. */
public final class NodeStates {
    private NodeStates() {}

    /** Returns those of nodes that are banned. */
    public static List<String> findBannedNodes(StitchgraphClient client, List<String> nodes) {
        return BanWriter.readStates(client, nodes).bannedNodes();
    }

    /** Returns those of nodes that do not exist. During a restore it returns none, because they may still arrive. */
    public static List<String> findAbsentNodes(StitchgraphClient client, List<String> nodes) {
        if (client.getStatus().findRestore().isPresent()) {
            return List.of();
        }
        return BanWriter.splitIntoBatches(nodes).stream()
                .flatMap(batch -> client.readComponents(batch, ReadMode.FRESH).components().stream())
                .filter(state -> !state.exists())
                .map(Component::node)
                .toList();
    }
}
