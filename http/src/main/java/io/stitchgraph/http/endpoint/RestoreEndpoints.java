package io.stitchgraph.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.BanStates;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import io.stitchgraph.protocol.api.ServerStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The calls that begin and end a restore. Each method runs on the exchange's HTTP thread. */
public record RestoreEndpoints(GraphService service) {
    private static final int MAX_SHARD_COUNT = ServerStatus.ROOT_GROUP_ID;
    private static final int MAX_CLUSTER_ID_BYTES = 64;
    private static final Pattern CLUSTER_ID = Pattern.compile("[a-z0-9]+");
    /** The restored cluster continues above an export's version, and must stay below 2^53. */
    private static final long MAX_EXPORT_VERSION = 3L << 51;

    void beginRestore(Query query, Exchange exchange) {
        exchange.parseBody(RestoreEndpoints::parseBegin, begin -> {
            if (exchange.isAdmin()) {
                submitStep(query, exchange, begin);
            } else {
                checkRestoreRole(query, exchange, () -> beginInEmptyCluster(query, exchange, begin));
            }
        });
    }

    /** No step that this sends can begin a restore in a cluster with nodes: the forced one is based on no version, so it only joins. */
    private void beginInEmptyCluster(Query query, Exchange exchange, RestoreStep.Begin begin) {
        var unforced = new RestoreStep.Begin(begin.basedOnVersion(), begin.clusterId(), begin.exportVersion(), false);
        if (!begin.isForced()) {
            submitStep(query, exchange, unforced);
            return;
        }
        callStep(query, exchange, unforced, restore -> {
            if (restore.isEmpty()) {
                throw createRoleDenial();
            }
            submitStep(query, exchange, new RestoreStep.Begin(0, begin.clusterId(), begin.exportVersion(), true));
        });
    }

    /** Runs onPermitted unless a restore into a cluster with nodes is in progress, which only an admin may join or end. */
    private void checkRestoreRole(Query query, Exchange exchange, Runnable onPermitted) {
        // No restore has the id 0, so this step only reads.
        callStep(query, exchange, new RestoreStep.FinishFiles(0, List.of()), restore -> {
            if (restore.filter(RestoreStatus::hadNodes).isPresent()) {
                throw createRoleDenial();
            }
            onPermitted.run();
        });
    }

    private static ApiException createRoleDenial() {
        return new ApiException(
                ApiError.PERMISSION_DENIED, "a restore into a cluster with nodes needs a token with the role admin");
    }

    void readBans(Query query, Exchange exchange) {
        exchange.parseBody(
                RestoreEndpoints::parseReadBans,
                keys -> exchange.<BanStates>callService(
                        callback -> service.readRestoreBans(keys, query.getTimeoutMillis(), callback),
                        states -> exchange.respondWithFields(keys.size(), json -> {
                            json.writeNumberField("version", states.version());
                            GraphJson.writeKeysField(json, "bannedNodes", states.bannedKeys());
                            GraphJson.writeKeysField(json, "unbannedNodes", states.unbannedKeys());
                        })));
    }

    void finishFiles(Query query, Exchange exchange) {
        exchange.parseBody(RestoreEndpoints::parseFinishFiles, step -> {
            if (exchange.isAdmin()) {
                submitStep(query, exchange, step);
            } else {
                checkRestoreRole(query, exchange, () -> submitStep(query, exchange, step));
            }
        });
    }

    void endRestore(Query query, Exchange exchange) {
        submitStep(query, exchange, new RestoreStep.End());
    }

    /** Runs onPresent if the cluster has the writes up to the required version of exchange, and otherwise refuses it. */
    void requireVersion(Query query, Exchange exchange, Runnable onPresent) {
        exchange.<Long>callService(
                callback -> service.requireVersion(exchange.getRequiredVersion(), query.getTimeoutMillis(), callback),
                _ -> onPresent.run());
    }

    static void writeRestoreField(JsonGenerator json, @Nullable RestoreStatus restore) throws IOException {
        if (restore == null) {
            json.writeNullField("restore");
            return;
        }
        json.writeObjectFieldStart("restore");
        json.writeNumberField("id", restore.id());
        json.writeStringField("description", restore.description());
        json.writeArrayFieldStart("exportVersions");
        for (long version : restore.exportVersions()) {
            json.writeNumber(version);
        }
        json.writeEndArray();
        if (!restore.clusterId().isEmpty()) {
            json.writeStringField("clusterId", restore.clusterId());
        }
        json.writeEndObject();
    }

    private void submitStep(Query query, Exchange exchange, RestoreStep step) {
        callStep(
                query,
                exchange,
                step,
                restore -> exchange.respondWithFields(1, json -> writeRestoreField(json, restore.orElse(null))));
    }

    private void callStep(
            Query query, Exchange exchange, RestoreStep step, Consumer<Optional<RestoreStatus>> onApplied) {
        exchange.callService(callback -> service.changeRestore(step, query.getTimeoutMillis(), callback), onApplied);
    }

    private static RestoreStep.Begin parseBegin(JsonReader reader) throws IOException {
        Long basedOnVersion = null;
        String clusterId = null;
        Long exportVersion = null;
        Boolean isForced = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "basedOnVersion" ->
                    basedOnVersion = reader.requireFirst(basedOnVersion).readNonNegativeLong();
                case "clusterId" -> clusterId = readClusterId(reader.requireFirst(clusterId));
                case "exportVersion" -> exportVersion = readExportVersion(reader.requireFirst(exportVersion));
                case "force" -> isForced = reader.requireFirst(isForced).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new RestoreStep.Begin(
                reader.requireField("basedOnVersion", basedOnVersion),
                Objects.requireNonNullElse(clusterId, ""),
                reader.requireField("exportVersion", exportVersion),
                Boolean.TRUE.equals(isForced));
    }

    private static List<byte[]> parseReadBans(JsonReader reader) throws IOException {
        List<byte[]> keys = new GraphRequests(KeyValidator.ALLOWING_PLACEHOLDERS).parseComponentsRead(reader);
        if (keys.isEmpty() || keys.size() > GraphRequests.MAX_CHECK_COUNT) {
            throw reader.createRefusal("must have 1 to " + GraphRequests.MAX_CHECK_COUNT + " nodes");
        }
        return keys;
    }

    private static RestoreStep parseFinishFiles(JsonReader reader) throws IOException {
        Long restoreId = null;
        List<LoadedFile> files = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "restoreId" -> restoreId = reader.requireFirst(restoreId).readNonNegativeLong();
                case "files" ->
                    files = reader.requireFirst(files)
                            .readArray(1, GraphRequests.MAX_ITEM_COUNT, RestoreEndpoints::parseFile);
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new RestoreStep.FinishFiles(
                reader.requireField("restoreId", restoreId), reader.requireField("files", files));
    }

    private static LoadedFile parseFile(JsonReader reader) throws IOException {
        Long version = null;
        String clusterId = null;
        Integer shardId = null;
        Integer shardCount = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "version" -> version = readExportVersion(reader.requireFirst(version));
                case "clusterId" -> clusterId = readClusterId(reader.requireFirst(clusterId));
                case "shard" -> shardId = reader.requireFirst(shardId).readNonNegativeInt();
                case "shardCount" ->
                    shardCount = reader.requireFirst(shardCount).readNonNegativeInt();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        boolean isUnnamed = clusterId == null && shardId == null && shardCount == null;
        var file = new LoadedFile(
                isUnnamed ? "" : reader.requireField("clusterId", clusterId),
                reader.requireField("version", version),
                shardId,
                isUnnamed ? 1 : reader.requireField("shardCount", shardCount));
        if (file.shardCount() < 1
                || file.shardCount() > MAX_SHARD_COUNT
                || (shardId != null && shardId >= file.shardCount())) {
            throw reader.createRefusal(
                    "must have a shardCount from 1 to " + MAX_SHARD_COUNT + ", and a shard below it");
        }
        return file;
    }

    private static long readExportVersion(JsonReader reader) throws IOException {
        long version = reader.readNonNegativeLong();
        if (version > MAX_EXPORT_VERSION) {
            throw reader.createRefusal("must be at most " + MAX_EXPORT_VERSION);
        }
        return version;
    }

    static String readClusterId(JsonReader reader) throws IOException {
        String clusterId = new String(reader.readText(MAX_CLUSTER_ID_BYTES), UTF_8);
        if (!CLUSTER_ID.matcher(clusterId).matches()) {
            throw reader.createRefusal("must consist of lowercase letters and digits");
        }
        return clusterId;
    }
}
