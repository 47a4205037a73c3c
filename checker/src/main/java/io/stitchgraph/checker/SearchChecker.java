package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.PathAnswer;
import io.stitchgraph.oracle.PathChecker;
import io.stitchgraph.oracle.Rule;
import io.stitchgraph.oracle.Search;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Parses searches and their answers for the {@link PathChecker}. */
final class SearchChecker {
    private static final Set<String> ERROR_CODES =
            Set.of("LIMIT_EXCEEDED", "RESOURCE_EXHAUSTED", "UNAVAILABLE", "DEADLINE_EXCEEDED", "FAILED_PRECONDITION");

    private final PathChecker paths;
    private final ResponseChecker responses;
    private final Report report;

    SearchChecker(PathChecker paths, ResponseChecker responses, Report report) {
        this.paths = paths;
        this.responses = responses;
        this.report = report;
    }

    /** Takes every successful exchange. */
    void checkAnswer(Exchange exchange, long version) {
        Request request = exchange.request();
        if (request.path().equals(Request.PATHS)) {
            paths.checkPath(parsePathSearch(request), version, parsePath(exchange.parseResponse()), exchange);
        } else if (request.path().equals(Request.EDGES) && request.parseBody().has("nearestBan")) {
            for (JsonNode component : exchange.parseResponse().required("components")) {
                checkNearestBan(exchange, component, version);
            }
        }
    }

    /** Takes every 422. Only a pinned search shows its version. */
    void checkLimitExceeded(Exchange exchange) {
        Request request = exchange.request();
        String version = request.query().get("version");
        if (!request.path().equals(Request.PATHS)) {
            report.addViolation(Rule.ERRORS, "only a search may give up", exchange);
        } else if (version != null) {
            paths.checkLimitExceeded(parsePathSearch(request), Long.parseLong(version), exchange);
        }
    }

    /** Takes every 409. */
    void checkBlockedStart(Exchange exchange) {
        Request request = exchange.request();
        if (request.path().equals(Request.PATHS)) {
            String version = request.query().get("version");
            long maxLagMillis = Long.parseLong(request.query().getOrDefault("maxLagMillis", "0"));
            paths.checkBlockedStart(
                    parsePathSearch(request),
                    version == null ? responses.findMinVersion(exchange, maxLagMillis) : Long.parseLong(version),
                    version == null ? Long.MAX_VALUE : Long.parseLong(version),
                    exchange);
        } else {
            report.addViolation(Rule.ERRORS, "only a search may fail for a block", exchange);
        }
    }

    private void checkNearestBan(Exchange exchange, JsonNode component, long version) {
        JsonNode body = exchange.request().parseBody();
        JsonNode query = body.required("nearestBan");
        JsonNode answer = component.required("nearestBan");
        long maxLagMillis = query.path("maxLagMillis").asLong();
        Search search = parseSearch(query, List.of(component.required("node").asText()), 10_000);
        if (answer.has("error")) {
            String code = answer.at("/error/code").asText();
            report.addCount("nearest bans with code=" + code, 1);
            if (answer.size() != 1 || !ERROR_CODES.contains(code)) {
                report.addViolation(Rule.ERRORS, "a failed search has an unexpected code or further fields", exchange);
            } else if (code.equals("LIMIT_EXCEEDED") && maxLagMillis == 0) {
                paths.checkLimitExceeded(search, version, exchange);
            } else if (code.equals("FAILED_PRECONDITION")) {
                paths.checkBlockedStart(
                        search, !exchange.parseResponse().path("skippedEdges").isEmpty(), version, exchange);
            }
            return;
        }
        long edgeVersion = Json.getLong(answer, "edgeVersion");
        responses.checkLag(exchange, edgeVersion, answer.path("lagMillis"), maxLagMillis);
        if (maxLagMillis == 0 && edgeVersion != version) {
            report.addViolation(Rule.FRESHNESS, "a fresh search has edgeVersion=" + edgeVersion, exchange);
        }
        List<Edge> ownEdges = ExchangeChecker.selectEdges(exchange, false);
        paths.checkNearestBan(search, ownEdges, edgeVersion, version, parsePath(answer), exchange);
    }

    private static Search parsePathSearch(Request request) {
        JsonNode body = request.parseBody();
        return parseSearch(body, Json.getStrings(body.required("nodes")), 100_000);
    }

    private static Search parseSearch(JsonNode query, List<String> startKeys, int defaultMaxVisited) {
        return new Search(
                startKeys,
                query.path("target").textValue(),
                query.path("maxHops").asInt(4),
                query.path("maxDegree").asLong(Long.MAX_VALUE),
                Json.getStrings(query.path("edgeTypes")),
                query.path("maxVisited").asInt(defaultMaxVisited));
    }

    private static PathAnswer parsePath(JsonNode json) {
        List<String> nodes = Json.getStrings(json.required("nodes"));
        JsonNode hops = json.required("hops");
        if (Json.getBoolean(json, "found") == nodes.isEmpty()
                || (nodes.isEmpty() ? !hops.isNull() : Json.getLong(json, "hops") != nodes.size() - 1)) {
            throw new IllegalArgumentException("found or hops contradicts nodes");
        }
        return new PathAnswer(
                nodes,
                json.required("edges")
                        .valueStream()
                        .map(edge -> new PathAnswer.Hop(
                                Json.parseEdge(edge),
                                edge.has("version")
                                        ? OptionalLong.of(Json.getLong(edge, "version"))
                                        : OptionalLong.empty()))
                        .toList());
    }
}
