package io.stitchgraph.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.PooledByteBufAllocator;
import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.EncodedList;
import io.stitchgraph.core.Hub;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.http.call.Read;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.Times;
import io.stitchgraph.http.transport.JsonWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadStamp;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Writes the fields of the graph calls' responses. Keys go out as their stored bytes, without being decoded. */
final class GraphJson {
    /** Writes the fields of a result that precede its version. */
    interface FieldWriter<T> {
        void write(JsonGenerator json, T result) throws IOException;
    }

    private GraphJson() {}

    static <T> Read.Format<T> createReadFormat(
            Function<T, ReadStamp> stampGetter, ToIntFunction<T> itemCounter, FieldWriter<T> fieldWriter) {
        return new Read.Format<>(
                itemCounter,
                (result, lagMeter) -> JsonWriter.serialize(PooledByteBufAllocator.DEFAULT, json -> {
                    ReadStamp stamp = stampGetter.apply(result);
                    json.writeStartObject();
                    fieldWriter.write(json, result);
                    json.writeNumberField("version", stamp.version());
                    long lagMillis = lagMeter.applyAsLong(stamp);
                    if (lagMillis != ReadStamp.NO_LAG) {
                        json.writeNumberField("lagMillis", lagMillis);
                    }
                    json.writeEndObject();
                }));
    }

    static void writeBanWriteFields(JsonGenerator json, GraphRequests.BanWrite write, BanResult result)
            throws IOException {
        json.writeNumberField("version", result.version());
        if (write.basedOnVersion().isPresent() || !result.skippedKeys().isEmpty()) {
            writeKeysField(json, "skippedNodes", result.skippedKeys());
        }
        if (!result.blockedKeys().isEmpty()) {
            writeKeysField(json, "blockedNodes", result.blockedKeys());
        }
    }

    static void writeKeysField(JsonGenerator json, String name, List<byte[]> keys) throws IOException {
        json.writeArrayFieldStart(name);
        for (byte[] key : keys) {
            json.writeUTF8String(key, 0, key.length);
        }
        json.writeEndArray();
    }

    static void writeNodeFields(JsonGenerator json, Components.NodeState node) throws IOException {
        writeTextField(json, "node", node.key());
        json.writeBooleanField("exists", node.componentId() != null);
        json.writeBooleanField("banned", node.banned());
        json.writeStringField("componentId", node.componentId());
        json.writeNumberField("size", node.size());
        json.writeNumberField("bannedCount", node.bannedCount());
    }

    static void writeComponentsField(JsonGenerator json, Components components) throws IOException {
        writeComponentsField(json, components, List.of());
    }

    private static void writeComponentsField(JsonGenerator json, Components components, List<NearestBan> nearestBans)
            throws IOException {
        json.writeArrayFieldStart("components");
        for (int index = 0; index < components.nodes().size(); index++) {
            json.writeStartObject();
            writeNodeFields(json, components.nodes().get(index));
            if (!nearestBans.isEmpty()) {
                SearchJson.writeNearestBanField(json, nearestBans.get(index));
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void writeEdgeWriteFields(JsonGenerator json, GraphRequests.EdgeWrite write, CheckResult check)
            throws IOException {
        Components result = check.components();
        json.writeNumberField("version", result.stamp().version());
        if (write.checkKeys() != null) {
            writeComponentsField(json, result, check.nearestBans());
        }
        if (write.skippedIndexes() != null || !result.skippedEdges().isEmpty()) {
            json.writeArrayFieldStart("skippedEdges");
            for (int index : write.listSkippedIndexes(result.skippedEdges())) {
                json.writeNumber(index);
            }
            json.writeEndArray();
        }
    }

    static void writeMemberPageFields(JsonGenerator json, Page<byte[]> page) throws IOException {
        startPage(json, page, "members");
        for (EncodedList.Chunk chunk : EncodedList.toChunks(page.items(), (key, writer) -> writer.writeBytes(key))) {
            ByteReader keys = chunk.openReader();
            while (keys.hasRemaining()) {
                int length = keys.readLength();
                json.writeUTF8String(chunk.array(), keys.skipBytes(length), length);
            }
        }
        json.writeEndArray();
    }

    static void writeEdgePageFields(JsonGenerator json, Page<VersionedEdge> page) throws IOException {
        startPage(json, page, "edges");
        for (VersionedEdge edge : page.items()) {
            writeEdge(json, edge);
        }
        json.writeEndArray();
    }

    static void writeBanChangePageFields(JsonGenerator json, Page<BanEvent> page) throws IOException {
        startPage(json, page, "changes");
        for (BanEvent event : page.items()) {
            BanChange change = event.change();
            json.writeStartObject();
            json.writeNumberField("version", change.version());
            json.writeStringField("time", Times.formatTime(event.epochMillis()));
            json.writeBooleanField("banned", change.banned());
            writeNoteFields(json, change.note());
            writeOptionalField(json, "importedBy", change.note().importedBy());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeNoteFields(JsonGenerator json, BanNote note) throws IOException {
        writeReasonFields(json, note);
        writeOptionalField(json, "tokenName", note.tokenName());
    }

    static void writeReasonFields(JsonGenerator json, BanNote note) throws IOException {
        writeOptionalField(json, "reason", note.reason());
        writeOptionalField(json, "reference", note.reference());
    }

    private static void writeOptionalField(JsonGenerator json, String name, String text) throws IOException {
        if (!text.isEmpty()) {
            writeTextField(json, name, text.getBytes(UTF_8));
        }
    }

    static void writeHubFields(JsonGenerator json, Hubs hubs, Hubs.Order order) throws IOException {
        json.writeArrayFieldStart("hubs");
        for (Hub hub : hubs.hubs()) {
            json.writeStartObject();
            writeTextField(json, "node", hub.key());
            json.writeNumberField("degree", hub.degree());
            if (order == Hubs.Order.GROWTH) {
                json.writeNumberField("addedEdgeCount", hub.addedEdgeCount());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        if (order == Hubs.Order.GROWTH) {
            json.writeNumberField("afterVersion", hubs.afterVersion());
        }
    }

    static void writeExportLines(JsonGenerator json, ExportChunk chunk) throws IOException {
        for (byte[] key : chunk.removedNodes()) {
            json.writeStartObject();
            writeTextField(json, "removedNode", key);
            json.writeNumberField("version", chunk.version());
            json.writeEndObject();
            json.writeRaw('\n');
        }
        for (Edge edge : chunk.removedEdges()) {
            json.writeStartObject();
            json.writeObjectFieldStart("removedEdge");
            writeEdgeFields(json, edge);
            json.writeEndObject();
            json.writeNumberField("version", chunk.version());
            json.writeEndObject();
            json.writeRaw('\n');
        }
        for (VersionedEdge edge : chunk.edges()) {
            writeEdge(json, edge);
            json.writeRaw('\n');
        }
        for (ExportChunk.Node node : chunk.nodes()) {
            json.writeStartObject();
            writeTextField(json, "node", node.key());
            if (node.componentId() != null) {
                json.writeStringField("componentId", node.componentId());
                json.writeBooleanField("banned", node.banned());
            }
            json.writeEndObject();
            json.writeRaw('\n');
        }
        for (BareNode node : chunk.bareNodes()) {
            json.writeStartObject();
            writeTextField(json, "node", node.key());
            json.writeBooleanField("banned", false); // A reader of release 0.3.0 needs it in each line with a node.
            json.writeNumberField("version", node.version());
            json.writeBooleanField("bare", true);
            json.writeEndObject();
            json.writeRaw('\n');
        }
        for (int index = 0; index < chunk.banChanges().size(); index++) {
            BanChange change = chunk.banChanges().get(index);
            long epochMillis = chunk.banTimes().get(index);
            json.writeStartObject();
            writeTextField(json, "node", change.node());
            json.writeBooleanField("banned", change.banned());
            json.writeNumberField("version", change.version());
            if (epochMillis != BanNote.NO_TIME) {
                json.writeStringField("time", Times.formatTime(epochMillis));
            }
            writeNoteFields(json, change.note());
            json.writeEndObject();
            json.writeRaw('\n');
        }
    }

    /** The cursor precedes the items, so that a client can request the next page while they arrive. */
    private static void startPage(JsonGenerator json, Page<?> page, String itemsName) throws IOException {
        json.writeStringField("componentId", page.componentId());
        json.writeNumberField("size", page.size());
        json.writeStringField("nextCursor", page.nextCursor());
        json.writeArrayFieldStart(itemsName);
    }

    private static void writeEdge(JsonGenerator json, VersionedEdge edge) throws IOException {
        json.writeStartObject();
        writeEdgeFields(json, edge.edge());
        json.writeNumberField("version", edge.version());
        json.writeEndObject();
    }

    static void writeEdgeFields(JsonGenerator json, Edge edge) throws IOException {
        writeTextField(json, "source", edge.source());
        writeTextField(json, "target", edge.target());
        writeTextField(json, "type", edge.type());
    }

    static void writeTextField(JsonGenerator json, String name, byte[] text) throws IOException {
        json.writeFieldName(name);
        json.writeUTF8String(text, 0, text.length);
    }
}
