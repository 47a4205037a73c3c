package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.oracle.Rule;
import java.util.HashMap;
import java.util.Map;

/** Collects the retentions of a history in its first pass, and then checks which versions each request could read. */
final class RetentionHistory {
    private final VersionTimeline requestedVersions = new VersionTimeline();
    private final VersionTimeline deletedVersions = new VersionTimeline();
    private final Map<Long, Long> versionsByListingId = new HashMap<>();
    private final Report report;

    RetentionHistory(Report report) {
        this.report = report;
    }

    /** Takes each step of an operation, whatever its outcome. */
    void addExchange(Exchange exchange) {
        if (exchange.request().path().equals(Request.RETENTION)) {
            requestedVersions.addVersion(
                    exchange.startMicros(), Json.getLong(exchange.request().parseBody(), "oldestVersion"));
        }
        JsonNode status = exchange.succeeded() ? exchange.parseResponse() : MissingNode.getInstance();
        if (status.path("kind").asText().equals("retention")
                && status.path("state").asText().equals("done")) {
            report.addCount("statuses of completed retentions", 1);
            deletedVersions.addVersion(exchange.endMicros(), Json.getLong(status, "oldestVersion"));
        }
    }

    /** Takes a successful answer at version. The pages of a listing must arrive in order. */
    void checkAnswer(Exchange exchange, long version) {
        if (exchange.request().listingId() != 0) {
            versionsByListingId.put(exchange.request().listingId(), version);
        }
        if (version < deletedVersions.getVersionBefore(exchange.startMicros())) {
            report.addViolation(
                    Rule.REMOVALS, "a retention had deleted this version before the request began", exchange);
        }
    }

    /** Takes a response with the status 410. A load's version is not in the request that undoes it. */
    void checkRefusal(Exchange exchange) {
        Request request = exchange.request();
        JsonNode body = request.parseBody();
        long version = request.query().containsKey("version")
                ? Long.parseLong(request.query().get("version"))
                : body.path("basedOnVersion")
                        .asLong(versionsByListingId.getOrDefault(
                                request.listingId(), body.has("loadOperationId") ? 0 : Long.MAX_VALUE));
        if (version >= requestedVersions.getVersionBefore(exchange.endMicros())) {
            report.addViolation(Rule.ERRORS, "410 for a version that no retention deletes", exchange);
        }
    }
}
