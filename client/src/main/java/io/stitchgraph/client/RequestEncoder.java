package io.stitchgraph.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes query strings and JSON request bodies. */
final class RequestEncoder {
    /** An escaped surrogate pair takes 12 bytes, with which 10,000 valid edges can exceed the size limit of a body. */
    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .build();

    interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    private RequestEncoder() {}

    static String encodeParameter(String value) {
        // URLEncoder replaces an unpaired surrogate with '?', which would name another node.
        if (value.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new StitchgraphException(ErrorCode.INVALID_ARGUMENT, "a key or cursor has an unpaired surrogate");
        }
        return URLEncoder.encode(value, StandardCharsets.UTF_8);
    }

    static String appendReadMode(String target, ReadMode mode) {
        if (mode instanceof ReadMode.Stale stale) {
            return appendParameter(target, "maxLagMillis", stale.maxLagMillis());
        }
        if (mode instanceof ReadMode.Pinned pinned) {
            return appendParameter(target, "version", pinned.version());
        }
        Objects.requireNonNull(mode, "mode");
        return target;
    }

    static String appendAllowPlaceholders(String path, boolean allowPlaceholders) {
        return allowPlaceholders ? path + "?allowPlaceholders=true" : path;
    }

    static String appendParameter(String target, String name, long value) {
        return target + (target.indexOf('?') < 0 ? '?' : '&') + name + '=' + value;
    }

    static byte[] encodeEdges(List<Edge> edges, List<String> checkNodes, SkipMode skipMode, FieldWriter otherFields) {
        return encodeObject(json -> {
            writeEdges(json, edges);
            if (!checkNodes.isEmpty()) {
                writeStrings(json, "check", checkNodes);
            }
            if (skipMode != SkipMode.NONE) {
                json.writeBooleanField(skipMode == SkipMode.INVALID ? "skipInvalid" : "skipPlaceholders", true);
            }
            otherFields.writeFields(json);
        });
    }

    static byte[] encodeNodes(List<String> nodes) {
        return encodeObject(json -> writeStrings(json, "nodes", nodes));
    }

    static byte[] encodeBans(List<String> nodes, boolean banned, long basedOnVersion, BanOptions options) {
        return encodeObject(json -> {
            writeStrings(json, "nodes", nodes);
            json.writeBooleanField("banned", banned);
            json.writeNumberField("basedOnVersion", basedOnVersion);
            if (options.reason() != null) {
                json.writeStringField("reason", options.reason());
            }
            if (options.reference() != null) {
                json.writeStringField("reference", options.reference());
            }
            if (options.originalTime() != null) {
                json.writeStringField("originalTime", options.originalTime().toString());
            }
            if (options.originalTokenName() != null) {
                json.writeStringField("originalTokenName", options.originalTokenName());
            }
        });
    }

    static byte[] encodeServer(ClusterStatus.Server server) {
        return encodeObject(json -> {
            json.writeNumberField("id", server.id());
            json.writeStringField("peerAddress", server.peerAddress());
            json.writeStringField("url", server.url());
            json.writeStringField("machine", server.machine());
            json.writeStringField("zone", server.zone());
        });
    }

    static byte[] encodeRestoreStart(
            long basedOnVersion, @Nullable String clusterId, long exportVersion, boolean isForced) {
        return encodeObject(json -> {
            json.writeNumberField("basedOnVersion", basedOnVersion);
            if (clusterId != null) {
                json.writeStringField("clusterId", clusterId);
            }
            json.writeNumberField("exportVersion", exportVersion);
            json.writeBooleanField("force", isForced);
        });
    }

    static byte[] encodeExportFiles(long restoreId, List<ExportFile> files) {
        return encodeObject(json -> {
            json.writeNumberField("restoreId", restoreId);
            json.writeArrayFieldStart("files");
            for (ExportFile file : files) {
                json.writeStartObject();
                json.writeNumberField("version", file.version());
                ExportOrigin origin = file.origin();
                if (origin != null) {
                    json.writeStringField("clusterId", origin.clusterId());
                    json.writeNumberField("shardCount", origin.shardCount());
                    if (origin.shard() != null) {
                        json.writeNumberField("shard", origin.shard());
                    }
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    static byte[] encodeLoadPart(LoadPart part) {
        return encodeObject(json -> {
            json.writeStringField("name", part.name());
            json.writeNumberField("part", part.number());
            json.writeNumberField("partCount", part.partCount());
            json.writeNumberField("inputId", part.inputId());
            json.writeNumberField("byteCount", part.byteCount());
            json.writeNumberField("nodeCount", part.nodeCount());
        });
    }

    static byte[] encodePartEnd(
            String operationId,
            int partNumber,
            long edgeCount,
            Map<Long, Long> receipts,
            long digest,
            boolean hasPendingBans) {
        return encodeObject(json -> {
            json.writeStringField("operationId", operationId);
            json.writeNumberField("part", partNumber);
            json.writeNumberField("edgeCount", edgeCount);
            json.writeNumberField("digest", digest);
            json.writeBooleanField("pendingBans", hasPendingBans);
            json.writeArrayFieldStart("receipts");
            for (Map.Entry<Long, Long> receipt : receipts.entrySet()) {
                json.writeStartObject();
                json.writeNumberField("id", receipt.getKey());
                json.writeNumberField("count", receipt.getValue());
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    static byte[] encodeRequestId(String requestId) {
        return encodeObject(json -> json.writeStringField("requestId", requestId));
    }

    static byte[] encodeCancel(String operationId, String reason) {
        return encodeObject(json -> {
            json.writeStringField("operationId", operationId);
            json.writeStringField("reason", reason);
        });
    }

    static byte[] encodeEmptyObject() {
        return encodeObject(json -> {});
    }

    static void writeEdges(JsonGenerator json, List<Edge> edges) throws IOException {
        json.writeArrayFieldStart("edges");
        for (Edge edge : edges) {
            json.writeStartObject();
            json.writeStringField("source", edge.source());
            json.writeStringField("target", edge.target());
            if (!edge.type().equals(Edge.DEFAULT_TYPE)) {
                json.writeStringField("type", edge.type());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void writeStrings(JsonGenerator json, String name, List<String> values) throws IOException {
        json.writeArrayFieldStart(name);
        for (String value : values) {
            json.writeString(value);
        }
        json.writeEndArray();
    }

    static byte[] encodeObject(FieldWriter fieldWriter) {
        ByteArrayBuilder output = new ByteArrayBuilder();
        try (JsonGenerator json = JSON_FACTORY.createGenerator(output)) {
            json.writeStartObject();
            fieldWriter.writeFields(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
