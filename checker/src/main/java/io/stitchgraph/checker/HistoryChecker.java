package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Event.Fault;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Oracle;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.ReferenceGraph;
import io.stitchgraph.oracle.Rule;
import io.stitchgraph.oracle.StoredHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks a history in two passes, so that it need not fit in memory. The first collects the final graph, the faults and
 * the times at which versions became visible. The second checks each exchange.
 */
final class HistoryChecker {
    private static final int HEAVY_THRESHOLD = 65_536;
    private static final List<String> REQUIRED_COUNTS = List.of(
            "acknowledged edges",
            "ban changes",
            "skipped nodes",
            "component answers",
            "answers with connected=true",
            "answers with connected=false",
            "paths with found=true",
            "paths with found=false",
            "nearest bans with found=true",
            "nearest bans at an older version",
            "complete listings",
            "repeated pinned reads",
            "answers through the streaming protocol",
            "bulk loads with state=DONE",
            "completed audits",
            "removals",
            "skipped edges",
            "stale answers",
            "statuses of completed retentions",
            "responses with status 410",
            "responses with status 400");

    private final Report report = new Report();
    private final FinalExport finalExport = new FinalExport(report);
    private final VersionTimeline acknowledgedVersions = new VersionTimeline();
    private final VersionTimeline observedVersions = new VersionTimeline();
    private final NavigableMap<Long, Placement> placementsByMicros = new TreeMap<>();
    private final Map<Placement, Placement> distinctPlacements = new HashMap<>();
    private final List<Fault> faults = new ArrayList<>();
    private final RemovalHistory removals = new RemovalHistory();
    private final RetentionHistory retentions = new RetentionHistory(report);
    private final GapMeter gapMeter = new GapMeter();
    private final ResponseChecker responseChecker = new ResponseChecker(acknowledgedVersions, faults, report);
    private long maxRestoredCheckpointCount;

    private HistoryChecker() {}

    /** @param externalFaults faults that were injected from outside the recorder */
    static Report checkHistory(Path historyFile, List<Fault> externalFaults) throws IOException {
        var checker = new HistoryChecker();
        checker.faults.addAll(externalFaults);
        HistoryFile.readEvents(historyFile, checker::collectEvent);
        checker.gapMeter.addTable(checker.faults, checker.report);
        StoredHistory history = checker.removals.createHistory(checker.finalExport, checker::createOutcome);
        var lastPlacement = checker.placementsByMicros.lastEntry();
        if (history == null
                || lastPlacement == null
                || checker.finalExport.getShardIds().size()
                        != lastPlacement.getValue().replicas().size() - 1) {
            checker.report.addViolation(
                    Rule.PROGRESS,
                    "the final export is incomplete, so no answer was checked",
                    "exported shards: " + checker.finalExport.getShardIds());
        } else {
            checker.checkExchanges(historyFile, history);
        }
        return checker.report;
    }

    private void collectEvent(Event event) {
        if (event instanceof Exchange step && step.request().isOperationStep()) {
            runGuarded(step, () -> removals.addExchange(step));
            runGuarded(step, () -> retentions.addExchange(step));
        }
        switch (event) {
            case Fault fault -> faults.add(fault);
            case Event.Stall stall -> report.addViolation(Rule.PROGRESS, "the cluster stalled", stall.description());
            case Exchange exchange when exchange.succeeded() -> runGuarded(exchange, () -> collectSuccess(exchange));
            default -> {}
        }
    }

    private void collectSuccess(Exchange exchange) {
        Request request = exchange.request();
        if (request.path().equals(Request.STATUS)) {
            JsonNode status = exchange.parseResponse();
            placementsByMicros.put(
                    exchange.endMicros(),
                    distinctPlacements.computeIfAbsent(Placement.parseStatus(status), key -> key));
            gapMeter.addStatus(exchange.endMicros(), status);
            maxRestoredCheckpointCount = Math.max(
                    maxRestoredCheckpointCount,
                    status.path("counters").path("checkpoints_restored").asLong());
            return;
        }
        long version =
                request.isOperationStep() ? OperationChecker.parseMadeVersion(exchange) : exchange.parseVersion();
        observedVersions.addVersion(exchange.endMicros(), version);
        if (request.modifiesGraph() || request.isOperationStep()) {
            acknowledgedVersions.addVersion(exchange.endMicros(), version);
        }
        if (request.purpose() == Purpose.GAP_PROBE) {
            gapMeter.addProbe(exchange);
        } else if (request.purpose() == Purpose.FINAL_EXPORT && version >= 0) {
            finalExport.addShardExport(exchange);
        }
    }

    private void checkExchanges(Path historyFile, StoredHistory history) throws IOException {
        var oracle = new Oracle(history, report);
        ReferenceGraph model = oracle.getReferenceGraph();
        var exchangeChecker = new ExchangeChecker(oracle, removals, report);
        var searchChecker = new SearchChecker(oracle.getPathChecker(), responseChecker, report);
        var majorityChecker = new MajorityChecker(finalExport, model, faults, placementsByMicros, report);
        var operationChecker = new OperationChecker(oracle, observedVersions, report);
        HistoryFile.readEvents(historyFile, event -> {
            if (event instanceof Exchange refusal && refusal.status() == 410) {
                runGuarded(refusal, () -> retentions.checkRefusal(refusal));
            }
            if (event instanceof Exchange exchange && exchange.request().isOperationStep()) {
                runGuarded(exchange, () -> {
                    if (exchange.status() > 400) {
                        responseChecker.checkError(exchange);
                    }
                    operationChecker.addExchange(exchange);
                });
            } else if (event instanceof Exchange exchange
                    && !exchange.request().path().equals(Request.STATUS)) {
                runGuarded(exchange, () -> {
                    checkExchange(exchange, exchangeChecker, searchChecker);
                    majorityChecker.checkExchange(exchange);
                });
            }
        });
        operationChecker.finishChecks();
        oracle.finishWriteChecks();
        oracle.finishAnswerChecks();
        majorityChecker.checkRemainingShards();
        report.addNote(
                "Final graph: version=%d nodes=%d edges=%d largestComponent=%d; most checkpoints restored by one process: %d"
                        .formatted(
                                finalExport.getVersion(),
                                model.getNodeCount(),
                                finalExport.getGraph().getEdgeCount(),
                                model.getLargestSize(),
                                maxRestoredCheckpointCount));
        if (model.getLargestSize() < HEAVY_THRESHOLD) {
            report.addViolation(Rule.COVERAGE, "no component became heavy", "largestSize=" + model.getLargestSize());
        }
        REQUIRED_COUNTS.stream()
                .filter(name -> report.getCount(name) == 0)
                .forEach(name -> report.addViolation(Rule.COVERAGE, "the history has none of these", name));
    }

    private void checkExchange(Exchange exchange, ExchangeChecker exchangeChecker, SearchChecker searchChecker) {
        Request request = exchange.request();
        report.addCount(
                exchange.status() == 0 ? "requests without a response" : "responses with status " + exchange.status(),
                1);
        if (exchange.isStreamed() && exchange.succeeded()) {
            report.addCount("answers through the streaming protocol", 1);
        }
        if (exchange.status() != 0 && !exchange.succeeded()) {
            responseChecker.checkError(exchange);
        }
        if (request.purpose() == Purpose.INVALID) {
            if (exchange.succeeded()) {
                report.addViolation(Rule.ERRORS, "an invalid request was accepted", exchange);
            }
            return;
        }
        if (request.modifiesGraph()) {
            exchangeChecker.checkWrite(exchange, createOutcome(exchange));
        }
        long version = exchange.succeeded() ? exchange.parseVersion() : -1;
        if (version > finalExport.getVersion()) {
            report.addViolation(
                    Rule.DURABILITY, "the final graph has only version=" + finalExport.getVersion(), exchange);
        } else if (version >= 0) {
            responseChecker.checkVersion(exchange, version);
            retentions.checkAnswer(exchange, version);
            exchangeChecker.checkAnswer(exchange, version);
            searchChecker.checkAnswer(exchange, version);
        } else if (exchange.status() == 422) {
            searchChecker.checkLimitExceeded(exchange);
        } else if (exchange.status() == 409) {
            searchChecker.checkBlockedStart(exchange);
        }
    }

    /** A write without any response has no end, because a paused server may read it from its socket at any later time. */
    private Outcome createOutcome(Exchange write) {
        return createOutcome(
                write.startMicros(),
                write.status() == 0 ? Long.MAX_VALUE : write.endMicros(),
                write.succeeded() ? write.parseVersion() : Outcome.UNACKNOWLEDGED);
    }

    private Outcome createOutcome(long startMicros, long endMicros, long version) {
        return new Outcome(
                startMicros,
                endMicros,
                acknowledgedVersions.getVersionBefore(startMicros),
                observedVersions.getVersionBefore(startMicros),
                version);
    }

    /** Jackson reports malformed JSON and a missing required field with IllegalArgumentException. */
    private void runGuarded(Exchange exchange, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            report.addViolation(Rule.ERRORS, "malformed response: " + e.getMessage(), exchange);
        }
    }
}
