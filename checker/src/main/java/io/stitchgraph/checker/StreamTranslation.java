package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.ReadConnected;
import io.stitchgraph.schema.ReadMode;
import io.stitchgraph.schema.Response;
import io.stitchgraph.schema.WriteBans;
import io.stitchgraph.schema.WriteEdges;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates between the HTTP form of a call, which the history has, and the messages of the streaming protocol. */
final class StreamTranslation {
    private static final Set<String> PATHS = Set.of(
            Request.EDGES,
            Request.BANS,
            Request.CONNECTED,
            Request.COMPONENT,
            Request.COMPONENTS,
            Request.PATHS,
            Request.NEIGHBORS);
    private static final Set<String> PARAMETERS =
            Set.of("timeoutMillis", "version", "maxLagMillis", "node", "a", "b", "cursor", "limit");

    private StreamTranslation() {}

    /** Returns whether the schema can express request. */
    static boolean isTranslatable(Request request) {
        return PATHS.contains(request.path())
                && PARAMETERS.containsAll(request.query().keySet())
                && !request.query().keySet().containsAll(Set.of("version", "maxLagMillis"));
    }

    static io.stitchgraph.schema.Request translateRequest(long id, Request request) {
        var message = io.stitchgraph.schema.Request.newBuilder().setId(id).setTimeoutMillis((int)
                request.parseTimeoutMillis());
        JsonNode body = request.parseBody();
        Map<String, String> query = request.query();
        var mode = ReadMode.newBuilder();
        if (query.containsKey("version")) {
            mode.setVersion(Long.parseLong(query.get("version")));
        } else if (query.containsKey("maxLagMillis")) {
            mode.setMaxLagMillis(Integer.parseInt(query.get("maxLagMillis")));
        }
        switch (request.path()) {
            case Request.EDGES -> {
                var write = WriteEdges.newBuilder().addAllCheck(encodeKeys(listAnsweredKeys(request)));
                for (JsonNode edge : body.path("edges")) {
                    write.addEdges(io.stitchgraph.schema.Edge.newBuilder()
                            .setSource(
                                    ByteString.copyFromUtf8(edge.path("source").asText()))
                            .setTarget(
                                    ByteString.copyFromUtf8(edge.path("target").asText()))
                            .setType(ByteString.copyFromUtf8(edge.path("type").asText())));
                }
                if (body.has("nearestBan")) {
                    write.setNearestBan(SearchTranslation.translateNearestBanQuery(body.get("nearestBan")));
                }
                message.setWriteEdges(write);
            }
            case Request.BANS -> {
                var write = WriteBans.newBuilder()
                        .addAllNodes(encodeKeys(request.listWrittenKeys()))
                        .setBanned(body.required("banned").asBoolean());
                if (body.has("basedOnVersion")) {
                    write.setBasedOnVersion(body.get("basedOnVersion").asLong());
                }
                message.setWriteBans(write);
            }
            case Request.PATHS ->
                message.setFindPath(SearchTranslation.translatePathQuery(body).setMode(mode));
            case Request.NEIGHBORS ->
                message.setListNeighbors(
                        SearchTranslation.translateNeighborQuery(query).setMode(mode));
            case Request.CONNECTED ->
                message.setReadConnected(ReadConnected.newBuilder()
                        .setA(ByteString.copyFromUtf8(query.get("a")))
                        .setB(ByteString.copyFromUtf8(query.get("b")))
                        .setMode(mode));
            default ->
                message.setReadComponents(ReadComponents.newBuilder()
                        .addAllNodes(encodeKeys(listAnsweredKeys(request)))
                        .setMode(mode));
        }
        return message.build();
    }

    /** Returns the HTTP status of response, which is 500 for an error that the checker does not expect. */
    static int translateStatus(Response response) {
        if (!response.hasError()) {
            return 200;
        }
        return ResponseChecker.ERROR_CODES.entrySet().stream()
                .filter(entry -> entry.getValue().equals(response.getError().getCode()))
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(500);
    }

    static String translateBody(Request request, Response response) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        switch (response.getResultCase()) {
            case EDGES_WRITTEN -> {
                var result = response.getEdgesWritten();
                body.put("version", result.getVersion());
                if (request.parseBody().has("check") || result.getComponentsCount() > 0) {
                    putComponents(body, request, result.getComponentsList());
                }
                result.getSkippedEdgesList()
                        .forEach(index -> body.withArray("skippedEdges").add(index));
            }
            case BANS_WRITTEN -> {
                var result = response.getBansWritten();
                body.put("version", result.getVersion());
                if (request.parseBody().has("basedOnVersion") || result.getSkippedNodesCount() > 0) {
                    ArrayNode keys = body.putArray("skippedNodes");
                    result.getSkippedNodesList().forEach(key -> keys.add(key.toStringUtf8()));
                }
                result.getBlockedNodesList()
                        .forEach(key -> body.withArray("blockedNodes").add(key.toStringUtf8()));
            }
            case CONNECTED -> {
                var result = response.getConnected();
                body.put("connected", result.getConnected()).put("version", result.getVersion());
                if (result.hasLagMillis()) {
                    body.put("lagMillis", result.getLagMillis());
                }
            }
            case PATH_RESULT -> {
                var result = response.getPathResult();
                SearchTranslation.putPath(body, result.getPath());
                body.put("version", result.getVersion());
                if (result.hasLagMillis()) {
                    body.put("lagMillis", result.getLagMillis());
                }
            }
            case EDGE_PAGE -> SearchTranslation.putEdgePage(body, response.getEdgePage());
            case COMPONENTS -> {
                var result = response.getComponents();
                if (request.path().equals(Request.COMPONENT) && result.getComponentsCount() == 1) {
                    putNode(body, listAnsweredKeys(request).getFirst(), result.getComponents(0));
                } else {
                    putComponents(body, request, result.getComponentsList());
                }
                body.put("version", result.getVersion());
                if (result.hasLagMillis()) {
                    body.put("lagMillis", result.getLagMillis());
                }
            }
            default ->
                body.putObject("error")
                        .put("code", response.getError().getCode())
                        .put("message", response.getError().getMessage());
        }
        return body.toString();
    }

    /** A surplus state gets an empty key, which the checker then reports. */
    private static void putComponents(ObjectNode body, Request request, List<NodeState> states) {
        List<String> keys = listAnsweredKeys(request);
        ArrayNode components = body.putArray("components");
        for (int index = 0; index < states.size(); index++) {
            putNode(components.addObject(), index < keys.size() ? keys.get(index) : "", states.get(index));
        }
    }

    private static void putNode(ObjectNode object, String key, NodeState state) {
        boolean exists = !state.getComponentId().isEmpty();
        object.put("node", key)
                .put("exists", exists)
                .put("banned", state.getBanned())
                .put("componentId", exists ? state.getComponentId() : null)
                .put("size", state.getSize())
                .put("bannedCount", state.getBannedCount());
        if (state.hasNearestBan()) {
            SearchTranslation.putNearestBan(object.putObject("nearestBan"), state.getNearestBan());
        }
    }

    private static List<String> listAnsweredKeys(Request request) {
        return request.path().equals(Request.COMPONENT)
                ? request.listKeys()
                : Json.getStrings(request.parseBody().path(request.path().equals(Request.EDGES) ? "check" : "nodes"));
    }

    private static List<ByteString> encodeKeys(List<String> keys) {
        return keys.stream().map(ByteString::copyFromUtf8).toList();
    }
}
