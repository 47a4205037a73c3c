package io.stitchgraph.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.core.key.KeyValidator;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.JsonReader;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.HistoryId;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.api.SourceExport;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The calls that begin and end a restore. Each method runs on the exchange's HTTP thread. */
public record RestoreEndpoints(GraphService service) {
    private static final int MAX_SHARD_COUNT = ServerStatus.ROOT_GROUP_ID;
    private static final int MAX_CLUSTER_ID_BYTES = 64;
    private static final Pattern CLUSTER_ID = Pattern.compile("[a-z0-9]+");
    /** The restored cluster continues above an export's version, and must stay below 2^53. */
    private static final long MAX_EXPORT_VERSION = 3L << 51;

    void beginFile(Query query, Exchange exchange) {
        exchange.parseBody(RestoreEndpoints::parseBeginFile, step -> submitStep(query, exchange, step));
    }

    void beginBans(Query query, Exchange exchange) {
        exchange.parseBody(RestoreEndpoints::parseBeginBans, step -> submitStep(query, exchange, step));
    }

    void readBans(Query query, Exchange exchange) {
        ReadMode mode = query.getReadMode();
        exchange.parseBody(
                RestoreEndpoints::parseReadBans,
                keys -> exchange.<List<Boolean>>callService(
                        callback -> service.readRestoreBans(keys, mode, query.getTimeoutMillis(), callback),
                        states -> exchange.respondWithFields(states.size(), json -> {
                            json.writeArrayFieldStart("banned");
                            for (boolean banned : states) {
                                json.writeBoolean(banned);
                            }
                            json.writeEndArray();
                        })));
    }

    void finishFiles(Query query, Exchange exchange) {
        exchange.parseBody(RestoreEndpoints::parseFinishFiles, step -> submitStep(query, exchange, step));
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
        writeNumbers(json, "exportVersions", restore.exportVersions());
        json.writeArrayFieldStart("clusterIds");
        for (String clusterId : restore.clusterIds()) {
            json.writeString(clusterId);
        }
        json.writeEndArray();
        writeNumbers(json, "fileIds", restore.fileIds());
        json.writeNumberField("newestVersion", restore.newestVersion());
        json.writeEndObject();
    }

    private static void writeNumbers(JsonGenerator json, String name, List<Long> numbers) throws IOException {
        json.writeArrayFieldStart(name);
        for (long number : numbers) {
            json.writeNumber(number);
        }
        json.writeEndArray();
    }

    private void submitStep(Query query, Exchange exchange, RestoreStep step) {
        exchange.<Optional<RestoreStatus>>callService(
                callback -> service.changeRestore(step, query.getTimeoutMillis(), callback),
                restore -> exchange.respondWithFields(1, json -> writeRestoreField(json, restore.orElse(null))));
    }

    private static RestoreStep parseBeginFile(JsonReader reader) throws IOException {
        Long fileId = null;
        String clusterId = null;
        Boolean isForeign = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "fileId" -> fileId = reader.requireFirst(fileId).readNonNegativeLong();
                case "clusterId" -> clusterId = readClusterId(reader.requireFirst(clusterId));
                case "foreign" -> isForeign = reader.requireFirst(isForeign).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new RestoreStep.BeginFile(
                reader.requireField("fileId", fileId),
                Objects.requireNonNullElse(clusterId, ""),
                Boolean.TRUE.equals(isForeign));
    }

    private static List<byte[]> parseReadBans(JsonReader reader) throws IOException {
        List<byte[]> keys = new GraphRequests(KeyValidator.ALLOWING_PLACEHOLDERS).parseComponentsRead(reader);
        if (keys.size() > GraphRequests.MAX_CHECK_COUNT) {
            throw reader.createRefusal("must have at most " + GraphRequests.MAX_CHECK_COUNT + " nodes");
        }
        return keys;
    }

    private static RestoreStep parseBeginBans(JsonReader reader) throws IOException {
        Long exportVersion = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            if (!name.equals("exportVersion")) {
                throw reader.createUnknownFieldRefusal();
            }
            exportVersion = readExportVersion(reader.requireFirst(exportVersion));
        }
        return new RestoreStep.BeginBans(reader.requireField("exportVersion", exportVersion));
    }

    static GraphRequests.BanWrite parseExportBans(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        Boolean banned = null;
        String clusterId = null;
        Long exportVersion = null;
        Boolean isExact = null;
        Boolean isRestore = null;
        Boolean keepsLaterUnbans = null;
        HistoryId historyId = null;
        Long epochEndVersion = null;
        List<Long> changeVersions = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "nodes" -> keys = GraphRequests.readBanKeys(reader.requireFirst(keys));
                case "banned" -> banned = reader.requireFirst(banned).readBoolean();
                case "clusterId" -> clusterId = readClusterId(reader.requireFirst(clusterId));
                case "exportVersion" -> exportVersion = readExportVersion(reader.requireFirst(exportVersion));
                case "exact" -> isExact = reader.requireFirst(isExact).readBoolean();
                case "historyId" -> historyId = readHistoryId(reader.requireFirst(historyId));
                case "epochEndVersion" -> epochEndVersion = readExportVersion(reader.requireFirst(epochEndVersion));
                case "changeVersions" ->
                    changeVersions = reader.requireFirst(changeVersions)
                            .readArray(1, GraphRequests.MAX_ITEM_COUNT, RestoreEndpoints::readExportVersion);
                case "keepLaterUnbans" ->
                    keepsLaterUnbans = reader.requireFirst(keepsLaterUnbans).readBoolean();
                case "restore" -> isRestore = reader.requireFirst(isRestore).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        if (changeVersions != null
                && changeVersions.size() != reader.requireField("nodes", keys).size()) {
            throw reader.createRefusal("must have as many changeVersions as nodes");
        }
        return new GraphRequests.BanWrite(
                reader.requireField("nodes", keys),
                reader.requireField("banned", banned),
                OptionalLong.of(0),
                "",
                new SourceExport(
                        Objects.requireNonNullElse(clusterId, ""),
                        reader.requireField("exportVersion", exportVersion),
                        reader.requireField("exact", isExact),
                        Boolean.TRUE.equals(isRestore),
                        historyId,
                        historyId == null ? 0 : reader.requireField("epochEndVersion", epochEndVersion),
                        Objects.requireNonNullElse(changeVersions, List.of()),
                        Boolean.TRUE.equals(keepsLaterUnbans)));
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
        Long fileId = null;
        Long version = null;
        String clusterId = null;
        Integer shardId = null;
        Integer shardCount = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "fileId" -> fileId = reader.requireFirst(fileId).readNonNegativeLong();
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
                reader.requireField("fileId", fileId),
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

    private static HistoryId readHistoryId(JsonReader reader) throws IOException {
        HistoryId historyId = HistoryId.parseText(new String(reader.readText(HistoryId.MAX_TEXT_LENGTH), UTF_8));
        if (historyId == null) {
            throw reader.createRefusal("must be that of an export's last line");
        }
        return historyId;
    }

    private static String readClusterId(JsonReader reader) throws IOException {
        String clusterId = new String(reader.readText(MAX_CLUSTER_ID_BYTES), UTF_8);
        if (!CLUSTER_ID.matcher(clusterId).matches()) {
            throw reader.createRefusal("must consist of lowercase letters and digits");
        }
        return clusterId;
    }
}
