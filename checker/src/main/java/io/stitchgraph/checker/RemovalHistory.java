package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.FinalGraph;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.Removal;
import io.stitchgraph.oracle.StoredHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the removals and unblocks of a history in its first pass, because they decide which exports give the graph. */
final class RemovalHistory {
    /** The copies of one request. */
    private static final class Change {
        final Exchange firstRequest;
        long acceptedMicros = Long.MAX_VALUE;

        /** The first status with the state done. */
        @Nullable
        Exchange end;

        Change(Exchange firstRequest) {
            this.firstRequest = firstRequest;
        }
    }

    private final Map<String, Change> changesByRequestId = new LinkedHashMap<>();
    private final Map<String, Change> changesByOperationId = new HashMap<>();
    private final Map<String, Set<Edge>> edgesByLoadId = new HashMap<>();
    private final Map<String, Long> versionsByLoadId = new HashMap<>();
    private final NavigableMap<Long, Set<String>> blockedKeysByVersion = new TreeMap<>(Map.of(0L, Set.of()));

    /** Takes each step of an operation, whatever its outcome. */
    void addExchange(Exchange exchange) {
        Request request = exchange.request();
        if (request.path().equals(Request.LOAD_EDGES)) {
            edgesByLoadId
                    .computeIfAbsent(request.query().getOrDefault("operationId", ""), _ -> new HashSet<>())
                    .addAll(parseEdges(request.parseBody()));
            return;
        }
        JsonNode status = exchange.succeeded() ? exchange.parseResponse() : MissingNode.getInstance();
        String operationId = status.path("operationId").asText();
        if (request.path().equals(Request.REMOVALS) || request.path().equals(Request.UNBLOCKS)) {
            Change change = changesByRequestId.computeIfAbsent(
                    request.parseBody().required("requestId").asText(), _ -> new Change(exchange));
            if (exchange.succeeded()) {
                change.acceptedMicros = Math.min(change.acceptedMicros, exchange.endMicros());
                changesByOperationId.put(operationId, change);
            }
        }
        if (status.path("state").asText().equals("done")) {
            Change change = changesByOperationId.get(operationId);
            if (change == null) {
                versionsByLoadId.put(operationId, Json.getLong(status, "version"));
            } else if (change.end == null) {
                change.end = exchange;
            }
        }
    }

    /**
     * Follows the last exchange. Returns null if an export is missing.
     *
     * @param createOutcome takes the times of a request and of its end, and its version
     */
    @Nullable
    StoredHistory createHistory(FinalExport exports, OutcomeFactory createOutcome) {
        NavigableMap<Long, List<Removal>> removalsByVersion = new TreeMap<>();
        NavigableMap<Long, List<String>> unblocksByVersion = new TreeMap<>();
        for (Change change : changesByRequestId.values()) {
            Exchange end = change.end;
            if (end == null) {
                continue;
            }
            JsonNode body = change.firstRequest.request().parseBody();
            long version = end.parseVersion();
            Set<String> blockedKeys =
                    new HashSet<>(blockedKeysByVersion.lastEntry().getValue());
            if (change.firstRequest.request().path().equals(Request.UNBLOCKS)) {
                unblocksByVersion.put(version, Json.getStrings(body.path("nodes")));
                Json.getStrings(body.path("nodes")).forEach(blockedKeys::remove);
            } else {
                removalsByVersion
                        .computeIfAbsent(version, _ -> new ArrayList<>())
                        .add(new Removal(
                                body.has("lastSeenBefore")
                                        ? new Removal.Expiry(
                                                Json.getLong(end.parseResponse(), "lastSeenBeforeVersion"),
                                                Long.parseLong(body.path("requestId")
                                                        .asText()
                                                        .replaceFirst(".*-", "")))
                                        : parseSelector(body),
                                false,
                                createOutcome.createOutcome(
                                        change.firstRequest.startMicros(), end.endMicros(), version),
                                change.acceptedMicros,
                                Json.getLong(end.parseResponse(), "removedEdgeCount")));
                blockedKeys.addAll(body.path("block").asBoolean() ? Json.getStrings(body.path("nodes")) : List.of());
            }
            blockedKeysByVersion.put(version, blockedKeys);
        }
        List<FinalGraph> graphs = Stream.concat(
                        removalsByVersion.keySet().stream().map(version -> version - 1),
                        Stream.of(exports.getVersion()))
                .flatMap(version -> Stream.ofNullable(exports.findGraph(version)))
                .toList();
        if (graphs.size() <= removalsByVersion.size()) {
            return null;
        }
        Iterator<FinalGraph> nextGraph = graphs.iterator();
        var history = new StoredHistory(nextGraph.next());
        removalsByVersion.values().forEach(removals -> history.addRemovals(removals, nextGraph.next()));
        unblocksByVersion.forEach((version, keys) -> history.addUnblock(keys, version));
        return history;
    }

    interface OutcomeFactory {
        Outcome createOutcome(long startMicros, long endMicros, long version);
    }

    /** Follows {@link #createHistory}. */
    Set<String> getBlockedKeys(long version) {
        return Objects.requireNonNull(blockedKeysByVersion.floorEntry(version)).getValue();
    }

    /** Returns whether key is blocked in any version from fromVersion to toVersion. */
    boolean isBlocked(String key, long fromVersion, long toVersion) {
        return getBlockedKeys(fromVersion).contains(key)
                || blockedKeysByVersion.subMap(fromVersion, true, toVersion, true).values().stream()
                        .anyMatch(keys -> keys.contains(key));
    }

    private Removal.Selector parseSelector(JsonNode body) {
        if (body.has("edges")) {
            return new Removal.Edges(parseEdges(body));
        }
        if (body.has("nodes")) {
            return new Removal.Nodes(
                    Set.copyOf(Json.getStrings(body.path("nodes"))),
                    body.path("block").asBoolean());
        }
        if (body.has("loadOperationId")) {
            String loadId = body.path("loadOperationId").asText();
            return new Removal.Load(
                    edgesByLoadId.getOrDefault(loadId, Set.of()), versionsByLoadId.getOrDefault(loadId, -1L));
        }
        return new Removal.VersionRange(Json.getLong(body, "fromVersion"), Json.getLong(body, "toVersion"));
    }

    private static Set<Edge> parseEdges(JsonNode body) {
        return body.path("edges").valueStream().map(Json::parseEdge).collect(Collectors.toSet());
    }
}
