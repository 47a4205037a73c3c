package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.stitchgraph.schema.EdgePage;
import io.stitchgraph.schema.FindPath;
import io.stitchgraph.schema.ListNeighbors;
import io.stitchgraph.schema.NearestBan;
import io.stitchgraph.schema.NearestBanQuery;
import io.stitchgraph.schema.Path;
import io.stitchgraph.schema.PathEdge;
import io.stitchgraph.schema.SearchLimits;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The part of {@link StreamTranslation} for searches and neighbors. */
final class SearchTranslation {
    private SearchTranslation() {}

    static FindPath.Builder translatePathQuery(JsonNode body) {
        var message = FindPath.newBuilder().setLimits(translateLimits(body));
        body.path("nodes").forEach(key -> message.addNodes(ByteString.copyFromUtf8(key.asText())));
        return body.has("target")
                ? message.setTarget(ByteString.copyFromUtf8(body.get("target").asText()))
                : message;
    }

    static NearestBanQuery.Builder translateNearestBanQuery(JsonNode query) {
        var message = NearestBanQuery.newBuilder().setLimits(translateLimits(query));
        return query.has("maxLagMillis")
                ? message.setMaxLagMillis(query.get("maxLagMillis").asInt())
                : message;
    }

    static ListNeighbors.Builder translateNeighborQuery(Map<String, String> query) {
        var message = ListNeighbors.newBuilder();
        Optional.ofNullable(query.get("node")).map(ByteString::copyFromUtf8).ifPresent(message::setNode);
        Optional.ofNullable(query.get("cursor")).ifPresent(message::setCursor);
        Optional.ofNullable(query.get("limit")).map(Integer::parseInt).ifPresent(message::setLimit);
        return message;
    }

    static void putEdgePage(ObjectNode object, EdgePage page) {
        object.put("componentId", page.getComponentId().isEmpty() ? null : page.getComponentId())
                .put("size", page.getSize())
                .put("nextCursor", page.getNextCursor().isEmpty() ? null : page.getNextCursor())
                .put("version", page.getVersion());
        putEdges(object, page.getEdgesList());
        if (page.hasLagMillis()) {
            object.put("lagMillis", page.getLagMillis());
        }
    }

    static void putNearestBan(ObjectNode object, NearestBan nearestBan) {
        if (nearestBan.hasPath()) {
            putPath(object, nearestBan.getPath());
            object.put("edgeVersion", nearestBan.getEdgeVersion()).put("lagMillis", nearestBan.getLagMillis());
        } else {
            object.putObject("error")
                    .put("code", nearestBan.getError().getCode())
                    .put("message", nearestBan.getError().getMessage());
        }
    }

    static void putPath(ObjectNode object, Path path) {
        object.put("found", path.getFound())
                .put("hops", path.getFound() ? Integer.valueOf(path.getEdgesCount()) : null);
        ArrayNode nodes = object.putArray("nodes");
        path.getNodesList().forEach(key -> nodes.add(key.toStringUtf8()));
        putEdges(object, path.getEdgesList());
        object.put("skippedHubCount", path.getSkippedHubCount());
    }

    private static void putEdges(ObjectNode object, List<PathEdge> edges) {
        ArrayNode items = object.putArray("edges");
        for (PathEdge edge : edges) {
            ObjectNode item = items.addObject()
                    .put("source", edge.getSource().toStringUtf8())
                    .put("target", edge.getTarget().toStringUtf8())
                    .put("type", edge.getType().toStringUtf8());
            if (edge.hasVersion()) {
                item.put("version", edge.getVersion());
            }
        }
    }

    private static SearchLimits.Builder translateLimits(JsonNode query) {
        var limits = SearchLimits.newBuilder();
        query.optional("maxHops").ifPresent(value -> limits.setMaxHops(value.asInt()));
        query.optional("maxDegree").ifPresent(value -> limits.setMaxDegree(value.asLong()));
        query.optional("maxVisited").ifPresent(value -> limits.setMaxVisited(value.asInt()));
        query.path("edgeTypes").forEach(type -> limits.addEdgeTypes(ByteString.copyFromUtf8(type.asText())));
        return limits;
    }
}
