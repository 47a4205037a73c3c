package io.stitchgraph.http.endpoint;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.RetentionState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls with which a source knows how far its standbys have read. Each method runs on the exchange's HTTP thread. */
record StandbyEndpoints(GraphService service) {
    /** Keeps one token from filling the table. */
    private static final int MAX_STANDBYS_PER_TOKEN = 8;

    private record Report(String clusterId, long version) {}

    void listStandbys(Query query, Exchange exchange) {
        readTable(query, exchange, table -> respondWithTable(exchange, table));
    }

    void recordStandby(Query query, Exchange exchange) {
        exchange.parseBody(
                StandbyEndpoints::parseReport,
                report -> readTable(query, exchange, table -> storeReport(query, exchange, table, report)));
    }

    private void storeReport(Query query, Exchange exchange, StandbyTable table, Report report) {
        StandbyTable.Standby known = table.findStandby(report.clusterId());
        var standby = new StandbyTable.Standby(report.clusterId(), report.version(), chooseOwner(exchange, known));
        exchange.<ImportState.Status>callService(
                callback -> service.getImports().readState(query.getTimeoutMillis(), callback), fresh -> {
                    // No erasure would wait for a standby with such a version.
                    Query.checkRange("version", report.version(), 0, fresh.version());
                    storeEntries(
                            query,
                            exchange,
                            table.createChanges(standby, fresh.version()),
                            known == null && !exchange.isAdmin() ? standby : null);
                });
    }

    /** Returns the name of the token that owns the record after this call, or throws a 403. A revoked token owns nothing. */
    private static String chooseOwner(Exchange exchange, StandbyTable.@Nullable Standby known) {
        if (known == null || !exchange.isKnownTokenName(known.tokenName())) {
            return exchange.getTokenName();
        }
        if (!exchange.isAdmin() && !known.tokenName().equals(exchange.getTokenName())) {
            throw new ApiException(
                    ApiError.PERMISSION_DENIED,
                    "the token %s has recorded the standby %s, and only that token or one with the role admin can change the record"
                            .formatted(known.tokenName(), known.clusterId()));
        }
        return known.tokenName();
    }

    /** newStandby counts toward the limit of its token. That is checked after its lease is stored, so concurrent reports see each other. */
    private void storeEntries(
            Query query,
            Exchange exchange,
            SequencedMap<String, Long> changes,
            StandbyTable.@Nullable Standby newStandby) {
        Map.Entry<String, Long> change = changes.pollFirstEntry();
        storeEntry(query, exchange, change.getKey(), change.getValue(), entries -> {
            if (change.getValue() > 0
                    && !entries.containsKey(change.getKey())
                    && entries.size() >= RetentionState.MAX_STANDBY_COUNT) {
                throw new ApiException(
                        ApiError.FAILED_PRECONDITION,
                        "this cluster has the limit of %d standbys; drop one of /v1/standbys by recording version 0 for it"
                                .formatted(RetentionState.MAX_STANDBY_COUNT / 2));
            }
            if (newStandby != null
                    && change.getValue() >= RetentionState.LEASE_OFFSET
                    && new StandbyTable(entries, 0, 0).countOtherLeases(newStandby) >= MAX_STANDBYS_PER_TOKEN) {
                storeEntry(query, exchange, change.getKey(), 0, _ -> {
                    throw new ApiException(
                            ApiError.FAILED_PRECONDITION,
                            "the token %s has the limit of %d standbys; use another token, or drop one of /v1/standbys by recording version 0 for it"
                                    .formatted(newStandby.tokenName(), MAX_STANDBYS_PER_TOKEN));
                });
            } else if (changes.isEmpty()) {
                createTable(query, exchange, entries, table -> respondWithTable(exchange, table));
            } else {
                storeEntries(query, exchange, changes, newStandby);
            }
        });
    }

    /** Deleting an absent entry is a read. */
    private void readTable(Query query, Exchange exchange, Consumer<StandbyTable> onRead) {
        storeEntry(query, exchange, "", 0, entries -> createTable(query, exchange, entries, onRead));
    }

    private void storeEntry(
            Query query, Exchange exchange, String key, long value, Consumer<Map<String, Long>> onStored) {
        exchange.callService(
                callback -> service.getOperations().recordStandby(key, value, query.getTimeoutMillis(), callback),
                onStored);
    }

    /** The status is expensive in a large cluster, and rarely needed. It may lack the last retention, which the root lists. */
    private void createTable(
            Query query, Exchange exchange, Map<String, Long> entries, Consumer<StandbyTable> onCreated) {
        var table = new StandbyTable(entries, 0, 0);
        if (table.hasLeaseWithoutVersion()) {
            exchange.<List<OperationStatus>>callService(
                    callback -> service.getOperations().listOperations(query.getTimeoutMillis(), callback),
                    operations -> exchange.<Long>callService(
                            callback ->
                                    callback.handleSuccess(service.getStatus().oldestVersion()),
                            oldestVersion -> onCreated.accept(new StandbyTable(
                                    entries,
                                    oldestVersion,
                                    operations.stream()
                                            .map(OperationStatus::record)
                                            .filter(record -> record.getKind() == OperationKind.RETENTION)
                                            .map(record -> record.definition().version())
                                            .reduce(oldestVersion, Math::max)))));
        } else {
            onCreated.accept(table);
        }
    }

    private static void respondWithTable(Exchange exchange, StandbyTable table) {
        exchange.respondWithFields(1 + table.entries().size(), json -> {
            json.writeArrayFieldStart("standbys");
            for (StandbyTable.Standby standby : table.listStandbys()) {
                json.writeStartObject();
                json.writeStringField("clusterId", standby.clusterId());
                json.writeNumberField("version", standby.version());
                if (!standby.tokenName().isEmpty()) {
                    json.writeStringField("tokenName", standby.tokenName());
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    private static Report parseReport(JsonReader reader) throws IOException {
        String clusterId = null;
        Long version = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "clusterId" -> clusterId = RestoreEndpoints.readClusterId(reader.requireFirst(clusterId));
                case "version" -> version = reader.requireFirst(version).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Report(
                reader.requireField("clusterId", clusterId),
                Query.checkRange("version", reader.requireField("version", version), 0, Query.MAX_VERSION));
    }
}
