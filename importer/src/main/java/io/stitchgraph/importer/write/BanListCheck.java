package io.stitchgraph.importer.write;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.record.RecordSink;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Refuses a ban list that is valid by itself, if the cluster's nodes show that it would miss the ones that it means. */
record BanListCheck(StitchgraphClient client, InputOptions options) {
    private static final int READ_BATCH_SIZE = 1_000;
    private static final int SAMPLE_MEMBER_COUNT = 100;

    /** @throws IllegalArgumentException with the option that resolves the doubt */
    void checkNodes(RecordSink sink) {
        List<String> listedNodes = sink.getBans().selectNodes(state -> !state.isFromExport());
        boolean mayLackPrefix = !listedNodes.isEmpty()
                && !options.hasNodePrefix()
                && sink.getEdgeCount() == 0
                && listedNodes.stream().noneMatch(BanListCheck::hasPrefix);
        if (!mayLackPrefix && sink.getHeaderLocations().isEmpty()) {
            return;
        }
        ClusterStatus status = client.getStatus();
        if (status.findRestore().isPresent()) {
            return; // No node can be read.
        }
        findLinkedNode(List.copyOf(sink.getHeaderLocations().keySet())).ifPresent(node -> {
            throw new IllegalArgumentException(sink.getHeaderLocations().get(node)
                    + ": cannot tell whether the line is a header or data, because the cluster has the node '" + node
                    + "'; pass --header or --no-header");
        });
        if (mayLackPrefix && findLinkedNode(listedNodes).isEmpty()) {
            List<String> members = sampleMembers(status);
            if (!members.isEmpty() && members.stream().allMatch(BanListCheck::hasPrefix)) {
                throw new IllegalArgumentException(
                        ("no node of the ban list has an edge or a prefix, such as '%s', while the cluster's keys have prefixes, such as '%s';"
                                        + " pass --bans with --node-prefix PREFIX, or with --node-prefix '' if the keys are complete")
                                .formatted(listedNodes.getFirst(), members.getFirst()));
            }
        }
    }

    private static boolean hasPrefix(String key) {
        return key.indexOf(':') > 0;
    }

    /** A ban alone creates its node, so only an edge shows that a node is real. */
    private Optional<String> findLinkedNode(List<String> nodes) {
        return nodes.stream()
                .gather(Gatherers.<String>windowFixed(READ_BATCH_SIZE))
                .flatMap(batch -> client.readComponents(batch, ReadMode.FRESH).components().stream())
                .filter(component -> component.size() > 1)
                .map(Component::node)
                .findFirst();
    }

    private List<String> sampleMembers(ClusterStatus status) {
        return status.graph().largestComponents().stream()
                .filter(component -> component.size() > 1)
                .flatMap(component -> client
                        .readComponentMemberPage(component.componentId(), false, SAMPLE_MEMBER_COUNT, ReadMode.FRESH)
                        .items()
                        .stream())
                .toList();
    }
}
