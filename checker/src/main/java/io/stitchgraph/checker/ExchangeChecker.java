package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.AnswerChecker;
import io.stitchgraph.oracle.BanWrite;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.ItemChecker;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.oracle.Oracle;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.ReferenceGraph.Component;
import io.stitchgraph.oracle.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses each write and each successful response for the {@link Oracle}. Pages must arrive in order. */
final class ExchangeChecker {
    private record Listing(String key, long version, ItemChecker items) {}

    private final Oracle oracle;
    private final AnswerChecker answers;
    private final RemovalHistory removals;
    private final Report report;
    private final Map<Long, Listing> openListings = new HashMap<>();
    private final Map<List<Object>, Integer> pinnedAnswerHashes = new HashMap<>();

    ExchangeChecker(Oracle oracle, RemovalHistory removals, Report report) {
        this.removals = removals;
        this.oracle = oracle;
        this.report = report;
        answers = oracle.getAnswerChecker();
    }

    void checkWrite(Exchange exchange, Outcome outcome) {
        JsonNode body = exchange.request().parseBody();
        if (exchange.request().path().equals(Request.EDGES)) {
            checkEdgeWrite(
                    exchange,
                    body.required("edges").valueStream().map(Json::parseEdge).toList(),
                    outcome);
            return;
        }
        OptionalLong basedOnVersion = body.has("basedOnVersion")
                ? OptionalLong.of(Json.getLong(body, "basedOnVersion"))
                : OptionalLong.empty();
        JsonNode result = exchange.succeeded() ? exchange.parseResponse() : MissingNode.getInstance();
        List<String> skippedKeys = new ArrayList<>(Json.getStrings(
                exchange.succeeded() && basedOnVersion.isPresent()
                        ? result.required("skippedNodes")
                        : result.path("skippedNodes")));
        List<String> keys = new ArrayList<>(exchange.request().listKeys());
        for (String key : Json.getStrings(result.path("blockedNodes"))) {
            report.addCount("blocked nodes in bans", 1);
            keys.removeIf(key::equals);
            if (!skippedKeys.remove(key)
                    || !removals.isBlocked(
                            key, Math.min(outcome.priorAcknowledgedVersion(), outcome.version()), outcome.version())) {
                report.addViolation(
                        Rule.REMOVALS, key + " is reported as blocked, but is not blocked or not skipped", exchange);
            }
        }
        oracle.checkBanWrite(
                new BanWrite(
                        keys,
                        Json.getBoolean(body, "banned"),
                        basedOnVersion,
                        skippedKeys,
                        outcome,
                        "",
                        !result.path("blockedNodes").isEmpty()),
                exchange);
    }

    private void checkEdgeWrite(Exchange exchange, List<Edge> edges, Outcome outcome) {
        if (!exchange.succeeded()) {
            oracle.checkEdgeWrite(edges, outcome, exchange);
            // It may have skipped a node whose block ended before its other edges got their version.
            List<Edge> certainEdges = edges.stream()
                    .filter(edge ->
                            !removals.isBlocked(edge.target(), outcome.priorAcknowledgedVersion(), Long.MAX_VALUE))
                    .toList();
            if (certainEdges.size() < edges.size()) {
                oracle.checkEdgeWrite(certainEdges, outcome, exchange);
            }
            return;
        }
        oracle.checkEdgeWrite(selectEdges(exchange, false), outcome, exchange);
        oracle.checkSkippedEdges(selectEdges(exchange, true), outcome, exchange);
    }

    /** Returns the edges that a successful write has skipped, or the others. */
    static List<Edge> selectEdges(Exchange write, boolean isSkipped) {
        JsonNode edges = write.request().parseBody().required("edges");
        Set<Integer> skippedIndexes = write.parseResponse()
                .path("skippedEdges")
                .valueStream()
                .map(JsonNode::asInt)
                .collect(Collectors.toSet());
        return IntStream.range(0, edges.size())
                .filter(index -> skippedIndexes.contains(index) == isSkipped)
                .mapToObj(index -> Json.parseEdge(edges.path(index)))
                .toList();
    }

    void checkAnswer(Exchange exchange, long version) {
        Request request = exchange.request();
        switch (request.path()) {
            case Request.EDGES -> checkComponents(exchange, request.parseBody().path("check"), version);
            case Request.COMPONENTS -> {
                checkComponents(exchange, request.parseBody().path("nodes"), version);
                checkRepetition(exchange, version);
            }
            case Request.COMPONENT ->
                checkComponent(exchange, request.listKeys().getFirst(), exchange.parseResponse(), version);
            case Request.CONNECTED ->
                answers.checkConnected(
                        request.listKeys().getFirst(),
                        request.listKeys().getLast(),
                        version,
                        Json.getBoolean(exchange.parseResponse(), "connected"),
                        exchange);
            case Request.MEMBERS, Request.SUBGRAPH, Request.NEIGHBORS -> checkPage(exchange, version);
            case Request.EXPORT -> checkExport(exchange, version);
            default -> {}
        }
    }

    private void checkComponents(Exchange exchange, JsonNode keys, long version) {
        JsonNode components = exchange.parseResponse().path("components");
        if (components.size() != keys.size()) {
            report.addViolation(
                    Rule.REFUSAL,
                    "a partial answer has %d of %d components".formatted(components.size(), keys.size()),
                    exchange);
            return;
        }
        for (int index = 0; index < keys.size(); index++) {
            checkComponent(exchange, keys.path(index).asText(), components.path(index), version);
        }
    }

    private void checkComponent(Exchange exchange, String key, JsonNode answer, long version) {
        report.addCount("component answers", 1);
        String componentId = Json.getNullableString(answer, "componentId");
        checkField(exchange, answer, "node", key);
        checkField(exchange, answer, "exists", componentId != null);
        answers.checkComponent(key, version, componentId, Json.getLong(answer, "size"), exchange);
        answers.checkBans(
                key, version, Json.getBoolean(answer, "banned"), Json.getLong(answer, "bannedCount"), exchange);
    }

    private void checkRepetition(Exchange exchange, long version) {
        if (exchange.request().query().containsKey("version")) {
            int hash = exchange.parseResponse().hashCode();
            Integer previousHash =
                    pinnedAnswerHashes.putIfAbsent(List.of(exchange.request().listKeys(), version), hash);
            if (previousHash != null) {
                report.addCount("repeated pinned reads", 1);
                if (previousHash != hash) {
                    report.addViolation(Rule.STABLE_IDS, "a repeated pinned read has another answer", exchange);
                }
            }
        }
    }

    private void checkPage(Exchange exchange, long version) {
        Request request = exchange.request();
        JsonNode page = exchange.parseResponse();
        Listing listing = openListings.computeIfAbsent(request.listingId(), _ -> startListing(request, version));
        checkField(exchange, page, "version", listing.version());
        answers.checkComponent(
                listing.key(),
                listing.version(),
                Json.getNullableString(page, "componentId"),
                Json.getLong(page, "size"),
                exchange);
        boolean listsEdges = !request.path().equals(Request.MEMBERS);
        JsonNode items = page.required(listsEdges ? "edges" : "members");
        if (items.size() > Integer.parseInt(request.query().getOrDefault("limit", "1000"))) {
            report.addViolation(Rule.EXACTNESS, "the page exceeds its limit", exchange);
        }
        for (JsonNode item : items) {
            if (listsEdges) {
                listing.items().checkEdge(Json.parseEdge(item), Json.getLong(item, "version"), exchange);
            } else {
                listing.items().checkMember(item.asText(), exchange);
            }
        }
        if (page.required("nextCursor").isNull()) {
            openListings.remove(request.listingId());
            report.addCount("complete listings", 1);
            report.addCount("items in complete listings", listing.items().getItemCount());
            listing.items().checkCompleteness(exchange);
        }
    }

    private Listing startListing(Request request, long version) {
        ListingKind memberKind =
                request.query().containsKey("bannedOnly") ? ListingKind.BANNED_MEMBERS : ListingKind.MEMBERS;
        ListingKind kind = switch (request.path()) {
            case Request.SUBGRAPH -> ListingKind.EDGES;
            case Request.NEIGHBORS -> ListingKind.NEIGHBORS;
            default -> memberKind;
        };
        String key = request.listKeys().getFirst();
        return new Listing(key, version, answers.startListing(key, kind, version));
    }

    private void checkExport(Exchange exchange, long version) {
        String shard = exchange.request().query().get("shard");
        ItemChecker items = answers.startExport(shard == null ? null : Integer.valueOf(shard), version);
        long edgeCount = 0;
        int blockCount = 0;
        for (JsonNode line : exchange.response().lines().map(Json::parseTree).toList()) {
            if (line.has("end")) {
                checkField(exchange, line, "edgeCount", edgeCount);
            } else if (line.has("block")) {
                blockCount++;
            } else if (line.has("bare")) {
                Component component = oracle.getReferenceGraph()
                        .findComponent(line.required("node").asText(), version);
                if (component == null || component.size() != 1) {
                    report.addViolation(Rule.EXACTNESS, "this node is absent or has an edge: " + line, exchange);
                }
            } else if (line.has("node")) {
                items.checkBanChange(
                        line.required("node").asText(),
                        Json.getBoolean(line, "banned"),
                        Json.getLong(line, "version"),
                        exchange);
            } else {
                items.checkEdge(Json.parseEdge(line), Json.getLong(line, "version"), exchange);
                edgeCount++;
            }
        }
        items.checkCompleteness(exchange);
        int expectedBlockCount = shard == null || shard.equals("0")
                ? removals.getBlockedKeys(version).size()
                : 0;
        if (blockCount != expectedBlockCount) {
            report.addViolation(
                    Rule.REMOVALS,
                    "expected %d blocks, but found %d".formatted(expectedBlockCount, blockCount),
                    exchange);
        }
    }

    private void checkField(Exchange exchange, JsonNode answer, String field, Object expectedValue) {
        String expectedJson = expectedValue instanceof String text
                ? TextNode.valueOf(text).toString()
                : String.valueOf(expectedValue);
        if (!answer.path(field).toString().equals(expectedJson)) {
            report.addViolation(
                    Rule.EXACTNESS, "expected %s=%s in %.300s".formatted(field, expectedJson, answer), exchange);
        }
    }
}
