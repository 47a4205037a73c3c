package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.AnswerChecker;
import io.stitchgraph.oracle.BanWrite;
import io.stitchgraph.oracle.ItemChecker;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.oracle.Oracle;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Parses each write and each successful response for the {@link Oracle}. Pages must arrive in order. */
final class ExchangeChecker {
    private record Listing(String key, long version, ItemChecker items) {}

    private final Oracle oracle;
    private final AnswerChecker answers;
    private final Report report;
    private final Map<Long, Listing> openListings = new HashMap<>();
    private final Map<List<Object>, Integer> pinnedAnswerHashes = new HashMap<>();

    ExchangeChecker(Oracle oracle, Report report) {
        this.oracle = oracle;
        this.report = report;
        answers = oracle.getAnswerChecker();
    }

    void checkWrite(Exchange exchange, Outcome outcome) {
        JsonNode body = exchange.request().parseBody();
        if (exchange.request().path().equals(Request.EDGES)) {
            oracle.checkEdgeWrite(
                    body.required("edges").valueStream().map(Json::parseEdge).toList(), outcome, exchange);
            return;
        }
        OptionalLong basedOnVersion = body.has("basedOnVersion")
                ? OptionalLong.of(Json.getLong(body, "basedOnVersion"))
                : OptionalLong.empty();
        List<String> skippedKeys = exchange.succeeded() && basedOnVersion.isPresent()
                ? Json.getStrings(exchange.parseResponse().required("skippedNodes"))
                : List.of();
        oracle.checkBanWrite(
                new BanWrite(
                        exchange.request().listKeys(),
                        Json.getBoolean(body, "banned"),
                        basedOnVersion,
                        skippedKeys,
                        outcome),
                exchange);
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
        for (JsonNode line : exchange.response().lines().map(Json::parseTree).toList()) {
            if (line.has("end")) {
                checkField(exchange, line, "edgeCount", edgeCount);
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
