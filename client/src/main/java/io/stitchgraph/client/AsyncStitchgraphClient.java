package io.stitchgraph.client;

import static io.stitchgraph.client.RequestEncoder.appendReadMode;
import static io.stitchgraph.client.RequestEncoder.encodeParameter;

import io.netty.handler.codec.http.HttpMethod;
import io.stitchgraph.client.Request.Kind;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The asynchronous calls of a {@link StitchgraphClient}, which documents them. Thread-safe. No method blocks. A future
 * fails with a {@link StitchgraphException}, and completes on an I/O thread, so its dependent actions must not block.
 */
public final class AsyncStitchgraphClient {
    private final Transport transport;
    private final String writeQueryString;

    AsyncStitchgraphClient(Transport transport, ClientOptions options) {
        writeQueryString = options.allowPlaceholders ? "?allowPlaceholders=true" : "";
        this.transport = transport;
    }

    public CompletableFuture<Long> writeEdges(List<Edge> edges) {
        return writeEdges(edges, List.of()).thenApply(ComponentsResult::version);
    }

    public CompletableFuture<ComponentsResult> writeEdges(List<Edge> edges, List<String> checkNodes) {
        int checkCount = checkNodes.size();
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE,
                        "/v1/edges" + writeQueryString,
                        RequestEncoder.encodeEdges(edges, checkNodes, false)),
                json -> ResponseDecoder.decodeComponents(json, checkCount));
    }

    public CompletableFuture<EdgeWriteResult> writeEdgesSkippingPlaceholders(
            List<Edge> edges, List<String> checkNodes) {
        int checkCount = checkNodes.size();
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE, "/v1/edges", RequestEncoder.encodeEdges(edges, checkNodes, true)),
                json -> ResponseDecoder.decodeEdgeWrite(json, checkCount));
    }

    public CompletableFuture<Long> writeBans(List<String> nodes, boolean banned) {
        return changeBans(nodes, banned).thenApply(result -> {
            if (!result.skippedNodes().isEmpty()) {
                throw new SkippedNodesException(result);
            }
            return result.version();
        });
    }

    public CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned) {
        List<String> nodesCopy = List.copyOf(nodes);
        long startNanos = System.nanoTime();
        return readVersion()
                .thenCompose(version -> sendBans(nodesCopy, banned, version, System.nanoTime() - startNanos));
    }

    public CompletableFuture<BanResult> changeBans(List<String> nodes, boolean banned, long basedOnVersion) {
        return sendBans(nodes, banned, basedOnVersion, 0);
    }

    public CompletableFuture<Long> readVersion() {
        return send(
                Request.createPost(Kind.READ, "/v1/components", RequestEncoder.encodeNodes(List.of())),
                json -> json.getLong("version"));
    }

    public CompletableFuture<ConnectedResult> readConnected(String first, String second, ReadMode mode) {
        return sendGet(
                () -> appendReadMode(
                        "/v1/connected?a=" + encodeParameter(first) + "&b=" + encodeParameter(second), mode),
                ResponseDecoder::decodeConnected);
    }

    public CompletableFuture<ComponentResult> readComponent(String node, ReadMode mode) {
        return sendGet(
                () -> appendReadMode("/v1/component?node=" + encodeParameter(node), mode),
                ResponseDecoder::decodeComponentResult);
    }

    public CompletableFuture<ComponentsResult> readComponents(List<String> nodes, ReadMode mode) {
        int nodeCount = nodes.size();
        return send(
                Request.createPost(
                        Kind.READ, appendReadMode("/v1/components", mode), RequestEncoder.encodeNodes(nodes)),
                json -> ResponseDecoder.decodeComponents(json, nodeCount));
    }

    public CompletableFuture<Page<String>> readMemberPage(String node, boolean bannedOnly, int limit, ReadMode mode) {
        String filter = bannedOnly ? "&bannedOnly=true" : "";
        return sendGet(
                () -> appendReadMode("/v1/members?node=" + encodeParameter(node) + "&limit=" + limit + filter, mode),
                ResponseDecoder::decodeMemberPage);
    }

    public CompletableFuture<Page<String>> readNextMemberPage(String cursor, int limit) {
        return sendGet(
                () -> "/v1/members?cursor=" + encodeParameter(cursor) + "&limit=" + limit,
                ResponseDecoder::decodeMemberPage);
    }

    public CompletableFuture<Page<VersionedEdge>> readEdgePage(String node, int limit, ReadMode mode) {
        return sendGet(
                () -> appendReadMode("/v1/subgraph?node=" + encodeParameter(node) + "&limit=" + limit, mode),
                ResponseDecoder::decodeEdgePage);
    }

    public CompletableFuture<Page<VersionedEdge>> readNextEdgePage(String cursor, int limit) {
        return sendGet(
                () -> "/v1/subgraph?cursor=" + encodeParameter(cursor) + "&limit=" + limit,
                ResponseDecoder::decodeEdgePage);
    }

    /** Completes when the stream begins. Iterate over the reader on another thread, because that blocks. */
    public CompletableFuture<ExportReader> openExport(ReadMode mode) {
        return openStream(appendReadMode("/v1/export", mode), ExportReader::new);
    }

    public CompletableFuture<ExportReader> openShardExport(int shardId, ReadMode mode) {
        return openStream(appendReadMode("/v1/export?shard=" + shardId, mode), ExportReader::new);
    }

    public CompletableFuture<ComponentExportReader> openComponentExport(ReadMode mode) {
        return openStream(appendReadMode("/v1/export?content=components", mode), ComponentExportReader::new);
    }

    public CompletableFuture<ComponentExportReader> openShardComponentExport(int shardId, ReadMode mode) {
        return openStream(
                appendReadMode("/v1/export?content=components&shard=" + shardId, mode), ComponentExportReader::new);
    }

    public CompletableFuture<Long> writeNodes(List<String> nodes) {
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE, "/v1/nodes" + writeQueryString, RequestEncoder.encodeNodes(nodes)),
                json -> json.getLong("version"));
    }

    public CompletableFuture<Optional<RestoreStatus>> beginRestoreFile(long fileId) {
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE, "/v1/restore/begin-file", RequestEncoder.encodeFileId(fileId)),
                RestoreStatus::decodeField);
    }

    public CompletableFuture<Optional<RestoreStatus>> finishRestoreFiles(long restoreId, List<ExportFile> files) {
        return send(
                Request.createPost(
                        Kind.IDEMPOTENT_WRITE,
                        "/v1/restore/finish-files",
                        RequestEncoder.encodeExportFiles(restoreId, files)),
                RestoreStatus::decodeField);
    }

    public CompletableFuture<Optional<RestoreStatus>> endRestore() {
        return send(
                Request.createWithoutBody(Kind.IDEMPOTENT_WRITE, HttpMethod.DELETE, "/v1/admin/restore"),
                RestoreStatus::decodeField);
    }

    public CompletableFuture<ClusterStatus> getStatus() {
        return sendStatusRequest(Request.createGet("/v1/status"));
    }

    public CompletableFuture<ClusterStatus> getStatus(URI server) {
        return sendStatusRequest(Request.createGet("/v1/status").withServer(ClientOptions.normalizeUrl(server)));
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

    /** basedOnVersion makes the request safe to repeat: a late copy cannot undo a newer decision. */
    private CompletableFuture<BanResult> sendBans(
            List<String> nodes, boolean banned, long basedOnVersion, long elapsedNanos) {
        byte[] requestBody = RequestEncoder.encodeBans(nodes, banned, basedOnVersion);
        return transport
                .send(
                        Request.createPost(Kind.IDEMPOTENT_WRITE, "/v1/bans" + writeQueryString, requestBody),
                        elapsedNanos)
                .thenApply(body -> {
                    JsonObject json = JsonObject.parse(body.bytes());
                    return new BanResult(json.getLong("version"), json.getValues("skippedNodes", String.class));
                });
    }

    private CompletableFuture<ClusterStatus> sendStatusRequest(Request request) {
        return transport.send(request).thenApply(body -> ResponseDecoder.decodeStatus(body.bytes()));
    }

    private <T> CompletableFuture<T> openStream(String target, Function<InputStream, T> createReader) {
        return transport
                .send(Request.createWithoutBody(Kind.STREAMING_READ, HttpMethod.GET, target))
                .thenApply(body -> createReader.apply(body.stream()));
    }

    private <T> CompletableFuture<T> sendGet(Supplier<String> targetEncoder, Function<JsonObject, T> decoder) {
        try {
            return send(Request.createGet(targetEncoder.get()), decoder);
        } catch (StitchgraphException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private <T> CompletableFuture<T> send(Request request, Function<JsonObject, T> decoder) {
        return transport.send(request).thenApply(body -> decoder.apply(JsonObject.parse(body.bytes())));
    }
}
