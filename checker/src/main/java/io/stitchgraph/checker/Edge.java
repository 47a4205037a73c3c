package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;

/** An edge's identity. */
record Edge(String source, String target, String type) {
    static Edge parseJson(JsonNode json) {
        return new Edge(
                json.required("source").asText(),
                json.required("target").asText(),
                json.path("type").asText("link"));
    }
}
