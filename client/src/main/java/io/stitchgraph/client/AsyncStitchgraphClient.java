package io.stitchgraph.client;

import static io.stitchgraph.client.RequestEncoder.appendReadMode;
import static io.stitchgraph.client.RequestEncoder.encodeParameter;

import io.netty.handler.codec.http.HttpMethod;
import io.stitchgraph.client.Request.Kind;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous calls of a {@link StitchgraphClient}, which documents them. Thread-safe. No method blocks. A future
 * fails with a {@link StitchgraphException}, and completes on an I/O thread, so its dependent actions must not block.
 * Cancelling a future keeps its call unsent if it has not yet been sent.
 */
public final class AsyncStitchgraphClient implements AsyncStitchgraph {
    private final Transport transport;
    private final CallSettings settings;
    private final boolean allowPlaceholders;

    AsyncStitchgraphClient(Transport transport, CallSettings settings, boolean allowPlaceholders) {
        this.transport = transport;
        this.settings = settings;
        this.allowPlaceholders = allowPlaceholders;
    }

    @Override
    public AsyncStitchgraphClient withTimeout(Duration timeout) {
        return new AsyncStitchgraphClient(transport, settings.withTimeout(timeout), allowPlaceholders);
    }

    @Override
    public AsyncStitchgraphClient withRequestId(String requestId) {
        return new AsyncStitchgraphClient(transport, settings.withRequestId(requestId), allowPlaceholders);
    }

    public AsyncStitchgraphClient withRequiredVersion(LongSupplier version) {
        return new AsyncStitchgraphClient(transport, settings.withRequiredVersion(version), allowPlaceholders);
    }

    @Override
    public CompletableFuture<Long> writeEdges(List<Edge> edges) {
        return sendEdges(edges, List.of(), SkipMode.NONE, EdgeWriteResult::version);
    }

    @Override
    public CompletableFuture<ComponentsResult> writeEdges(List<Edge> edges, List<String> checkNodes) {
        return sendEdges(
                edges,
                checkNodes,
                SkipMode.NONE,
                result -> new ComponentsResult(result.components(), result.version(), 0));
    }

    @Override
    public CompletableFuture<EdgeWriteResult> writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes) {
        return sendEdges(edges, checkNodes, SkipMode.PLACEHOLDERS, Function.identity());
    }

    @Override
    public CompletableFuture<CheckResult> writeEdges(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return sendEdgesAndSearch(edges, checkNodes, SkipMode.NONE, options, edgeMode);
    }

    @Override
    public CompletableFuture<CheckResult> writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return sendEdgesAndSearch(edges, checkNodes, SkipMode.PLACEHOLDERS, options, edgeMode);
    }

    @Override
    public CompletableFuture<EdgeWriteResult> writeEdgesSkippingInvalid(List<Edge> edges, List<String> checkNodes) {
        return sendEdges(edges, checkNodes, SkipMode.INVALID, Function.identity());
    }

    @Override
    public CompletableFuture<CheckResult> writeEdgesSkippingInvalid(
            List<Edge> edges, List<String> checkNodes, SearchOptions options, ReadMode edgeMode) {
        return sendEdgesAndSearch(edges, checkNodes, SkipMode.INVALID, options, edgeMode);
    }

    @Override
    public CompletableFuture<Long> writeBans(List<String> nodes, boolean banned) {
        return Futures.map(changeBans(nodes, banned), result -> {
            if (!result.skippedNodes().isEmpty()) {
                throw new SkippedNodesException(result);
            }
            return result.version();
        });
    }

    @Override
    public CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned) {
        return changeBans(nodes, banned, BanOptions.NONE);
    }

    @Override
    public CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned, BanOptions options) {
        List<String> nodesCopy = copyKeys(nodes);
        long startNanos = System.nanoTime();
        return Futures.compose(
                readVersion(),
                version -> transport.send(
                        new Operations.WriteBans(nodesCopy, banned, version, allowPlaceholders, options),
                        settings.subtractElapsedTime(System.nanoTime() - startNanos)));
    }

    @Override
    public CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned, long basedOnVersion) {
        return changeBans(nodes, banned, basedOnVersion, BanOptions.NONE);
    }

    @Override
    public CompletableFuture<BanResult> changeBans(
            List<String> nodes, boolean banned, long basedOnVersion, BanOptions options) {
        return transport.send(
                new Operations.WriteBans(copyKeys(nodes), banned, basedOnVersion, allowPlaceholders, options),
                settings);
    }

    @Override
    public CompletableFuture<Long> readVersion() {
        return Futures.map(readComponents(List.of(), ReadMode.FRESH), ComponentsResult::version);
    }

    @Override
    public CompletableFuture<ConnectedResult> readConnected(String first, String second, ReadMode mode) {
        return transport.send(new Operations.ReadConnected(first, second, mode), settings);
    }

    @Override
    public CompletableFuture<ComponentResult> readComponent(String node, ReadMode mode) {
        return transport.send(new Operations.ReadComponent(node, mode), settings);
    }

    @Override
    public CompletableFuture<ComponentsResult> readComponents(List<String> nodes, ReadMode mode) {
        return transport.send(new Operations.ReadComponents(copyKeys(nodes), mode), settings);
    }

    @Override
    public CompletableFuture<PathResult> findPathToBan(List<String> nodes, SearchOptions options, ReadMode mode) {
        return transport.send(new SearchOperations.FindPath(copyKeys(nodes), null, options, mode), settings);
    }

    @Override
    public CompletableFuture<PathResult> findPath(
            List<String> nodes, String target, SearchOptions options, ReadMode mode) {
        return transport.send(
                new SearchOperations.FindPath(copyKeys(nodes), Objects.requireNonNull(target, "target"), options, mode),
                settings);
    }

    @Override
    public CompletableFuture<Page<String>> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode) {
        return readFirstMemberPage("node", node, bannedOnly, limit, mode);
    }

    @Override
    public CompletableFuture<Page<String>> readComponentMemberPage(
            String componentId, boolean bannedOnly, int limit, ReadMode mode) {
        return readFirstMemberPage("componentId", componentId, bannedOnly, limit, mode);
    }

    private CompletableFuture<Page<String>> readFirstMemberPage(
            String name, String value, boolean bannedOnly, int limit, ReadMode mode) {
        String filter = bannedOnly ? "&bannedOnly=true" : "";
        return sendGet(
                () -> appendReadMode(
                        "/v1/members?" + name + "=" + encodeParameter(value) + "&limit=" + limit + filter, mode),
                ResponseDecoder::decodeMemberPage);
    }

    @Override
    public CompletableFuture<ChangePage> readChanges(long afterVersion, int limit, Duration maxWait) {
        return readChangePage("afterVersion", Long.toString(afterVersion), limit, maxWait);
    }

    @Override
    public CompletableFuture<ChangePage> readNextChanges(String cursor, int limit, Duration maxWait) {
        return readChangePage("cursor", cursor, limit, maxWait);
    }

    /** Only the first attempt waits, because another whole wait would outlast the call. */
    private CompletableFuture<ChangePage> readChangePage(String name, String value, int limit, Duration maxWait) {
        try {
            String target = "/v1/changes?" + name + "=" + encodeParameter(value) + "&limit=" + limit + "&waitMillis=";
            return transport.send(
                    new HttpOperation<>(
                            Request.createGet(target + maxWait.toMillis()),
                            Request.createGet(target + 0),
                            body -> ChangePage.decode(JsonObject.parse(body.bytes()))),
                    settings.withWait(maxWait));
        } catch (StitchgraphException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Page<String>> readNextMemberPage(String cursor, int limit) {
        return sendGet(
                () -> "/v1/members?cursor=" + encodeParameter(cursor) + "&limit=" + limit,
                ResponseDecoder::decodeMemberPage);
    }

    @Override
    public CompletableFuture<Page<VersionedEdge>> readEdgePage(String node, int limit, ReadMode mode) {
        return sendGet(
                () -> appendReadMode("/v1/subgraph?node=" + encodeParameter(node) + "&limit=" + limit, mode),
                ResponseDecoder::decodeEdgePage);
    }

    @Override
    public CompletableFuture<Page<VersionedEdge>> readNextEdgePage(String cursor, int limit) {
        return sendGet(
                () -> "/v1/subgraph?cursor=" + encodeParameter(cursor) + "&limit=" + limit,
                ResponseDecoder::decodeEdgePage);
    }

    @Override
    public CompletableFuture<Page<VersionedEdge>> readNeighborPage(String node, int limit, ReadMode mode) {
        return transport.send(
                new SearchOperations.ReadNeighborPage(node, /* isCursor= */ false, limit, mode), settings);
    }

    @Override
    public CompletableFuture<Page<VersionedEdge>> readNextNeighborPage(String cursor, int limit) {
        return transport.send(
                new SearchOperations.ReadNeighborPage(cursor, /* isCursor= */ true, limit, ReadMode.FRESH), settings);
    }

    /** Completes when the stream begins. Iterate over the reader on another thread, because that blocks. */
    public CompletableFuture<ExportReader> openExport(ReadMode mode) {
        return openStream(appendReadMode("/v1/export", mode), ExportReader::new);
    }

    public CompletableFuture<ExportReader> openShardExport(int shardId, ReadMode mode) {
        return openStream(appendReadMode("/v1/export?shard=" + shardId, mode), ExportReader::new);
    }

    public CompletableFuture<ExportReader> openIncrement(
            long afterVersion, @Nullable Integer shardId, IncrementPart part, ReadMode mode) {
        String target = "/v1/export?afterVersion=" + afterVersion + "&part="
                + part.name().toLowerCase(Locale.ROOT) + (shardId == null ? "" : "&shard=" + shardId);
        return openStream(appendReadMode(target, mode), ExportReader::new);
    }

    public AsyncStitchgraphClient withRestore(LongSupplier restoreId) {
        return new AsyncStitchgraphClient(transport, settings.withRestoreId(restoreId), allowPlaceholders);
    }

    public AsyncStitchgraphClient withImport(long importId, LongSupplier requiredVersion) {
        return new AsyncStitchgraphClient(
                transport, settings.withRequiredVersion(requiredVersion).withImportId(importId), allowPlaceholders);
    }

    public CompletableFuture<ReplicationStatus> readReplication() {
        return sendGet(() -> "/v1/replication", ReplicationStatus::decode);
    }

    public CompletableFuture<ReplicationStatus> beginIncrement(
            long importId, IncrementRecord.Start start, boolean isStandby, long readTimeMillis) {
        return postImportStep("/v1/replication/begin", json -> {
            json.writeNumberField("importId", importId);
            json.writeStringField("clusterId", start.clusterId());
            json.writeNumberField("afterVersion", start.afterVersion());
            json.writeNumberField("version", start.version());
            json.writeBooleanField("standby", isStandby);
            json.writeNumberField("readTimeMillis", readTimeMillis);
        });
    }

    public CompletableFuture<ReplicationStatus> finishIncrement(
            long importId, boolean continues, long sourceOldestVersion) {
        return postImportStep("/v1/replication/finish", json -> {
            json.writeNumberField("importId", importId);
            json.writeBooleanField("continues", continues);
            json.writeNumberField("sourceOldestVersion", sourceOldestVersion);
        });
    }

    public CompletableFuture<ReplicationStatus> promoteCluster(boolean isForced) {
        return postImportStep("/v1/admin/promote", json -> json.writeBooleanField("force", isForced));
    }

    private CompletableFuture<ReplicationStatus> postImportStep(String target, RequestEncoder.FieldWriter fields) {
        return send(
                Request.createPost(Kind.IDEMPOTENT_WRITE, target, RequestEncoder.encodeObject(fields)),
                ReplicationStatus::decode);
    }

    public CompletableFuture<ExportReader> openShardSalvage(int shardId, ReadMode mode) {
        return openStream(appendReadMode("/v1/export?content=salvage&shard=" + shardId, mode), ExportReader::new);
    }

    public CompletableFuture<ComponentExportReader> openComponentExport(ReadMode mode) {
        return openStream(appendReadMode("/v1/export?content=components", mode), ComponentExportReader::new);
    }

    public CompletableFuture<ComponentExportReader> openShardComponentExport(int shardId, ReadMode mode) {
        return openStream(
                appendReadMode("/v1/export?content=components&shard=" + shardId, mode), ComponentExportReader::new);
    }

    public CompletableFuture<KeyExportReader> openKeyExport(long afterVersion) {
        return openStream("/v1/export?content=keys&afterVersion=" + afterVersion, KeyExportReader::new);
    }

    public CompletableFuture<Map<String, Long>> listStandbys() {
        return sendGet(() -> "/v1/standbys", ResponseDecoder::decodeStandbys);
    }

    public CompletableFuture<List<StandbyRecord>> listStandbyRecords() {
        return sendGet(() -> "/v1/standbys", ResponseDecoder::decodeStandbyRecords);
    }

    public CompletableFuture<Map<String, Long>> recordStandby(String clusterId, long version) {
        byte[] body = RequestEncoder.encodeObject(json -> {
            json.writeStringField("clusterId", clusterId);
            json.writeNumberField("version", version);
        });
        return send(
                Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/standbys/record", body),
                ResponseDecoder::decodeStandbys);
    }

    public CompletableFuture<Long> writeNodes(List<String> nodes) {
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE,
                        RequestEncoder.appendAllowPlaceholders("/v1/nodes", allowPlaceholders),
                        RequestEncoder.encodeNodes(nodes)),
                json -> json.getLong("version"));
    }

    public CompletableFuture<Optional<RestoreStatus>> beginRestore(
            long basedOnVersion, @Nullable String clusterId, long exportVersion, boolean isForced) {
        return postRestoreStep(
                "begin", RequestEncoder.encodeRestoreStart(basedOnVersion, clusterId, exportVersion, isForced));
    }

    public CompletableFuture<Optional<RestoreStatus>> finishRestoreFiles(long restoreId, List<ExportFile> files) {
        return postRestoreStep("finish-files", RequestEncoder.encodeExportFiles(restoreId, files));
    }

    public CompletableFuture<BanStates> readRestoreBans(List<String> nodes) {
        return send(
                Request.createPost(Kind.READ, "/v1/restore/read-bans", RequestEncoder.encodeNodes(nodes)),
                BanStates::decode);
    }

    private CompletableFuture<Optional<RestoreStatus>> postRestoreStep(String name, byte[] body) {
        return send(Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/restore/" + name, body), RestoreStatus::decodeField);
    }

    public CompletableFuture<Optional<RestoreStatus>> endRestore() {
        return send(
                Request.createWithoutBody(Kind.IDEMPOTENT_WRITE, HttpMethod.DELETE, "/v1/admin/restore"),
                RestoreStatus::decodeField);
    }

    public CompletableFuture<OperationStatus> startAudit(ReadMode mode) {
        return postOperation(
                appendReadMode("/v1/audits", mode),
                RequestEncoder.encodeRequestId(UUID.randomUUID().toString()));
    }

    public CompletableFuture<OperationStatus> startRemoval(Removal removal) {
        return postOperation("/v1/removals", removal.encodeBody());
    }

    public CompletableFuture<OperationStatus> startRetention(long oldestVersion) {
        return postOperation("/v1/admin/retention", RequestEncoder.encodeObject(json -> {
            json.writeNumberField("oldestVersion", oldestVersion);
            json.writeStringField("requestId", UUID.randomUUID().toString());
        }));
    }

    public CompletableFuture<OperationStatus> unblockNodes(List<String> nodes) {
        return postOperation("/v1/unblocks", RequestEncoder.encodeObject(json -> {
            RequestEncoder.writeStrings(json, "nodes", nodes);
            json.writeStringField("requestId", UUID.randomUUID().toString());
        }));
    }

    public CompletableFuture<Long> addBlocks(String secret, List<String> hashes, long basedOnVersion) {
        return changeBlocks("/v1/restore/add-blocks", secret, hashes, basedOnVersion);
    }

    public CompletableFuture<Long> removeBlocks(String secret, List<String> hashes) {
        return changeBlocks("/v1/replication/remove-blocks", secret, hashes, 0);
    }

    private CompletableFuture<Long> changeBlocks(
            String target, String secret, List<String> hashes, long basedOnVersion) {
        byte[] body = RequestEncoder.encodeObject(json -> {
            json.writeStringField("secret", secret);
            RequestEncoder.writeStrings(json, "blocks", hashes);
            if (basedOnVersion != 0) {
                json.writeNumberField("basedOnVersion", basedOnVersion);
            }
            json.writeStringField("requestId", UUID.randomUUID().toString());
        });
        return send(Request.createPost(Kind.IDEMPOTENT_WRITE, target, body), json -> json.getLong("version"));
    }

    public CompletableFuture<Page<BanEvent>> readBanPage(String node, int limit, ReadMode mode) {
        return sendGet(
                () -> appendReadMode("/v1/bans?node=" + encodeParameter(node) + "&limit=" + limit, mode),
                ResponseDecoder::decodeBanPage);
    }

    public CompletableFuture<Page<BanEvent>> readNextBanPage(String cursor, int limit) {
        return sendGet(
                () -> "/v1/bans?cursor=" + encodeParameter(cursor) + "&limit=" + limit, ResponseDecoder::decodeBanPage);
    }

    public CompletableFuture<Map<String, OptionalDouble>> readSettings() {
        return sendGet(() -> "/v1/settings", ResponseDecoder::decodeSettings);
    }

    public CompletableFuture<Map<String, OptionalDouble>> changeSettings(Map<String, OptionalDouble> changes) {
        byte[] body = RequestEncoder.encodeObject(json -> {
            for (Map.Entry<String, OptionalDouble> change : changes.entrySet()) {
                if (change.getValue().isPresent()) {
                    json.writeNumberField(change.getKey(), change.getValue().getAsDouble());
                } else {
                    json.writeNullField(change.getKey());
                }
            }
        });
        return send(
                Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/admin/settings", body), ResponseDecoder::decodeSettings);
    }

    public CompletableFuture<VersionTime> findVersion(Instant time) {
        return sendGet(() -> "/v1/version?time=" + encodeParameter(time.toString()), VersionTime::decode);
    }

    public CompletableFuture<VersionTime> findTime(long version) {
        return sendGet(() -> "/v1/version?version=" + version, VersionTime::decode);
    }

    public CompletableFuture<HubsResult> readHubs(int limit) {
        return sendGet(() -> "/v1/hubs?limit=" + limit, HubsResult::decode);
    }

    public CompletableFuture<HubsResult> readGrowingHubs(int limit) {
        return sendGet(() -> "/v1/hubs?order=growth&limit=" + limit, HubsResult::decode);
    }

    public CompletableFuture<OperationStatus> getOperation(String operationId) {
        return sendGet(() -> "/v1/operations/" + encodeParameter(operationId), OperationStatus::decode);
    }

    public CompletableFuture<List<OperationStatus>> listOperations() {
        return sendGet(() -> "/v1/operations", json -> json.getObjects("operations", OperationStatus::decode));
    }

    public CompletableFuture<OperationStatus> cancelOperation(String operationId, String reason) {
        return postOperation("/v1/operations/cancel", RequestEncoder.encodeCancel(operationId, reason));
    }

    public CompletableFuture<ClusterStatus> getStatus() {
        return sendStatusRequest(Request.createGet("/v1/status"));
    }

    public CompletableFuture<ClusterStatus> getStatus(URI server) {
        return sendStatusRequest(Request.createGet("/v1/status").withServer(ClientOptions.normalizeUrl(server)));
    }

    public CompletableFuture<AccessSettings> getAccessSettings() {
        return sendGet(() -> "/v1/admin/access-settings", AccessSettings::decode);
    }

    public CompletableFuture<AccessSettings> getAccessSettings(URI server) {
        return send(
                Request.createGet("/v1/admin/access-settings").withServer(ClientOptions.normalizeUrl(server)),
                AccessSettings::decode);
    }

    public CompletableFuture<Long> addServer(ClusterStatus.Server server) {
        return send(
                Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/admin/servers", RequestEncoder.encodeServer(server)),
                json -> json.getLong("placementEpoch"));
    }

    public CompletableFuture<Long> removeServer(int serverId) {
        return send(
                Request.createWithoutBody(Kind.IDEMPOTENT_WRITE, HttpMethod.DELETE, "/v1/admin/servers/" + serverId),
                json -> json.getLong("placementEpoch"));
    }

    /** See {@link StitchgraphClient#finalizeUpgrade}. */
    public CompletableFuture<Integer> finalizeUpgrade() {
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE, "/v1/admin/finalize-upgrade", RequestEncoder.encodeEmptyObject()),
                json -> json.getInt("clusterVersion"));
    }

    /** The call behind {@code cluster bootstrap}. The result is the number of replicas that it has changed. */
    public CompletableFuture<Integer> bootstrapServer(URI server) {
        Request request =
                Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/admin/bootstrap", RequestEncoder.encodeEmptyObject());
        return send(request.withServer(ClientOptions.normalizeUrl(server)), json -> json.getInt("foundedReplicaCount"));
    }

    public CompletableFuture<Integer> forceVerification(URI server) {
        Request request = Request.createPost(
                Kind.AT_MOST_ONCE_WRITE, "/v1/admin/force-verification", RequestEncoder.encodeEmptyObject());
        return send(
                request.withServer(ClientOptions.normalizeUrl(server)), json -> json.getInt("verifiedReplicaCount"));
    }

    <T> PageIterator.PendingPage<T> requestPage(
            String path, String cursor, int limit, ServerAffinity affinity, Function<JsonObject, Page<T>> decoder) {
        var cursorHint = new CompletableFuture<String>();
        Request request = Request.createGet(path + "?cursor=" + encodeParameter(cursor) + "&limit=" + limit)
                .withAffinity(affinity)
                .withFirstChunkListener(chunk -> {
                    String nextCursor = ResponseDecoder.findNextCursor(chunk);
                    if (nextCursor != null) {
                        cursorHint.complete(nextCursor);
                    }
                });
        return new PageIterator.PendingPage<>(cursor, send(request, decoder), cursorHint);
    }

    CompletableFuture<OperationStatus> startLoad(LoadPart part) {
        return postOperation("/v1/loads", RequestEncoder.encodeLoadPart(part));
    }

    /** Returns the receipts of the batch, as counts by id. */
    CompletableFuture<Map<Long, Long>> stageEdges(
            String operationId,
            byte[] edges,
            @Nullable String routingKey,
            boolean allowsPlaceholders,
            AtomicLong skippedCount) {
        String target = "/v1/loads/edges?operationId=" + encodeParameter(operationId)
                + (allowsPlaceholders ? "&allowPlaceholders=true" : "");
        return send(Request.createBinaryWrite(target, edges, routingKey), json -> {
            skippedCount.addAndGet(json.hasValue("skippedEdgeCount") ? json.getLong("skippedEdgeCount") : 0);
            return json
                    .getObjects("receipts", receipt -> Map.entry(receipt.getLong("id"), receipt.getLong("count")))
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        });
    }

    CompletableFuture<OperationStatus> finishLoadPart(
            String operationId,
            int partNumber,
            long edgeCount,
            Map<Long, Long> receipts,
            long digest,
            boolean hasPendingBans) {
        return postOperation(
                "/v1/loads/finish-part",
                RequestEncoder.encodePartEnd(operationId, partNumber, edgeCount, receipts, digest, hasPendingBans));
    }

    CompletableFuture<EdgeWriteResult> writeBatch(List<Edge> edges) {
        return sendEdges(edges, List.of(), SkipMode.NONE, Function.identity());
    }

    BatchLimiter createBatchGate() {
        return new BatchLimiter(settings.timeoutNanos());
    }

    boolean allowsPlaceholders() {
        return allowPlaceholders;
    }

    void warmUp() {
        WarmUp.run(transport, settings);
    }

    /** Unlike List.copyOf, it keeps a null key, which the server refuses with its index. */
    private static List<String> copyKeys(List<String> keys) {
        return Arrays.asList(keys.toArray(new String[0]));
    }

    private <T> CompletableFuture<T> sendEdges(
            List<Edge> edges, List<String> checkNodes, SkipMode skipMode, Function<EdgeWriteResult, T> converter) {
        return transport.send(createWrite(edges, checkNodes, skipMode, converter), settings);
    }

    private CompletableFuture<CheckResult> sendEdgesAndSearch(
            List<Edge> edges, List<String> checkNodes, SkipMode skipMode, SearchOptions options, ReadMode edgeMode) {
        return transport.send(
                new SearchOperations.WriteAndSearch(
                        createWrite(edges, checkNodes, skipMode, Function.identity()),
                        options,
                        Objects.requireNonNull(edgeMode, "edgeMode")),
                settings);
    }

    private <T> Operations.WriteEdges<T> createWrite(
            List<Edge> edges, List<String> checkNodes, SkipMode skipMode, Function<EdgeWriteResult, T> converter) {
        return new Operations.WriteEdges<>(
                List.copyOf(edges),
                copyKeys(checkNodes),
                skipMode,
                allowPlaceholders && skipMode == SkipMode.NONE,
                converter);
    }

    private CompletableFuture<OperationStatus> postOperation(String target, byte[] body) {
        return send(Request.createPost(Kind.IDEMPOTENT_WRITE, target, body), OperationStatus::decode);
    }

    private CompletableFuture<ClusterStatus> sendStatusRequest(Request request) {
        return transport.send(
                new HttpOperation<>(request, body -> ResponseDecoder.decodeStatus(body.bytes())), settings);
    }

    private <T> CompletableFuture<T> openStream(String target, Function<InputStream, T> createReader) {
        Request request = Request.createWithoutBody(Kind.STREAMING_READ, HttpMethod.GET, target);
        return transport.send(new HttpOperation<>(request, body -> createReader.apply(body.stream())), settings);
    }

    private <T> CompletableFuture<T> sendGet(Supplier<String> targetEncoder, Function<JsonObject, T> decoder) {
        try {
            return send(Request.createGet(targetEncoder.get()), decoder);
        } catch (StitchgraphException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private <T> CompletableFuture<T> send(Request request, Function<JsonObject, T> decoder) {
        return transport.send(
                new HttpOperation<>(request, body -> decoder.apply(JsonObject.parse(body.bytes()))), settings);
    }
}
