package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.GraphModel.Component;
import io.stitchgraph.checker.Report.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares each successful response with the model at the version that it names. Pages must arrive in order. */
final class AnswerChecker {
    private static final class Listing {
        final Request firstRequest;
        final long version;
        final Set<Object> items = new LinkedHashSet<>();

        Listing(Request firstRequest, long version) {
            this.firstRequest = firstRequest;
            this.version = version;
        }
    }

    private final FinalGraph graph;
    private final GraphModel model;
    private final IdChecker idChecker;
    private final Report report;
    private final Map<Long, Listing> openListings = new HashMap<>();
    private final Map<List<Object>, Integer> pinnedAnswerHashes = new HashMap<>();

    AnswerChecker(FinalGraph graph, GraphModel model, IdChecker idChecker, Report report) {
        this.graph = graph;
        this.model = model;
        this.idChecker = idChecker;
        this.report = report;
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
            case Request.CONNECTED -> {
                Component first = model.findComponent(request.listKeys().getFirst(), version);
                boolean isConnected = first != null
                        && first.equals(model.findComponent(request.listKeys().getLast(), version));
                report.addCount("answers with connected=" + isConnected, 1);
                checkField(exchange, exchange.parseResponse(), "connected", isConnected);
            }
            case Request.MEMBERS, Request.SUBGRAPH -> checkPage(exchange, version);
            case Request.EXPORT -> checkExport(exchange, version);
            default -> {}
        }
    }

    private void checkComponents(Exchange exchange, JsonNode keys, long version) {
        JsonNode answers = exchange.parseResponse().path("components");
        if (answers.size() != keys.size()) {
            report.addViolation(
                    Rule.REFUSAL,
                    "a partial answer has %d of %d components".formatted(answers.size(), keys.size()),
                    exchange);
            return;
        }
        for (int index = 0; index < keys.size(); index++) {
            checkComponent(exchange, keys.path(index).asText(), answers.path(index), version);
        }
    }

    private void checkComponent(Exchange exchange, String key, JsonNode answer, long version) {
        Component component = model.findComponent(key, version);
        report.addCount("component answers", 1);
        checkField(exchange, answer, "node", key);
        checkField(exchange, answer, "exists", component != null);
        checkField(exchange, answer, "banned", graph.isBanned(key, version));
        checkField(exchange, answer, "bannedCount", component == null ? 0 : component.bannedCount());
        checkSizeAndId(exchange, answer, component);
    }

    private void checkSizeAndId(Exchange exchange, JsonNode answer, @Nullable Component component) {
        checkField(exchange, answer, "size", component == null ? 0 : component.size());
        if (component == null) {
            checkField(exchange, answer, "componentId", null);
        } else {
            idChecker.checkId(component, answer.path("componentId"), exchange);
        }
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
        Listing listing = openListings.computeIfAbsent(request.listingId(), _ -> new Listing(request, version));
        checkField(exchange, page, "version", listing.version);
        Component component =
                model.findComponent(listing.firstRequest.listKeys().getFirst(), listing.version);
        checkSizeAndId(exchange, page, component);
        boolean isSubgraph = request.path().equals(Request.SUBGRAPH);
        boolean isBannedOnly = listing.firstRequest.query().containsKey("bannedOnly");
        JsonNode items = page.required(isSubgraph ? "edges" : "members");
        if (items.size() > Integer.parseInt(request.query().getOrDefault("limit", "1000"))) {
            report.addViolation(Rule.EXACTNESS, "the page exceeds its limit", exchange);
        }
        for (JsonNode item : items) {
            String key = isSubgraph ? item.required("source").asText() : item.asText();
            boolean isExpected = component != null
                    && component.equals(model.findComponent(key, listing.version))
                    && (isSubgraph
                            ? containsEdge(item, listing.version)
                            : !isBannedOnly || graph.isBanned(key, listing.version));
            if (!isExpected || !listing.items.add(isSubgraph ? Edge.parseJson(item) : key)) {
                report.addViolation(Rule.EXACTNESS, "the listing has the wrong or repeated item " + item, exchange);
            }
        }
        if (page.required("nextCursor").isNull()) {
            openListings.remove(request.listingId());
            report.addCount("complete listings", 1);
            report.addCount("items in complete listings", listing.items.size());
            int expectedCount = 0;
            if (component != null) {
                expectedCount =
                        isSubgraph ? component.edgeCount() : isBannedOnly ? component.bannedCount() : component.size();
            }
            if (listing.items.size() != expectedCount) {
                report.addViolation(
                        Rule.REFUSAL,
                        "a partial listing of %s has %d of %d items"
                                .formatted(listing.firstRequest.query(), listing.items.size(), expectedCount),
                        exchange);
            }
        }
    }

    private void checkExport(Exchange exchange, long version) {
        String shard = exchange.request().query().get("shard");
        Predicate<String> isInScope =
                key -> shard == null || Integer.valueOf(shard).equals(graph.shardIds.get(key));
        long edgeCount = graph.edgeVersions.entrySet().stream()
                .filter(entry -> entry.getValue() <= version
                        && isInScope.test(entry.getKey().source()))
                .count();
        long banChangeCount = graph.banChanges.entrySet().stream()
                .filter(entry -> isInScope.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().headMap(version, true).size())
                .sum();
        var items = new HashSet<Object>();
        exchange.response().lines().map(Json::parseTree).forEach(line -> {
            if (line.has("end")) {
                checkField(exchange, line, "edgeCount", edgeCount);
                return;
            }
            boolean isBan = line.has("node");
            boolean isExpected =
                    isInScope.test(line.required(isBan ? "node" : "source").asText())
                            && (isBan ? containsBanChange(line, version) : containsEdge(line, version));
            if (!isExpected || !items.add(isBan ? line : Edge.parseJson(line))) {
                report.addViolation(Rule.EXACTNESS, "the export has the wrong or repeated line " + line, exchange);
            }
        });
        if (items.size() != edgeCount + banChangeCount) {
            report.addViolation(
                    Rule.REFUSAL,
                    "a partial export has %d of %d lines".formatted(items.size(), edgeCount + banChangeCount),
                    exchange);
        }
    }

    private boolean containsEdge(JsonNode edge, long version) {
        Long edgeVersion = graph.edgeVersions.get(Edge.parseJson(edge));
        return edgeVersion != null
                && edgeVersion <= version
                && edgeVersion == edge.required("version").asLong();
    }

    private boolean containsBanChange(JsonNode change, long version) {
        long changeVersion = change.required("version").asLong();
        Boolean isBanned = graph.getBanChanges(change.required("node").asText()).get(changeVersion);
        return isBanned != null
                && changeVersion <= version
                && isBanned == change.required("banned").asBoolean();
    }

    private void checkField(Exchange exchange, JsonNode answer, String field, @Nullable Object expectedValue) {
        String expectedJson = expectedValue instanceof String text
                ? TextNode.valueOf(text).toString()
                : String.valueOf(expectedValue);
        if (!answer.path(field).toString().equals(expectedJson)) {
            report.addViolation(
                    Rule.EXACTNESS, "expected %s=%s in %.300s".formatted(field, expectedJson, answer), exchange);
        }
    }
}
