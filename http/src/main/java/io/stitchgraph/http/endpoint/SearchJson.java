package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadStamp;
import java.io.IOException;

/** Writes the results of searches. */
final class SearchJson {
    private SearchJson() {}

    static void writePathFields(JsonGenerator json, GraphPath path) throws IOException {
        json.writeBooleanField("found", path.isFound());
        if (path.isFound()) {
            json.writeNumberField("hops", path.edges().size());
        } else {
            json.writeNullField("hops");
        }
        GraphJson.writeKeysField(json, "nodes", path.nodes());
        json.writeArrayFieldStart("edges");
        for (VersionedEdge edge : path.edges()) {
            json.writeStartObject();
            GraphJson.writeEdgeFields(json, edge.edge());
            if (edge.version() != GraphPath.NO_VERSION) {
                json.writeNumberField("version", edge.version());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeNumberField("skippedHubCount", path.skippedHubCount());
        GraphJson.writeReasonFields(json, path.banNote());
    }

    static void writeNearestBanField(JsonGenerator json, NearestBan nearestBan) throws IOException {
        json.writeObjectFieldStart("nearestBan");
        switch (nearestBan) {
            case NearestBan.Answer(GraphPath path, ReadStamp edgeStamp) -> {
                writePathFields(json, path);
                json.writeNumberField("edgeVersion", edgeStamp.version());
                json.writeNumberField("lagMillis", edgeStamp.lagMillis());
            }
            case NearestBan.Failure(ErrorCode code, String message) -> {
                json.writeObjectFieldStart("error");
                json.writeStringField("code", code.name());
                json.writeStringField("message", message);
                json.writeEndObject();
            }
        }
        json.writeEndObject();
    }
}
