package io.stitchgraph.importer.write;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.record.RecordSink;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Refuses a ban list that is valid by itself, if the cluster's nodes show that it would miss the ones that it means. */
record BanListCheck(StitchgraphClient client, InputOptions options) {
    private static final int READ_BATCH_SIZE = 1_000;
    private static final int SAMPLE_MEMBER_COUNT = 100;

    /** The colons of a URL, a time or an IPv4 address with a port end no prefix. */
    private static final Pattern PREFIX = Pattern.compile("\\p{L}[^:]*:(?!//)");

    /** An IPv6 or MAC address. */
    private static final Pattern HEXADECIMAL_ADDRESS = Pattern.compile("\\p{XDigit}{0,4}(:\\p{XDigit}{0,4}){2,7}");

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
        sink.getHeaderLocations().forEach(this::checkHeader);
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

    private void checkHeader(String key, String location) {
        String format =
                "%s: cannot tell whether the line is a header or data, because %s; pass --header or --no-header";
        try {
            if (findLinkedNode(List.of(key)).isPresent()) {
                throw new IllegalArgumentException(
                        format.formatted(location, "the cluster has the node '" + key + "'"));
            }
        } catch (StitchgraphException failure) {
            if (failure.getCode() != ErrorCode.UNAVAILABLE) {
                throw failure;
            }
            throw new IllegalArgumentException(format.formatted(location, "of " + failure.getMessage()), failure);
        }
    }

    private static boolean hasPrefix(String key) {
        return PREFIX.matcher(key).lookingAt()
                && !HEXADECIMAL_ADDRESS.matcher(key).matches();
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
