package io.stitchgraph.http.endpoint;

import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.ImportService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;

/** The calls that begin and finish an increment, and promote a standby. Each method runs on the exchange's HTTP thread. */
public record ImportEndpoints(ImportService service, ClusterIdentity cluster) {
    void readState(Query query, Exchange exchange) {
        exchange.<ImportState.Status>callService(
                callback -> service.readState(query.getTimeoutMillis(), callback),
                status -> respondWithStatus(exchange, status));
    }

    void beginIncrement(Query query, Exchange exchange) {
        exchange.parseBody(ImportEndpoints::parseBegin, begin -> {
            if (begin.isStandby() && begin.clusterId().equals(cluster.clusterId())) {
                throw ApiException.createInvalidArgument(
                        "clusterId=" + begin.clusterId() + " is this cluster, which cannot be its own standby");
            }
            submitStep(query, exchange, begin);
        });
    }

    void finishIncrement(Query query, Exchange exchange) {
        exchange.parseBody(ImportEndpoints::parseFinish, finish -> submitStep(query, exchange, finish));
    }

    void promoteCluster(Query query, Exchange exchange) {
        if (exchange.hasBody()) {
            exchange.parseBody(ImportEndpoints::parsePromote, promote -> submitStep(query, exchange, promote));
        } else {
            submitStep(query, exchange, new ImportStep.Promote(/* isForced= */ false));
        }
    }

    private void submitStep(Query query, Exchange exchange, ImportStep step) {
        exchange.<ImportState.Status>callService(
                callback -> service.changeState(step, query.getTimeoutMillis(), callback),
                status -> respondWithStatus(exchange, status));
    }

    private static void respondWithStatus(Exchange exchange, ImportState.Status status) {
        ImportState state = status.state();
        exchange.respondWithFields(1, json -> {
            json.writeStringField("state", state.mode().name().toLowerCase(Locale.ROOT));
            json.writeStringField("clusterId", state.clusterId());
            json.writeNumberField("sourceVersion", state.applied().version());
            json.writeNumberField("sourceTimeMillis", state.applied().timeMillis());
            json.writeNumberField("sourceOldestVersion", state.sourceOldestVersion());
            json.writeNumberField("pendingVersion", state.pending().version());
            json.writeNumberField("importId", state.importId());
            json.writeNumberField("lagMillis", state.computeLagMillis(status.timeMillis()));
            json.writeNumberField("timeMillis", status.timeMillis());
            json.writeNumberField("version", status.version());
        });
    }

    private static ImportStep.Begin parseBegin(JsonReader reader) throws IOException {
        Long importId = null;
        String clusterId = null;
        Long afterVersion = null;
        Long version = null;
        Boolean isStandby = null;
        Long readTimeMillis = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "importId" -> importId = readImportId(reader.requireFirst(importId));
                case "clusterId" -> clusterId = RestoreEndpoints.readClusterId(reader.requireFirst(clusterId));
                case "afterVersion" ->
                    afterVersion = reader.requireFirst(afterVersion).readNonNegativeLong();
                case "version" -> version = reader.requireFirst(version).readNonNegativeLong();
                case "standby" -> isStandby = reader.requireFirst(isStandby).readBoolean();
                case "readTimeMillis" ->
                    readTimeMillis = reader.requireFirst(readTimeMillis).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        var begin = new ImportStep.Begin(
                reader.requireField("importId", importId),
                reader.requireField("clusterId", clusterId),
                reader.requireField("afterVersion", afterVersion),
                reader.requireField("version", version),
                Boolean.TRUE.equals(isStandby),
                Objects.requireNonNullElse(readTimeMillis, 0L));
        Query.checkRange("version", begin.version(), begin.afterVersion(), Query.MAX_VERSION);
        return begin;
    }

    private static ImportStep parseFinish(JsonReader reader) throws IOException {
        Long importId = null;
        Boolean continues = null;
        Long sourceOldestVersion = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "importId" -> importId = readImportId(reader.requireFirst(importId));
                case "continues" -> continues = reader.requireFirst(continues).readBoolean();
                case "sourceOldestVersion" ->
                    sourceOldestVersion =
                            reader.requireFirst(sourceOldestVersion).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new ImportStep.Finish(
                reader.requireField("importId", importId),
                Boolean.TRUE.equals(continues),
                Objects.requireNonNullElse(sourceOldestVersion, 0L));
    }

    private static ImportStep parsePromote(JsonReader reader) throws IOException {
        Boolean isForced = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            if (!name.equals("force")) {
                throw reader.createUnknownFieldRefusal();
            }
            isForced = reader.requireFirst(isForced).readBoolean();
        }
        return new ImportStep.Promote(Boolean.TRUE.equals(isForced));
    }

    private static long readImportId(JsonReader reader) throws IOException {
        return Query.checkRange("importId", reader.readNonNegativeLong(), 1, Query.MAX_VERSION);
    }
}
