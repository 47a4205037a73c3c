package io.stitchgraph.http.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.LoadRequests;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.RemovalRequests;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.http.request.SettingRequests;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationProgress;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The calls about bulk loads, removals, blocks and audits. Each method runs on the exchange's HTTP thread. */
public record OperationEndpoints(OperationService service, KeyValidator validator) {
    /** A small dry run thus has its count in its first response. */
    private static final long MAX_DRY_RUN_WAIT_MILLIS = 2000;

    private static final long POLL_MILLIS = 20;

    void startLoad(Query query, Exchange exchange) {
        exchange.parseBody(
                LoadRequests::parseStart,
                start -> exchange.<OperationStatus>callService(
                        callback -> service.startLoad(
                                start.name(), start.partCount(), start.part(), query.getTimeoutMillis(), callback),
                        status -> respondWithStatus(exchange, status)));
    }

    void stageEdges(Query query, Exchange exchange) {
        String operationId = query.getString("operationId");
        KeyValidator keys = query.getBoolean("allowPlaceholders") ? KeyValidator.ALLOWING_PLACEHOLDERS : validator;
        if (exchange.getBodyBytes() > LoadRequests.MAX_BATCH_BYTES) {
            throw new ApiException(
                    ApiError.PAYLOAD_TOO_LARGE,
                    "the body must have at most " + LoadRequests.MAX_BATCH_BYTES + " bytes");
        }
        Consumer<LoadBatch> stage = batch -> {
            long edgeCount = batch.getVolume().getEdgeCount(); // The response must not keep batch on the heap.
            AtomicInteger skippedCount = batch.getSkippedCount();
            exchange.<LoadReceipts>callService(
                    callback -> service.stageEdges(operationId, batch, query.getTimeoutMillis(), callback),
                    receipts -> exchange.respondWithFields(1 + receipts.counts().size(), json -> {
                        json.writeNumberField("edgeCount", edgeCount);
                        if (skippedCount.get() > 0) {
                            json.writeNumberField("skippedEdgeCount", skippedCount.get());
                        }
                        writeReceipts(json, receipts);
                    }));
        };
        if (exchange.hasJsonBody()) {
            exchange.parseBody(
                    reader -> {
                        GraphRequests.EdgeWrite write = new GraphRequests(keys).parseEdgeWrite(reader);
                        if (write.checkKeys() != null || write.skippedIndexes() != null) {
                            throw ApiException.createInvalidArgument("a batch of a load has only the field edges");
                        }
                        return LoadBatch.createFromEdges(service.getPartitioner(), write.edges());
                    },
                    stage);
        } else {
            exchange.decodeBody(body -> LoadRequests.parseBinaryBatch(body, keys, service.getPartitioner()), stage);
        }
    }

    void finishPart(Query query, Exchange exchange) {
        exchange.parseBody(
                LoadRequests::parseFinishPart,
                part -> callForStatus(
                        exchange,
                        part.operationId(),
                        callback -> service.finishPart(
                                part.operationId(), part.end(), query.getTimeoutMillis(), callback)));
    }

    void startAudit(Query query, Exchange exchange) {
        ReadMode mode = query.getReadMode();
        Consumer<LoadRequests.Audit> start = audit -> {
            String requestId = Objects.requireNonNullElseGet(
                    audit.requestId(), () -> UUID.randomUUID().toString());
            exchange.<OperationStatus>callService(
                    callback -> service.startAudit(requestId, mode, query.getTimeoutMillis(), callback),
                    status -> respondWithStatus(exchange, status));
        };
        if (exchange.hasBody()) {
            exchange.parseBody(LoadRequests::parseAudit, start);
        } else {
            start.accept(new LoadRequests.Audit(null));
        }
    }

    void startRemoval(Query query, Exchange exchange) {
        exchange.parseBody(RemovalRequests::parseRemoval, removal -> {
            boolean isDryRun = removal.content().isDryRun();
            exchange.addAuditField("dryRun", isDryRun);
            // The removal that follows a dry run may have the same requestId.
            String name = (isDryRun ? "dry run " : "") + removal.requestId();
            exchange.<OperationStatus>callService(
                    callback -> service.startRemoval(name, removal.content(), query.getTimeoutMillis(), callback),
                    status -> respondWhenEnded(
                            exchange,
                            status,
                            isDryRun ? Math.min(MAX_DRY_RUN_WAIT_MILLIS, query.getTimeoutMillis() / 2) : 0));
        });
    }

    void readSettings(Query query, Exchange exchange) {
        sendSettingChanges(query, exchange, Map.of());
    }

    void changeSettings(Query query, Exchange exchange) {
        exchange.parseBody(SettingRequests::parseChanges, changes -> {
            changes.forEach((setting, days) ->
                    exchange.addAuditField(setting.getFieldName(), days.isPresent() ? days.getAsDouble() : "null"));
            sendSettingChanges(query, exchange, changes);
        });
    }

    private void sendSettingChanges(Query query, Exchange exchange, Map<Setting, OptionalDouble> changes) {
        exchange.<Settings>callService(
                callback -> service.changeSettings(changes, query.getTimeoutMillis(), callback),
                settings -> exchange.respondWithFields(1, json -> {
                    for (Setting setting : Setting.values()) {
                        Double days = settings.days().get(setting);
                        json.writeFieldName(setting.getFieldName());
                        if (days == null) {
                            json.writeNull();
                        } else {
                            json.writeNumber(BigDecimal.valueOf(days)
                                    .stripTrailingZeros()
                                    .toPlainString());
                        }
                    }
                }));
    }

    /** Responds once the operation has ended, or once the request is maxWaitMillis old. */
    private void respondWhenEnded(Exchange exchange, OperationStatus status, long maxWaitMillis) {
        if (status.record().isEnded() || exchange.getElapsedMillis() >= maxWaitMillis) {
            respondAccepted(exchange, status);
            return;
        }
        exchange.runLater(
                POLL_MILLIS,
                () -> exchange.<Optional<OperationStatus>>callService(
                        callback -> service.getOperation(
                                status.record().formatPublicId(), exchange.getRemainingMillis(), callback),
                        found -> respondWhenEnded(exchange, found.orElse(status), maxWaitMillis)));
    }

    void unblockNodes(Query query, Exchange exchange) {
        exchange.parseBody(
                RemovalRequests::parseUnblock,
                unblock -> callForAcceptance(
                        exchange,
                        callback -> service.unblockNodes(
                                unblock.requestId(), unblock.content(), query.getTimeoutMillis(), callback)));
    }

    void startRetention(Query query, Exchange exchange) {
        exchange.parseBody(
                RemovalRequests::parseRetention,
                retention -> callForAcceptance(
                        exchange,
                        callback -> service.startRetention(
                                retention.requestId(), retention.content(), query.getTimeoutMillis(), callback)));
    }

    void addBlocks(Query query, Exchange exchange) {
        exchange.parseBody(
                RemovalRequests::parseBlocks,
                blocks -> callForAcceptance(
                        exchange,
                        callback -> service.addBlocks(
                                blocks.requestId(),
                                blocks.content().group(),
                                blocks.content().basedOnVersion(),
                                query.getTimeoutMillis(),
                                callback)));
    }

    void removeBlocks(Query query, Exchange exchange) {
        exchange.parseBody(
                RemovalRequests::parseBlocks,
                blocks -> callForAcceptance(
                        exchange,
                        callback -> service.removeBlocks(
                                blocks.requestId(), blocks.content().group(), query.getTimeoutMillis(), callback)));
    }

    void getOperation(Query query, Exchange exchange) {
        String operationId = query.getPath().substring(Route.OPERATION.path.length());
        callForStatus(
                exchange,
                operationId,
                callback -> service.getOperation(operationId, query.getTimeoutMillis(), callback));
    }

    void listOperations(Query query, Exchange exchange) {
        exchange.<List<OperationStatus>>callService(
                callback -> service.listOperations(query.getTimeoutMillis(), callback),
                statuses -> exchange.respondWithFields(10 * statuses.size(), json -> {
                    json.writeArrayFieldStart("operations");
                    for (OperationStatus status : statuses) {
                        json.writeStartObject();
                        writeStatusFields(json, status);
                        json.writeEndObject();
                    }
                    json.writeEndArray();
                }));
    }

    void cancelOperation(Query query, Exchange exchange) {
        exchange.parseBody(LoadRequests::parseCancel, cancel -> {
            String reason = cancel.reason() == null ? "cancelled" : "cancelled: " + cancel.reason();
            exchange.<Optional<OperationStatus>>callService(
                    callback -> service.getOperation(cancel.operationId(), query.getTimeoutMillis(), callback),
                    found -> {
                        OperationKind kind = requireOperation(cancel.operationId(), found)
                                .record()
                                .getKind();
                        if (kind != OperationKind.LOAD && kind != OperationKind.AUDIT) {
                            exchange.requireAccess(Route.REMOVALS);
                        }
                        callForStatus(
                                exchange,
                                cancel.operationId(),
                                callback -> service.cancelOperation(
                                        cancel.operationId(), reason, exchange.getRemainingMillis(), callback));
                    });
        });
    }

    private static void callForAcceptance(Exchange exchange, Consumer<Callback<OperationStatus>> call) {
        exchange.callService(call, status -> respondAccepted(exchange, status));
    }

    private static void respondAccepted(Exchange exchange, OperationStatus status) {
        exchange.addAuditField("operationId", status.record().formatPublicId());
        exchange.respondAccepted(json -> writeStatusFields(json, status));
    }

    private static OperationStatus requireOperation(String operationId, Optional<OperationStatus> status) {
        return status.orElseThrow(() -> new ApiException(
                ApiError.NOT_FOUND, "no operation has the id " + ApiException.abbreviateText(operationId)));
    }

    private static void callForStatus(
            Exchange exchange, String operationId, Consumer<Callback<Optional<OperationStatus>>> call) {
        exchange.callService(call, status -> respondWithStatus(exchange, requireOperation(operationId, status)));
    }

    private static void respondWithStatus(Exchange exchange, OperationStatus status) {
        exchange.addAuditField("operationId", status.record().formatPublicId());
        exchange.respondWithFields(1 + status.record().parts().size(), json -> writeStatusFields(json, status));
    }

    private static void writeStatusFields(JsonGenerator json, OperationStatus status) throws IOException {
        OperationRecord record = status.record();
        json.writeStringField("operationId", record.formatPublicId());
        json.writeStringField(
                "state",
                switch (record.state()) {
                    case UPLOADING, RUNNING -> "running";
                    case DONE -> "done";
                    case FAILED -> "failed";
                });
        json.writeStringField("kind", record.getKind().name().toLowerCase(Locale.ROOT));
        json.writeStringField("name", record.definition().name());
        json.writeNumberField("attempt", record.attempt().number());
        OperationResult result = record.result();
        if (result == null) {
            json.writeNullField("version");
        } else {
            writeResultFields(json, result);
        }
        if (!record.error().isEmpty()) {
            json.writeStringField(record.isEnded() ? "error" : "retryReason", record.error());
        }
        if (!record.isEnded()) {
            writeProgressFields(json, status.progress());
        }
        if (record.getKind() == OperationKind.LOAD) {
            json.writeNumberField("partCount", record.definition().partCount());
            json.writeArrayFieldStart("finishedParts");
            for (LoadPart part : record.parts()) {
                if (part.isFinished()) {
                    json.writeStartObject();
                    json.writeNumberField("part", part.number());
                    json.writeNumberField("edgeCount", part.edgeCount());
                    json.writeNumberField("version", part.finishVersion());
                    if (part.digest() != LoadPart.NO_DIGEST) {
                        json.writeNumberField("digest", part.digest());
                    }
                    json.writeEndObject();
                }
            }
            json.writeEndArray();
        }
    }

    private static void writeReceipts(JsonGenerator json, LoadReceipts receipts) throws IOException {
        json.writeArrayFieldStart("receipts");
        for (Map.Entry<Long, Long> receipt : receipts.counts().entrySet()) {
            json.writeStartObject();
            json.writeNumberField("id", receipt.getKey());
            json.writeNumberField("count", receipt.getValue());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeResultFields(JsonGenerator json, OperationResult result) throws IOException {
        json.writeNumberField("version", result.version());
        for (Map.Entry<String, Long> count : result.counts().entrySet()) {
            json.writeNumberField(count.getKey(), count.getValue());
        }
        json.writeArrayFieldStart("findings");
        for (String finding : result.findings()) {
            json.writeString(finding);
        }
        json.writeEndArray();
    }

    private static void writeProgressFields(JsonGenerator json, OperationProgress progress) throws IOException {
        json.writeStringField("phase", progress.phase());
        json.writeNumberField("percent", (int) (100 * progress.fraction()));
        if (progress.estimateRemainingMillis() >= 0) {
            json.writeNumberField("remainingMillis", progress.estimateRemainingMillis());
        }
    }
}
