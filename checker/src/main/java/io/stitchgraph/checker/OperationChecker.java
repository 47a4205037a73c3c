package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.BulkLoad;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.GraphTotals;
import io.stitchgraph.oracle.Oracle;
import io.stitchgraph.oracle.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the exchanges of each bulk load and audit for the {@link Oracle}. */
final class OperationChecker {
    private static final class Operation {
        final List<Edge> edges = new ArrayList<>();

        /** The start of the first request that finished the part with the highest number. */
        long finishMicros = Long.MAX_VALUE;

        long finishedPart;
        long partCount;
        boolean isCancelled;

        @Nullable
        Exchange refusal;

        @Nullable
        Exchange end;
    }

    private final Map<String, Operation> operations = new LinkedHashMap<>();
    private final Oracle oracle;
    private final VersionTimeline observedVersions;
    private final Report report;

    OperationChecker(Oracle oracle, VersionTimeline observedVersions, Report report) {
        this.oracle = oracle;
        this.observedVersions = observedVersions;
        this.report = report;
    }

    /** Returns the version that the operation of a successful exchange has made, or -1. An audit makes none. */
    static long parseMadeVersion(Exchange exchange) {
        JsonNode status = exchange.parseResponse();
        return isDone(status) && !status.path("kind").asText().equals("audit") ? Json.getLong(status, "version") : -1;
    }

    void addExchange(Exchange exchange) {
        Request request = exchange.request();
        JsonNode body = request.parseBody();
        JsonNode status = exchange.succeeded() ? exchange.parseResponse() : Json.parseTree("{}");
        String operationId = request.query()
                .getOrDefault(
                        "operationId",
                        body.path("operationId")
                                .asText(status.path("operationId").asText()));
        if (exchange.status() == 400
                && (request.path().equals(Request.REMOVALS)
                        || request.path().equals(Request.UNBLOCKS)
                        || request.path().equals(Request.RETENTION))) {
            report.addViolation(Rule.ERRORS, "a valid request was called invalid", exchange);
        }
        if (operationId.isEmpty()) {
            return;
        }
        Operation operation = operations.computeIfAbsent(operationId, _ -> new Operation());
        body.path("edges").valueStream().map(Json::parseEdge).forEach(operation.edges::add);
        operation.partCount = status.path("partCount").asLong(operation.partCount);
        operation.isCancelled |= request.path().equals(Request.CANCEL_OPERATION);
        if (request.path().equals(Request.FINISH_LOAD_PART) && Json.getLong(body, "part") > operation.finishedPart) {
            operation.finishedPart = Json.getLong(body, "part");
            operation.finishMicros = exchange.startMicros();
        }
        if (exchange.status() == 400) {
            operation.refusal = exchange;
        }
        if (status.has("state")) {
            checkStatus(operation, exchange, status);
        }
    }

    void finishChecks() {
        operations.forEach((operationId, operation) -> {
            Exchange end = operation.end;
            boolean isDone = end != null && isDone(end.parseResponse());
            if (isDone && operation.refusal != null) {
                report.addViolation(Rule.ERRORS, "a valid request was called invalid", operation.refusal);
            }
            if (operation.partCount == 0) {
                return;
            }
            // An incomplete load may not take effect, whatever its status says.
            BulkLoad.State state = operation.finishedPart < operation.partCount || (end != null && !isDone)
                    ? BulkLoad.State.FAILED
                    : isDone ? BulkLoad.State.DONE : BulkLoad.State.UNKNOWN;
            oracle.checkBulkLoad(
                    new BulkLoad(
                            operation.edges,
                            state,
                            observedVersions.getVersionBefore(operation.finishMicros),
                            end == null ? -1 : parseMadeVersion(end)),
                    end == null ? operationId : end);
        });
    }

    /** The requests of one operation follow each other, so each status is newer than the last. */
    private void checkStatus(Operation operation, Exchange exchange, JsonNode status) {
        if (operation.end != null) {
            JsonNode end = operation.end.parseResponse();
            if (!end.path("state").equals(status.path("state"))
                    || !end.path("version").equals(status.path("version"))) {
                report.addViolation(Rule.DURABILITY, "an operation changed after its end: " + end, exchange);
            }
        } else if (!status.path("state").asText().equals("running")) {
            operation.end = exchange;
            if (!isDone(status) && !operation.isCancelled) {
                report.addCount(
                        "operations that failed: " + status.path("error").asText(), 1);
            }
        }
        if (isDone(status) && status.path("kind").asText().equals("audit")) {
            checkAudit(exchange, status);
        }
    }

    private void checkAudit(Exchange exchange, JsonNode status) {
        report.addCount("completed audits", 1);
        if (Json.getLong(status, "mismatchCount") != 0) {
            report.addViolation(Rule.EXACTNESS, "an audit found a difference", exchange);
        }
        if (exchange.request().path().startsWith(Request.OPERATION)
                && exchange.request().purpose() != Purpose.SHARED_AUDIT) {
            oracle.getAnswerChecker()
                    .checkTotals(
                            Json.getLong(status, "version"),
                            new GraphTotals(
                                    Json.getLong(status, "edgeCount"),
                                    Json.getLong(status, "nodeCount"),
                                    Json.getLong(status, "componentCount"),
                                    Json.getLong(status, "largestComponentSize")),
                            exchange);
        }
    }

    private static boolean isDone(JsonNode status) {
        return status.path("state").asText().equals("done");
    }
}
