package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Event.Fault;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Rule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Checks the parts of a response that need no graph: its version and lag, or its error. */
final class ResponseChecker {
    static final Map<Integer, String> ERROR_CODES = Map.of(
            400,
            "INVALID_ARGUMENT",
            409,
            "FAILED_PRECONDITION",
            410,
            "VERSION_EXPIRED",
            422,
            "LIMIT_EXCEEDED",
            429,
            "RESOURCE_EXHAUSTED",
            503,
            "UNAVAILABLE",
            504,
            "DEADLINE_EXCEEDED");
    private static final Pattern GROUP_NAME = Pattern.compile("shard (\\d+)|root");

    private final VersionTimeline acknowledgedVersions;
    private final List<Fault> faults;
    private final Report report;

    ResponseChecker(VersionTimeline acknowledgedVersions, List<Fault> faults, Report report) {
        this.faults = faults;
        this.acknowledgedVersions = acknowledgedVersions;
        this.report = report;
    }

    /** Returns the shard id or {@link Placement#ROOT} that an error names. */
    static Optional<Integer> parseNamedGroup(Exchange exchange) {
        return GROUP_NAME
                .matcher(exchange.parseResponse().path("error").path("message").asText())
                .results()
                .findFirst()
                .map(match -> match.group(1) == null ? Placement.ROOT : Integer.parseInt(match.group(1)));
    }

    void checkVersion(Exchange exchange, long version) {
        Request request = exchange.request();
        boolean reportsLag = !request.modifiesGraph() && !request.path().equals(Request.EXPORT);
        JsonNode lag = reportsLag ? exchange.parseResponse().path("lagMillis") : MissingNode.getInstance();
        String pinnedVersion = request.query().get("version");
        if (pinnedVersion != null) {
            if (Long.parseLong(pinnedVersion) != version || !lag.isMissingNode()) {
                report.addViolation(Rule.EXACTNESS, "a pinned read has another version, or has lagMillis", exchange);
            }
        } else if (!request.query().containsKey("cursor")) {
            long maxLagMillis = Long.parseLong(request.query().getOrDefault("maxLagMillis", "0"));
            checkLag(exchange, version, reportsLag ? lag : IntNode.valueOf(0), maxLagMillis);
        }
    }

    /** The lag counts back from the server's response, which is known only to follow the request's start. */
    long findMinVersion(Exchange exchange, long lagMillis) {
        return acknowledgedVersions.getVersionBefore(exchange.startMicros() - lagMillis * 1000);
    }

    void checkLag(Exchange exchange, long version, JsonNode lag, long maxLagMillis) {
        if (!lag.isIntegralNumber() || lag.asLong() < 0 || lag.asLong() > maxLagMillis) {
            report.addViolation(Rule.FRESHNESS, "lagMillis must be 0 to " + maxLagMillis, exchange);
        }
        long minVersion = findMinVersion(exchange, lag.asLong());
        report.addCount(lag.asLong() > 0 ? "stale answers" : "fresh answers", 1);
        if (version < minVersion) {
            report.addViolation(
                    Rule.FRESHNESS,
                    "version=%d, but version=%d was acknowledged earlier".formatted(version, minVersion),
                    exchange);
        }
    }

    void checkError(Exchange exchange) {
        JsonNode body = exchange.parseResponse();
        String expectedCode = ERROR_CODES.get(exchange.status());
        if (!body.path("error").path("code").asText().equals(expectedCode)
                || body.size() != 1
                || body.path("error").path("message").asText().isEmpty()) {
            report.addViolation(Rule.ERRORS, "unexpected status, code or body", exchange);
        } else if (exchange.status() == 400 && exchange.request().purpose() != Purpose.INVALID) {
            report.addViolation(Rule.ERRORS, "a valid request was called invalid", exchange);
        } else if (exchange.status() == 429 && !exchange.hasRetryAfter()) {
            report.addViolation(Rule.ERRORS, "429 without Retry-After", exchange);
        } else if (exchange.status() == 503 && parseNamedGroup(exchange).isEmpty() && !isDrainRefusal(exchange)) {
            report.addViolation(Rule.ERRORS, "503 names neither a shard nor the root group", exchange);
        } else if (exchange.status() == 504
                && exchange.endMicros() - exchange.startMicros()
                        < (exchange.request().parseTimeoutMillis() - 1) * 1000) {
            report.addViolation(Rule.ERRORS, "504 before timeoutMillis passed", exchange);
        }
    }

    /** A draining server refuses the calls that still arrive on a stream. Only a server that got SIGTERM may do so. */
    private boolean isDrainRefusal(Exchange exchange) {
        return exchange.isStreamed()
                && exchange.response().contains("this server is stopping")
                && faults.stream()
                        .anyMatch(fault -> fault.isSigterm()
                                && fault.serverIds().contains(exchange.serverId())
                                && fault.startMicros() <= exchange.endMicros()
                                && exchange.startMicros() <= fault.repairMicros());
    }
}
