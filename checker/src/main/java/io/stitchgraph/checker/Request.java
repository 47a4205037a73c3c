package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request: a POST if it has a body, otherwise a GET.
 *
 * @param listingId equal for the pages of one listing, otherwise 0
 */
record Request(
        String path, Map<String, String> query, @Nullable String body, Purpose purpose, long listingId) {
    static final String EDGES = "/v1/edges";
    static final String BANS = "/v1/bans";
    static final String CONNECTED = "/v1/connected";
    static final String COMPONENT = "/v1/component";
    static final String COMPONENTS = "/v1/components";
    static final String MEMBERS = "/v1/members";
    static final String SUBGRAPH = "/v1/subgraph";
    static final String NEIGHBORS = "/v1/neighbors";
    static final String PATHS = "/v1/paths";
    static final String EXPORT = "/v1/export";
    static final String STATUS = "/v1/status";
    static final String LOADS = "/v1/loads";
    static final String LOAD_EDGES = "/v1/loads/edges";
    static final String FINISH_LOAD_PART = "/v1/loads/finish-part";
    static final String AUDITS = "/v1/audits";
    static final String REMOVALS = "/v1/removals";
    static final String SETTINGS = "/v1/admin/settings";
    static final String UNBLOCKS = "/v1/unblocks";
    static final String RETENTION = "/v1/admin/retention";
    static final String OPERATION = "/v1/operations/";
    static final String CANCEL_OPERATION = "/v1/operations/cancel";

    enum Purpose {
        LOAD,
        /** Breaks a rule of the API, so it must be refused and store nothing. */
        INVALID,
        /** Needs every shard. The time between two successes is a gap in service. */
        GAP_PROBE,
        /** Needs the root group and each shard that is expected to serve. */
        SWEEP_PROBE,
        /** Needs exactly one shard and, unless it is pinned, the root group. */
        SHARD_PROBE,
        /** One shard of the graph that the whole history is compared with. */
        FINAL_EXPORT,
        /** A step of a bulk load, a removal, an unblock or an audit. */
        OPERATION,
        /** Reads an audit whose totals include the graph of another process. */
        SHARED_AUDIT
    }

    static Request createGet(String path) {
        return new Request(path, Map.of(), null, Purpose.LOAD, 0);
    }

    static Request createPost(String path, Map<String, ?> body) {
        return new Request(path, Map.of(), Json.formatValue(body), Purpose.LOAD, 0);
    }

    Request withParameter(String name, Object value) {
        var newQuery = new TreeMap<>(query);
        newQuery.put(name, value.toString());
        return new Request(path, newQuery, body, purpose, listingId);
    }

    Request withPurpose(Purpose newPurpose) {
        return new Request(path, query, body, newPurpose, listingId);
    }

    Request withListingId(long newListingId) {
        return new Request(path, query, body, purpose, newListingId);
    }

    JsonNode parseBody() {
        return Json.parseTree(body == null ? "{}" : body);
    }

    long parseTimeoutMillis() {
        return Long.parseLong(query.getOrDefault("timeoutMillis", "5000"));
    }

    boolean isOperationStep() {
        return purpose == Purpose.OPERATION || purpose == Purpose.SHARED_AUDIT;
    }

    boolean modifiesGraph() {
        return path.equals(EDGES) || path.equals(BANS);
    }

    /** True for writes and fresh reads. */
    boolean requiresLatestVersion() {
        return Stream.of("version", "maxLagMillis", "cursor").noneMatch(query::containsKey);
    }

    /** Returns the keys that the request bans or unbans, or the sources of its edges. */
    List<String> listWrittenKeys() {
        return path.equals(BANS)
                ? Json.getStrings(parseBody().path("nodes"))
                : parseBody()
                        .path("edges")
                        .valueStream()
                        .map(edge -> edge.path("source").asText())
                        .toList();
    }

    /** Returns the keys that the request writes or reads. */
    List<String> listKeys() {
        var keys = new ArrayList<>(listWrittenKeys());
        keys.addAll(
                Json.getStrings(parseBody().path(path.equals(COMPONENTS) || path.equals(PATHS) ? "nodes" : "check")));
        Stream.of("node", "a", "b").filter(query::containsKey).forEach(name -> keys.add(query.get(name)));
        return keys;
    }
}
