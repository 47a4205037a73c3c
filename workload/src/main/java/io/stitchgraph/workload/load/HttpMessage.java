package io.stitchgraph.workload.load;

import io.stitchgraph.client.Edge;
import io.stitchgraph.workload.search.SearchLimits;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/**
 * An operation as an HTTP request. The synthetic graph's keys and edge types need no escaping, so they are concatenated.
 *
 * @param requestLinePrefix the request line up to the last query parameter, which the connection appends
 */
record HttpMessage(String requestLinePrefix, byte[] body) {
    private static final byte[] NO_BODY = new byte[0];
    private static final int EDGE_SYNTAX_LENGTH = 64;

    static HttpMessage encodeOperation(Operation operation) {
        return switch (operation) {
            case Operation.WriteEdges write -> createPost("POST /v1/edges?", formatEdges(write));
            case Operation.WriteBans write ->
                createPost(
                        "POST /v1/bans?",
                        "{\"nodes\":[\"" + String.join("\",\"", write.keys()) + "\"],\"banned\":true}");
            case Operation.ReadComponent read -> new HttpMessage("GET /v1/component?node=" + read.key() + "&", NO_BODY);
            case Operation.ReadConnected read ->
                new HttpMessage("GET /v1/connected?a=" + read.firstKey() + "&b=" + read.secondKey() + "&", NO_BODY);
            case Operation.ReadFirstMembers read -> createListing("node=" + read.key(), read.limit());
            case Operation.ReadNextMembers read ->
                createListing("cursor=" + URLEncoder.encode(read.cursor(), StandardCharsets.UTF_8), read.limit());
        };
    }

    private static HttpMessage createPost(String requestLinePrefix, String json) {
        return new HttpMessage(requestLinePrefix, json.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static HttpMessage createListing(String parameter, int limit) {
        return new HttpMessage("GET /v1/members?" + parameter + "&limit=" + limit + "&", NO_BODY);
    }

    private static String formatEdges(Operation.WriteEdges write) {
        var json = new StringBuilder(
                (write.edges().size() + 1) * (2 * write.checkKey().length() + EDGE_SYNTAX_LENGTH));
        for (Edge edge : write.edges()) {
            json.append(json.isEmpty() ? "{\"edges\":[" : ",");
            json.append("{\"source\":\"").append(edge.source());
            json.append("\",\"target\":\"").append(edge.target());
            json.append("\",\"type\":\"").append(edge.type()).append("\"}");
        }
        json.append("],\"check\":[\"").append(write.checkKey()).append("\"]");
        SearchLimits search = write.search();
        if (search != null) {
            json.append(",\"nearestBan\":{\"maxHops\":").append(search.maxHops());
            json.append(",\"maxDegree\":").append(search.maxDegree());
            json.append(search.maxLagMillis() == 0 ? "" : ",\"maxLagMillis\":" + search.maxLagMillis());
            json.append('}');
        }
        return json.append('}').toString();
    }
}
