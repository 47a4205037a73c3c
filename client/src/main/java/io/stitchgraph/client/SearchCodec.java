package io.stitchgraph.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.stitchgraph.schema.NodeState;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts the options and the results of searches, in both protocols. */
final class SearchCodec {
    private SearchCodec() {}

    static void writeOptionFields(JsonGenerator json, SearchOptions options) throws IOException {
        writeNumberIfPresent(json, "maxHops", options.maxHops());
        writeNumberIfPresent(json, "maxDegree", options.maxDegree());
        writeNumberIfPresent(json, "maxVisited", options.maxVisited());
        if (!options.edgeTypes().isEmpty()) {
            RequestEncoder.writeStrings(json, "edgeTypes", options.edgeTypes());
        }
    }

    static boolean isEncodable(SearchOptions options) {
        return MessageCodec.isEncodable(options.edgeTypes())
                && isUnsigned(options.maxHops())
                && isUnsigned(options.maxDegree())
                && isUnsigned(options.maxVisited());
    }

    static io.stitchgraph.schema.SearchLimits encodeOptions(SearchOptions options) {
        var message = io.stitchgraph.schema.SearchLimits.newBuilder()
                .addAllEdgeTypes(MessageCodec.encodeKeys(options.edgeTypes()));
        Optional.ofNullable(options.maxHops()).ifPresent(message::setMaxHops);
        Optional.ofNullable(options.maxDegree()).ifPresent(message::setMaxDegree);
        Optional.ofNullable(options.maxVisited()).ifPresent(message::setMaxVisited);
        return message.build();
    }

    static GraphPath decodePath(JsonObject json) {
        return createPath(
                json.getBoolean("found"),
                json.getValues("nodes", String.class),
                json.getObjects(
                        "edges",
                        edge -> new VersionedEdge(
                                edge.getString("source"),
                                edge.getString("target"),
                                edge.getString("type"),
                                edge.hasValue("version") ? edge.getLong("version") : 0)),
                json.getLong("skippedHubCount"),
                json.findString("reason"),
                json.findString("reference"));
    }

    static GraphPath decodePath(io.stitchgraph.schema.Path message) {
        return createPath(
                message.getFound(),
                message.getNodesList().stream().map(ByteString::toStringUtf8).toList(),
                decodeEdges(message.getEdgesList()),
                message.getSkippedHubCount(),
                message.getReason().isEmpty() ? null : message.getReason(),
                message.getReference().isEmpty() ? null : message.getReference());
    }

    static List<VersionedEdge> decodeEdges(List<io.stitchgraph.schema.PathEdge> edges) {
        return edges.stream()
                .map(edge -> new VersionedEdge(
                        edge.getSource().toStringUtf8(),
                        edge.getTarget().toStringUtf8(),
                        edge.getType().toStringUtf8(),
                        edge.getVersion()))
                .toList();
    }

    static NearestBan decodeNearestBan(JsonObject component) {
        JsonObject json = component.getObject("nearestBan");
        if (json.hasValue("error")) {
            JsonObject error = json.getObject("error");
            return new NearestBan.Failure(ErrorCode.fromName(error.getString("code")), error.getString("message"));
        }
        return new NearestBan.Answer(decodePath(json), json.getLong("edgeVersion"), json.getLong("lagMillis"));
    }

    static NearestBan decodeNearestBan(NodeState component) {
        var message = component.getNearestBan();
        return switch (message.getOutcomeCase()) {
            case PATH ->
                new NearestBan.Answer(decodePath(message.getPath()), message.getEdgeVersion(), message.getLagMillis());
            case ERROR ->
                new NearestBan.Failure(
                        ErrorCode.fromName(message.getError().getCode()),
                        message.getError().getMessage());
            case OUTCOME_NOT_SET ->
                throw new StitchgraphException(ErrorCode.INVALID_RESPONSE, "a component has no nearest_ban");
        };
    }

    private static GraphPath createPath(
            boolean isFound,
            List<String> nodes,
            List<VersionedEdge> edges,
            long skippedHubCount,
            @Nullable String reason,
            @Nullable String reference) {
        if (nodes.size() != edges.size() + (isFound ? 1 : 0) || isFound == nodes.isEmpty()) {
            throw new StitchgraphException(
                    ErrorCode.INVALID_RESPONSE,
                    "a path with found=%b has %d nodes and %d edges".formatted(isFound, nodes.size(), edges.size()));
        }
        return new GraphPath(nodes, edges, skippedHubCount, reason, reference);
    }

    private static boolean isUnsigned(@Nullable Integer value) {
        return value == null || value >= 0;
    }

    private static void writeNumberIfPresent(JsonGenerator json, String name, @Nullable Integer value)
            throws IOException {
        if (value != null) {
            json.writeNumberField(name, value);
        }
    }
}
