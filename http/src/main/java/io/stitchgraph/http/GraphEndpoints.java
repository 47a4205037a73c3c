package io.stitchgraph.http;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** The writes, reads, listings and export of the API. Stateless; each method runs on the exchange's HTTP thread. */
final class GraphEndpoints {
    private static final int DEFAULT_PAGE_LIMIT = 1_000;
    private static final int MAX_PAGE_LIMIT = 100_000;

    /** The memory that the result and the response take for each requested node, besides its key. */
    private static final int RESULT_BYTES_PER_NODE = 160;

    private static final Read.Format<Connected> CONNECTED = new Read.Format<>(
            Connected::stamp, _ -> 1, (json, result) -> json.writeBooleanField("connected", result.connected()));
    private static final Read.Format<Components> COMPONENT = new Read.Format<>(
            Components::stamp,
            _ -> 1,
            (json, result) -> GraphJson.writeNodeFields(json, result.nodes().getFirst()));
    private static final Read.Format<Components> COMPONENTS =
            new Read.Format<>(Components::stamp, result -> result.nodes().size(), GraphJson::writeComponentsField);
    private static final Read.Format<Page<byte[]>> MEMBERS =
            new Read.Format<>(Page::stamp, page -> page.items().size(), GraphJson::writeMemberPageFields);
    private static final Read.Format<Page<VersionedEdge>> EDGES =
            new Read.Format<>(Page::stamp, page -> page.items().size(), GraphJson::writeEdgePageFields);

    private static final GraphRequests PERMISSIVE_REQUESTS = new GraphRequests(KeyValidator.ALLOWING_PLACEHOLDERS);

    private final GraphService service;
    private final StoredKeyCheck storedKeyCheck;
    private final ClusterIdentity cluster;
    private final GraphRequests requests;
    private final ScanQueue largePages;
    private final ScanQueue exportChunks;

    GraphEndpoints(GraphService service, EventLoop protocolLoop, KeyValidator validator, ClusterIdentity cluster) {
        this.service = service;
        this.cluster = cluster;
        storedKeyCheck = new StoredKeyCheck(service, validator);
        requests = new GraphRequests(validator);
        largePages = new ScanQueue(protocolLoop);
        exportChunks = new ScanQueue(protocolLoop);
    }

    void writeEdges(Query query, Exchange exchange) {
        exchange.reserveEdgeWrite();
        GraphRequests parser = query.getBoolean("allowPlaceholders") ? PERMISSIVE_REQUESTS : requests;
        exchange.scanOrParseBody(parser::scanEdgeWrite, parser::parseEdgeWrite, write -> {
            List<byte[]> checkKeys = Objects.requireNonNullElse(write.checkKeys(), List.of());
            List<Edge> edges = write.edges();
            long timeoutMillis = query.getTimeoutMillis();
            reserveResults(exchange, checkKeys);
            exchange.<Components>callService(
                    callback -> {
                        if (edges.isEmpty()) {
                            service.readComponents(checkKeys, ReadMode.FRESH, timeoutMillis, callback);
                        } else {
                            service.writeEdges(edges, checkKeys, timeoutMillis, callback);
                        }
                    },
                    result -> exchange.respondWithFields(
                            checkKeys.size(), json -> GraphJson.writeEdgeWriteFields(json, write, result)));
        });
    }

    void writeBans(Query query, Exchange exchange) {
        boolean allowPlaceholders = query.getBoolean("allowPlaceholders");
        exchange.parseBody(requests::parseBanWrite, write -> {
            if (allowPlaceholders) {
                submitBans(query, exchange, write);
            } else if (write.banned()) {
                requests.refusePlaceholders("nodes", write.keys());
                submitBans(query, exchange, write);
            } else {
                storedKeyCheck.checkKeys(
                        query,
                        exchange,
                        write.keys(),
                        GraphEndpoints::formatNodeField,
                        () -> submitBans(query, exchange, write));
            }
        });
    }

    /** Without basedOnVersion, a request that its client has given up could undo a later decision, so it must not start. */
    private void submitBans(Query query, Exchange exchange, GraphRequests.BanWrite write) {
        if (write.basedOnVersion().isPresent()) {
            startBanWrite(query, exchange, write);
            return;
        }
        exchange.checkPeerClosed(isClosed -> {
            if (isClosed) {
                throw ApiException.createInvalidArgument(
                        "the client closed the connection before the write began; keep it open or send basedOnVersion");
            }
            startBanWrite(query, exchange, write);
        });
    }

    private void startBanWrite(Query query, Exchange exchange, GraphRequests.BanWrite write) {
        long timeoutMillis = query.getTimeoutMillis();
        exchange.<BanResult>callService(
                callback -> {
                    long remainingMillis = timeoutMillis - exchange.getElapsedMillis();
                    if (remainingMillis <= 0) {
                        callback.handleFailure(
                                ErrorCode.DEADLINE_EXCEEDED, "timeoutMillis=" + timeoutMillis + " passed");
                    } else {
                        service.writeBans(
                                write.keys(), write.banned(), write.basedOnVersion(), remainingMillis, callback);
                    }
                },
                result -> exchange.respondWithFields(1 + result.skippedKeys().size(), json -> {
                    json.writeNumberField("version", result.version());
                    if (write.basedOnVersion().isPresent()) {
                        json.writeArrayFieldStart("skippedNodes");
                        for (byte[] key : result.skippedKeys()) {
                            json.writeUTF8String(key, 0, key.length);
                        }
                        json.writeEndArray();
                    }
                }));
    }

    void writeNodes(Query query, Exchange exchange) {
        boolean allowPlaceholders = query.getBoolean("allowPlaceholders");
        exchange.parseBody(requests::parseComponentsRead, keys -> {
            if (keys.isEmpty()) {
                throw ApiException.createInvalidArgument(
                        "nodes must have 1 to " + GraphRequests.MAX_ITEM_COUNT + " items");
            }
            if (!allowPlaceholders) {
                requests.refusePlaceholders("nodes", keys);
            }
            exchange.<Long>callService(
                    callback -> service.writeNodes(keys, query.getTimeoutMillis(), callback),
                    version -> exchange.respondWithFields(1, json -> json.writeNumberField("version", version)));
        });
    }

    void readConnected(Query query, Exchange exchange) {
        byte[] first = query.getKey("a");
        byte[] second = query.getKey("b");
        Read.Call<Connected> call =
                (mode, timeoutMillis, callback) -> service.readConnected(first, second, mode, timeoutMillis, callback);
        storedKeyCheck.checkKeys(
                query,
                exchange,
                List.of(first, second),
                index -> index == 0 ? "a" : "b",
                () -> Read.start(exchange, query.getReadMode(), query.getTimeoutMillis(), CONNECTED, call));
    }

    void readComponent(Query query, Exchange exchange) {
        List<byte[]> keys = List.of(query.getKey("node"));
        storedKeyCheck.checkKeys(query, exchange, keys, _ -> "node", () -> readNodes(query, exchange, keys, COMPONENT));
    }

    void readComponents(Query query, Exchange exchange) {
        exchange.parseBody(requests::parseComponentsRead, keys -> {
            reserveResults(exchange, keys);
            storedKeyCheck.checkKeys(
                    query,
                    exchange,
                    keys,
                    GraphEndpoints::formatNodeField,
                    () -> readNodes(query, exchange, keys, COMPONENTS));
        });
    }

    void listMembers(Query query, Exchange exchange) {
        readPage(query, exchange, MEMBERS, service::listMembers);
    }

    void listEdges(Query query, Exchange exchange) {
        readPage(query, exchange, EDGES, service::listEdges);
    }

    void exportGraph(Query query, Exchange exchange) {
        ReadMode mode = query.getReadMode();
        Integer shardId = query.hasParameter("shard") ? (int) query.getLong("shard", 0, Integer.MAX_VALUE, 0) : null;
        String content = query.hasParameter("content") ? query.getString("content") : "graph";
        if (!content.equals("graph") && !content.equals("components")) {
            throw ApiException.createInvalidArgument("content must be graph or components");
        }
        exchange.getReservation().reserveExport();
        new ExportStream(service, exportChunks, exchange, query.getTimeoutMillis(), cluster, shardId)
                .start(content.equals("components"), mode);
    }

    private void readNodes(Query query, Exchange exchange, List<byte[]> keys, Read.Format<Components> format) {
        Read.start(
                exchange,
                query.getReadMode(),
                query.getTimeoutMillis(),
                format,
                (mode, timeoutMillis, callback) -> service.readComponents(keys, mode, timeoutMillis, callback));
    }

    private <T> void readPage(Query query, Exchange exchange, Read.Format<Page<T>> format, Listing<T> listing) {
        int limit = (int) query.getLong("limit", 1, MAX_PAGE_LIMIT, DEFAULT_PAGE_LIMIT);
        Function<ReadMode, ListingStart> start = parseListingStart(query);
        exchange.getReservation().reserveListing(limit);
        Read.Call<Page<T>> call = (mode, timeoutMillis, callback) -> {
            ScanQueue.Scan<Page<T>> scan =
                    (millis, receiver) -> listing.start(start.apply(mode), limit, millis, receiver);
            if (limit <= Admission.MAX_SMALL_LISTING_LIMIT) {
                scan.start(timeoutMillis, callback);
            } else {
                largePages.submitScan(timeoutMillis, callback, scan);
            }
        };
        List<byte[]> keys = query.hasParameter("cursor") ? List.of() : List.of(query.getKey("node"));
        storedKeyCheck.checkKeys(
                query,
                exchange,
                keys,
                _ -> "node",
                () -> Read.start(exchange, query.getReadMode(), query.getTimeoutMillis(), format, call));
    }

    private Function<ReadMode, ListingStart> parseListingStart(Query query) {
        if (query.hasParameter("cursor")) {
            query.refuseCombination("cursor", "node", "version", "maxLagMillis");
            // Generated clients send the default value of every parameter. The cursor carries the filter.
            if (query.getBoolean("bannedOnly")) {
                query.refuseCombination("cursor", "bannedOnly");
            }
            var cursor = new ListingStart.Cursor(query.getString("cursor"));
            return _ -> cursor;
        }
        byte[] key = query.getKey("node");
        boolean bannedOnly = query.getBoolean("bannedOnly");
        return mode -> new ListingStart.Node(key, bannedOnly, mode);
    }

    private static String formatNodeField(int index) {
        return "nodes[" + index + "]";
    }

    private static void reserveResults(Exchange exchange, List<byte[]> keys) {
        exchange.getReservation().reserveBytes((long) keys.size() * RESULT_BYTES_PER_NODE);
    }

    private interface Listing<T> {
        void start(ListingStart start, int limit, long timeoutMillis, Callback<Page<T>> callback);
    }
}
