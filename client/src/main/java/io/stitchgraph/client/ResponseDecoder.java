package io.stitchgraph.client;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts response bodies to result records. */
final class ResponseDecoder {
    private ResponseDecoder() {}

    static ConnectedResult decodeConnected(JsonObject json) {
        return new ConnectedResult(json.getBoolean("connected"), json.getLong("version"), getLagMillis(json));
    }

    static ComponentResult decodeComponentResult(JsonObject json, String node) {
        Component component = decodeComponent(json);
        requireNodes(List.of(component), List.of(node));
        return new ComponentResult(component, json.getLong("version"), getLagMillis(json));
    }

    static ComponentsResult decodeComponents(JsonObject json, List<String> nodes) {
        List<Component> components =
                nodes.isEmpty() ? List.of() : json.getObjects("components", ResponseDecoder::decodeComponent);
        requireNodes(components, nodes);
        return new ComponentsResult(components, json.getLong("version"), getLagMillis(json));
    }

    private static void requireNodes(List<Component> components, List<String> nodes) {
        requireComponentCount(components.size(), nodes.size());
        for (int index = 0; index < nodes.size(); index++) {
            if (!components.get(index).node().equals(nodes.get(index))) {
                throw new StitchgraphException(
                        ErrorCode.INVALID_RESPONSE, "the response has another node than the request at index=" + index);
            }
        }
    }

    static void requireComponentCount(int count, int expectedCount) {
        if (count != expectedCount) {
            throw new StitchgraphException(
                    ErrorCode.INVALID_RESPONSE,
                    "the response has " + count + " components for " + expectedCount + " nodes");
        }
    }

    static Page<String> decodeMemberPage(JsonObject json) {
        return decodePage(json, json.getValues("members", String.class));
    }

    static Map<String, OptionalDouble> decodeSettings(JsonObject json) {
        Map<String, OptionalDouble> settings = new LinkedHashMap<>();
        json.listNames()
                .forEach(name -> settings.put(
                        name, json.hasValue(name) ? OptionalDouble.of(json.getDouble(name)) : OptionalDouble.empty()));
        return settings;
    }

    static Page<BanEvent> decodeBanPage(JsonObject json) {
        return decodePage(json, json.getObjects("changes", BanEvent::decode));
    }

    static Page<VersionedEdge> decodeEdgePage(JsonObject json) {
        return decodePage(json, json.getObjects("edges", ResponseDecoder::decodeEdge));
    }

    /** Returns nextCursor if it is in bodyPrefix and precedes the page's items, and otherwise null. */
    static @Nullable String findNextCursor(byte[] bodyPrefix) {
        try (JsonParser parser = JsonObject.PARSER.createParser(bodyPrefix)) {
            parser.nextToken();
            for (String name;
                    (name = parser.nextFieldName()) != null
                            && parser.nextToken().isScalarValue(); ) {
                if (name.equals("nextCursor")) {
                    return parser.getValueAsString();
                }
            }
            return null;
        } catch (IOException e) {
            return null; // The prefix ends too early.
        }
    }

    static ExportRecord decodeExportRecord(JsonObject json) {
        if (json.hasValue("source")) {
            return decodeEdge(json);
        }
        if (json.hasValue("increment")) {
            return new IncrementRecord.Start(
                    json.getString("clusterId"),
                    json.getLong("afterVersion"),
                    json.getLong("version"),
                    !json.hasValue("part")
                            ? IncrementPart.ALL
                            : json.getString("part").equals("head") ? IncrementPart.HEAD : IncrementPart.TAIL);
        }
        if (json.hasValue("removedNode")) {
            return new IncrementRecord.RemovedNode(json.getString("removedNode"), json.getLong("version"));
        }
        if (json.hasValue("removedEdge")) {
            JsonObject edge = json.getObject("removedEdge");
            return new IncrementRecord.RemovedEdge(
                    new Edge(edge.getString("source"), edge.getString("target"), edge.getString("type")),
                    json.getLong("version"));
        }
        if (json.hasValue("unblock")) {
            return new IncrementRecord.Unblock(
                    json.getString("unblock"), json.getString("secret"), json.getLong("version"));
        }
        if (json.hasValue("block")) {
            return new Block(json.getString("block"), json.getString("secret"), json.getLong("version"));
        }
        if (json.hasValue("node") && (json.hasValue("bare") || !json.listNames().contains("banned"))) {
            return new BareNode(json.getString("node"), json.getLong("version"));
        }
        return json.hasValue("node")
                ? new BanChange(
                        json.getString("node"),
                        json.getBoolean("banned"),
                        json.getLong("version"),
                        json.findString("reason"),
                        json.findString("reference"),
                        json.findString("tokenName"),
                        json.hasValue("time") ? json.getTime("time") : null)
                : decodeEdge(json);
    }

    static ClusterStatus decodeStatus(byte[] body) {
        JsonObject json = JsonObject.parse(body);
        return new ClusterStatus(
                json.getInt("serverId"),
                json.getBoolean("ready"),
                json.getLong("version"),
                json.getLong("placementEpoch"),
                json.getObjects("servers", ResponseDecoder::decodeServer),
                decodeGroup(ClusterStatus.ROOT_GROUP_ID, json.getObject("root")),
                json.getObjects("shards", shard -> decodeGroup(shard.getInt("id"), shard)),
                json.getObjects("replicas", ResponseDecoder::decodeLocalReplica),
                decodeGraph(json.getObject("graph")),
                new String(body, StandardCharsets.UTF_8),
                json.hasValue("release") ? json.getString("release") : null,
                json.hasValue("oldestVersion") ? json.getLong("oldestVersion") : 0,
                json.getObjects("servers", server -> Map.entry(server.getInt("id"), decodeServerState(server))).stream()
                        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)),
                json.hasValue("writeRefusal") ? json.getString("writeRefusal") : null);
    }

    static StitchgraphException decodeError(URI server, int status, byte[] body) {
        String message;
        try {
            message = JsonObject.parse(body).getObject("error").getString("message");
            if (status == 404) {
                return new StitchgraphException(ErrorCode.NOT_FOUND, message);
            }
        } catch (StitchgraphException e) {
            // A proxy's error page has no error object.
            message = server + " answered with HTTP status " + status;
        }
        return new StitchgraphException(ErrorCode.fromHttpStatus(status), message);
    }

    private static Component decodeComponent(JsonObject json) {
        return new Component(
                json.getString("node"),
                json.getBoolean("exists"),
                json.getBoolean("banned"),
                json.getNullableString("componentId"),
                json.getLong("size"),
                json.getLong("bannedCount"));
    }

    private static VersionedEdge decodeEdge(JsonObject json) {
        return new VersionedEdge(
                json.getString("source"), json.getString("target"), json.getString("type"), json.getLong("version"));
    }

    private static <T> Page<T> decodePage(JsonObject json, List<T> items) {
        return new Page<>(
                json.getNullableString("componentId"),
                json.getLong("size"),
                items,
                json.getNullableString("nextCursor"),
                json.getLong("version"),
                getLagMillis(json));
    }

    private static ClusterStatus.Server decodeServer(JsonObject json) {
        return new ClusterStatus.Server(
                json.getInt("id"),
                json.getString("peerAddress"),
                json.getString("url"),
                json.getString("machine"),
                json.getString("zone"));
    }

    private static ClusterStatus.ServerState decodeServerState(JsonObject json) {
        return switch (json.hasValue("state") ? json.getString("state") : "unknown") {
            case "up" -> ClusterStatus.ServerState.UP;
            case "down" -> ClusterStatus.ServerState.DOWN;
            default -> ClusterStatus.ServerState.UNKNOWN;
        };
    }

    private static ClusterStatus.Group decodeGroup(int id, JsonObject json) {
        return new ClusterStatus.Group(
                id,
                json.hasValue("leader") ? json.getInt("leader") : null,
                json.getValues("replicas", Integer.class),
                json.getValues("targetReplicas", Integer.class));
    }

    private static ClusterStatus.LocalReplica decodeLocalReplica(JsonObject json) {
        return new ClusterStatus.LocalReplica(
                json.getInt("groupId"),
                json.getBoolean("leader"),
                json.getLong("term"),
                json.getLong("version"),
                json.hasValue("waitReason") ? json.getString("waitReason") : null);
    }

    private static ClusterStatus.Graph decodeGraph(JsonObject json) {
        return new ClusterStatus.Graph(
                json.getLong("nodeCount"),
                json.getLong("componentCount"),
                json.getObjects(
                        "largestComponents",
                        component -> new ClusterStatus.LargeComponent(
                                component.getString("componentId"),
                                component.getLong("size"),
                                component.getLong("bannedCount"))));
    }

    static long getLagMillis(JsonObject json) {
        return json.hasValue("lagMillis") ? json.getLong("lagMillis") : 0;
    }

    static Map<String, Long> decodeStandbys(JsonObject json) {
        Map<String, Long> versions = new LinkedHashMap<>();
        decodeStandbyRecords(json).forEach(standby -> versions.put(standby.clusterId(), standby.version()));
        return versions;
    }

    static List<StandbyRecord> decodeStandbyRecords(JsonObject json) {
        return json.getObjects(
                "standbys",
                standby -> new StandbyRecord(
                        standby.getString("clusterId"), standby.getLong("version"), standby.findString("tokenName")));
    }
}
