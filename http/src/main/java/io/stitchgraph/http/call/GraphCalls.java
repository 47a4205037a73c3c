package io.stitchgraph.http.call;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.VersionTime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs the calls that both protocols offer, from a decoded request to its result. Stateless; each method runs on the
 * call's HTTP thread.
 */
public final class GraphCalls {
    public static final int DEFAULT_PAGE_LIMIT = 1_000;
    public static final int MAX_PAGE_LIMIT = 100_000;

    /** The memory that the result and the response take for each requested node, besides its key. */
    private static final int RESULT_BYTES_PER_NODE = 160;

    public final GraphRequests requests;
    public final StoredKeyCheck storedKeyCheck;

    private final GraphService service;

    public GraphCalls(GraphService service, KeyValidator validator) {
        this.service = service;
        storedKeyCheck = new StoredKeyCheck(service, validator);
        requests = new GraphRequests(validator);
    }

    public void writeEdges(ApiCall call, GraphRequests.EdgeWrite write, Consumer<CheckResult> handler) {
        List<byte[]> checkKeys = Objects.requireNonNullElse(write.checkKeys(), List.of());
        List<Edge> edges = write.edges();
        reserveResults(call, checkKeys);
        NearestBanQuery query = write.nearestBan();
        int itemCount = edges.size() + checkKeys.size();
        ServiceLink link =
                query == null ? call.context.selectLink(itemCount) : call.context.selectSearchLink(itemCount);
        if (query != null) {
            var lagMeter = new SearchLagMeter(query.mode());
            call.<CheckResult>callService(
                    link,
                    callback -> link.service()
                            .writeEdgesAndSearch(
                                    edges,
                                    checkKeys,
                                    query,
                                    call.getRemainingMillis(),
                                    lagMeter.wrapCallback(callback)),
                    result -> finishCheck(call, lagMeter.addElapsedTime(result), handler));
            return;
        }
        call.<Components>callService(
                link,
                callback -> {
                    if (edges.isEmpty()) {
                        link.service().readComponents(checkKeys, ReadMode.FRESH, call.getRemainingMillis(), callback);
                    } else {
                        link.service().writeEdges(edges, checkKeys, call.getRemainingMillis(), callback);
                    }
                },
                result -> finishCheck(call, new CheckResult(result, List.of()), handler));
    }

    private static void finishCheck(ApiCall call, CheckResult result, Consumer<CheckResult> handler) {
        call.context.statistics().checkOutcomes.recordCheck(result);
        handler.accept(result);
    }

    public void writeBans(
            ApiCall call, GraphRequests.BanWrite write, boolean allowPlaceholders, Consumer<BanResult> handler) {
        call.addAuditField("banned", write.banned());
        call.addAuditField("nodeCount", write.keys().size());
        if (allowPlaceholders) {
            submitBans(call, write, handler);
        } else if (write.banned()) {
            requests.refusePlaceholders("nodes", write.keys());
            submitBans(call, write, handler);
        } else {
            storedKeyCheck.checkKeys(
                    call,
                    ReadMode.FRESH,
                    write.keys(),
                    GraphCalls::formatNodeField,
                    () -> submitBans(call, write, handler));
        }
    }

    private void submitBans(ApiCall call, GraphRequests.BanWrite write, Consumer<BanResult> handler) {
        var request = new BanRequest(
                write.keys(),
                write.banned(),
                write.basedOnVersion(),
                write.idempotencyKey(),
                write.createNote(call.getTokenName()));
        call.<BanResult>callService(
                callback -> service.writeBans(request, call.getRemainingMillis(), callback), result -> {
                    call.addAuditField("version", result.version());
                    if (!result.blockedKeys().isEmpty()
                            && result.blockedKeys().size()
                                    == write.keys().stream()
                                            .map(ByteBuffer::wrap)
                                            .distinct()
                                            .count()) {
                        // The importer recognizes this text.
                        throw ApiException.createInvalidArgument(
                                "nodes has only blocked nodes, which cannot be banned before /v1/unblocks has ended their blocks");
                    }
                    handler.accept(result);
                });
    }

    public void findVersion(ApiCall call, long epochMillis, Consumer<VersionTime> handler) {
        call.callService(callback -> service.findVersion(epochMillis, call.getRemainingMillis(), callback), handler);
    }

    public void readConnected(ApiCall call, byte[] first, byte[] second, ReadMode mode, Read.Format<Connected> format) {
        ServiceLink link = call.context.selectLink(2);
        Read.Call<Connected> read = (readMode, timeoutMillis, callback) ->
                link.service().readConnected(first, second, readMode, timeoutMillis, callback);
        storedKeyCheck.checkKeys(
                call,
                mode,
                List.of(first, second),
                index -> index == 0 ? "a" : "b",
                () -> Read.start(call, link, mode, format, read));
    }

    public void readComponent(ApiCall call, byte[] key, ReadMode mode, Read.Format<Components> format) {
        List<byte[]> keys = List.of(key);
        storedKeyCheck.checkKeys(call, mode, keys, _ -> "node", () -> readNodes(call, keys, mode, format));
    }

    public void readComponents(ApiCall call, List<byte[]> keys, ReadMode mode, Read.Format<Components> format) {
        reserveResults(call, keys);
        storedKeyCheck.checkKeys(
                call, mode, keys, GraphCalls::formatNodeField, () -> readNodes(call, keys, mode, format));
    }

    public void findPath(ApiCall call, PathQuery query, ReadMode mode, Read.Format<PathResult> format) {
        List<byte[]> keys = new ArrayList<>(query.keys());
        if (query.target() != null) {
            keys.add(query.target());
        }
        Read.Call<PathResult> read =
                (readMode, timeoutMillis, callback) -> service.findPath(query, readMode, timeoutMillis, callback);
        storedKeyCheck.checkKeys(
                call,
                mode,
                keys,
                index -> index < query.keys().size() ? formatNodeField(index) : "target",
                () -> Read.start(call, mode, format, read));
    }

    /** The call's timeout does not include the wait for an event. */
    public void readChanges(ApiCall call, ChangeQuery query, Consumer<ChangePage> handler) {
        call.getReservation().reserveListing(query.limit());
        call.callService(
                callback -> service.readChanges(query, call.getRemainingMillis() + query.waitMillis(), callback),
                handler);
    }

    /** start receives the read mode of each attempt. */
    public void listMembers(
            ApiCall call,
            Function<ReadMode, ListingStart> start,
            int limit,
            ReadMode mode,
            Read.Format<Page<byte[]>> format) {
        readPage(call, start, limit, mode, format, service::listMembers);
    }

    /** Takes the parameters of {@link #listMembers}. */
    public void listNeighbors(
            ApiCall call,
            Function<ReadMode, ListingStart> start,
            int limit,
            ReadMode mode,
            Read.Format<Page<VersionedEdge>> format) {
        readPage(call, start, limit, mode, format, service::listNeighbors);
    }

    public <T> void readPage(
            ApiCall call,
            Function<ReadMode, ListingStart> start,
            int limit,
            ReadMode mode,
            Read.Format<Page<T>> format,
            Listing<T> listing) {
        call.getReservation().reserveListing(limit);
        Read.Call<Page<T>> read = (readMode, timeoutMillis, callback) ->
                listing.start(start.apply(readMode), limit, timeoutMillis, callback);
        List<byte[]> keys = start.apply(mode) instanceof ListingStart.Node node ? List.of(node.key()) : List.of();
        storedKeyCheck.checkKeys(call, mode, keys, _ -> "node", () -> Read.start(call, mode, format, read));
    }

    private void readNodes(ApiCall call, List<byte[]> keys, ReadMode mode, Read.Format<Components> format) {
        ServiceLink link = call.context.selectLink(keys.size());
        Read.start(
                call,
                link,
                mode,
                format,
                (readMode, timeoutMillis, callback) ->
                        link.service().readComponents(keys, readMode, timeoutMillis, callback));
    }

    private static String formatNodeField(int index) {
        return "nodes[" + index + "]";
    }

    private static void reserveResults(ApiCall call, List<byte[]> keys) {
        call.getReservation().reserveBytes((long) keys.size() * RESULT_BYTES_PER_NODE);
    }

    /** A method of the service that reads one page. */
    public interface Listing<T> {
        void start(ListingStart start, int limit, long timeoutMillis, Callback<Page<T>> callback);
    }
}
