package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.platform.Release;
import io.stitchgraph.protocol.api.ServerStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Writes the response of /v1/status. */
final class StatusJson {
    private StatusJson() {}

    static void writeFields(JsonGenerator json, ServerStatus status) throws IOException {
        json.writeNumberField("serverId", status.serverId());
        json.writeBooleanField("ready", status.ready());
        json.writeStringField("restartBlocker", status.restartBlocker());
        json.writeStringField("release", Release.NAME);
        json.writeNumberField("clusterVersion", status.clusterVersion());
        json.writeNumberField("version", status.version());
        json.writeNumberField("oldestVersion", status.oldestVersion());
        json.writeStringField("writeRefusal", status.writeRefusal());
        json.writeObjectFieldStart("root");
        writeGroupFields(json, status.root());
        json.writeEndObject();
        writeObjects(json, "shards", status.shards(), shard -> {
            json.writeNumberField("id", shard.id());
            writeGroupFields(json, shard);
        });
        json.writeNumberField("placementEpoch", status.placementEpoch());
        writeObjects(json, "servers", status.servers(), server -> {
            json.writeNumberField("id", server.id());
            json.writeStringField("peerAddress", server.peerAddress());
            json.writeStringField("url", server.url());
            json.writeStringField("machine", server.machine());
            json.writeStringField("zone", server.zone());
            ServerStatus.State state = status.serverStates().getOrDefault(server.id(), ServerStatus.State.UNKNOWN);
            json.writeStringField("state", state.name().toLowerCase(Locale.ROOT));
            json.writeBooleanField("avoided", status.avoidedServerIds().contains(server.id()));
        });
        writeObjects(json, "replicas", status.replicas(), replica -> {
            json.writeNumberField("groupId", replica.groupId());
            json.writeBooleanField("leader", replica.leader());
            json.writeNumberField("term", replica.term());
            json.writeNumberField("version", replica.version());
            json.writeStringField("waitReason", replica.waitReason());
        });
        writeGraph(json, status.graph());
        RestoreEndpoints.writeRestoreField(json, status.restore());
        writeNumbers(json, "counters", status.counters());
        writeNumbers(json, "gauges", status.gauges());
    }

    private static void writeGraph(JsonGenerator json, ServerStatus.Graph graph) throws IOException {
        json.writeObjectFieldStart("graph");
        json.writeNumberField("nodeCount", graph.nodeCount());
        json.writeNumberField("componentCount", graph.componentCount());
        writeObjects(json, "largestComponents", graph.largestComponents(), component -> {
            json.writeStringField("componentId", component.componentId());
            json.writeNumberField("size", component.size());
            json.writeNumberField("bannedCount", component.bannedCount());
        });
        json.writeEndObject();
    }

    private static void writeGroupFields(JsonGenerator json, ServerStatus.Group group) throws IOException {
        Integer leader = group.leader();
        if (leader == null) {
            json.writeNullField("leader");
        } else {
            json.writeNumberField("leader", leader);
        }
        writeIds(json, "replicas", group.replicas());
        writeIds(json, "targetReplicas", group.targetReplicas());
    }

    private static void writeIds(JsonGenerator json, String name, List<Integer> ids) throws IOException {
        json.writeArrayFieldStart(name);
        for (int id : ids) {
            json.writeNumber(id);
        }
        json.writeEndArray();
    }

    private static void writeNumbers(JsonGenerator json, String name, Map<String, Long> numbers) throws IOException {
        json.writeObjectFieldStart(name);
        for (Map.Entry<String, Long> entry : new TreeMap<>(numbers).entrySet()) {
            json.writeNumberField(entry.getKey(), entry.getValue());
        }
        json.writeEndObject();
    }

    private static <T> void writeObjects(JsonGenerator json, String name, List<T> items, ItemWriter<T> itemWriter)
            throws IOException {
        json.writeArrayFieldStart(name);
        for (T item : items) {
            json.writeStartObject();
            itemWriter.writeFields(item);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private interface ItemWriter<T> {
        void writeFields(T item) throws IOException;
    }
}
