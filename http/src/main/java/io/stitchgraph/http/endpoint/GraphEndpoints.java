package io.stitchgraph.http.endpoint;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.http.call.GraphCalls;
import io.stitchgraph.http.call.Read;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.SearchRequests;
import io.stitchgraph.http.request.Times;
import io.stitchgraph.http.transport.Exchange;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.VersionTime;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The writes, reads, listings and export of the API. Stateless; each method runs on the exchange's HTTP thread. */
public final class GraphEndpoints {
    private static final int DEFAULT_HUB_LIMIT = 20;

    private static final Read.Format<Connected> CONNECTED = GraphJson.createReadFormat(
            Connected::stamp, _ -> 1, (json, result) -> json.writeBooleanField("connected", result.connected()));
    private static final Read.Format<Components> COMPONENT = GraphJson.createReadFormat(
            Components::stamp,
            _ -> 1,
            (json, result) -> GraphJson.writeNodeFields(json, result.nodes().getFirst()));
    private static final Read.Format<Components> COMPONENTS = GraphJson.createReadFormat(
            Components::stamp, result -> result.nodes().size(), GraphJson::writeComponentsField);
    private static final Read.Format<PathResult> PATH = GraphJson.createReadFormat(
            PathResult::stamp, _ -> 1, (json, result) -> SearchJson.writePathFields(json, result.path()));
    private static final Read.Format<Page<byte[]>> MEMBERS =
            GraphJson.createReadFormat(Page::stamp, page -> page.items().size(), GraphJson::writeMemberPageFields);
    private static final Read.Format<Page<VersionedEdge>> EDGES =
            GraphJson.createReadFormat(Page::stamp, page -> page.items().size(), GraphJson::writeEdgePageFields);
    private static final Read.Format<Page<BanEvent>> BAN_CHANGES =
            GraphJson.createReadFormat(Page::stamp, page -> page.items().size(), GraphJson::writeBanChangePageFields);

    private static final GraphRequests PERMISSIVE_REQUESTS = new GraphRequests(KeyValidator.ALLOWING_PLACEHOLDERS);

    private final GraphService service;
    private final GraphCalls calls;
    private final ClusterIdentity cluster;
    private final GraphRequests requests;

    public GraphEndpoints(GraphService service, GraphCalls calls, ClusterIdentity cluster) {
        this.service = service;
        this.cluster = cluster;
        this.calls = calls;
        requests = calls.requests;
    }

    void writeEdges(Query query, Exchange exchange) {
        exchange.reserveEdgeWrite();
        GraphRequests parser = query.getBoolean("allowPlaceholders") ? PERMISSIVE_REQUESTS : requests;
        exchange.scanOrParseBody(
                parser::scanEdgeWrite,
                parser::parseEdgeWrite,
                write -> calls.writeEdges(
                        exchange,
                        write,
                        result -> exchange.respondWithFields(
                                result.components().nodes().size(),
                                json -> GraphJson.writeEdgeWriteFields(json, write, result))));
    }

    void writeBans(Query query, Exchange exchange) {
        exchange.reserveEdgeWrite();
        boolean allowPlaceholders = query.getBoolean("allowPlaceholders");
        exchange.parseBody(
                reader -> requests.parseBanWrite(reader, exchange.getIdempotencyKey()),
                write -> calls.writeBans(
                        exchange,
                        write,
                        allowPlaceholders,
                        result -> exchange.respondWithFields(
                                1 + result.skippedKeys().size(),
                                json -> GraphJson.writeBanWriteFields(json, write, result))));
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
        calls.readConnected(exchange, query.getKey("a"), query.getKey("b"), query.getReadMode(), CONNECTED);
    }

    void readComponent(Query query, Exchange exchange) {
        calls.readComponent(exchange, query.getKey("node"), query.getReadMode(), COMPONENT);
    }

    void readComponents(Query query, Exchange exchange) {
        exchange.parseBody(
                requests::parseComponentsRead,
                keys -> calls.readComponents(exchange, keys, query.getReadMode(), COMPONENTS));
    }

    void findPath(Query query, Exchange exchange) {
        exchange.parseBody(
                SearchRequests::parsePathQuery,
                pathQuery -> calls.findPath(exchange, pathQuery, query.getReadMode(), PATH));
    }

    void listMembers(Query query, Exchange exchange) {
        readPage(query, exchange, MEMBERS, service::listMembers);
    }

    void listEdges(Query query, Exchange exchange) {
        readPage(query, exchange, EDGES, service::listEdges);
    }

    void listNeighbors(Query query, Exchange exchange) {
        readPage(query, exchange, EDGES, service::listNeighbors);
    }

    void listBanChanges(Query query, Exchange exchange) {
        readPage(query, exchange, BAN_CHANGES, service::listBanChanges);
    }

    void findVersion(Query query, Exchange exchange) {
        Consumer<VersionTime> respond = result -> exchange.respondWithFields(1, json -> {
            json.writeNumberField("version", result.version());
            json.writeStringField("time", Times.formatTime(result.epochMillis()));
        });
        if (query.hasParameter("time")) {
            query.refuseCombination("time", "version");
            calls.findVersion(exchange, Times.parseTime("time", query.getString("time")), respond);
        } else {
            ReadMode mode = query.getReadMode();
            exchange.callService(callback -> service.readTime(mode, query.getTimeoutMillis(), callback), respond);
        }
    }

    void readChanges(Query query, Exchange exchange) {
        if (query.hasParameter("cursor")) {
            query.refuseCombination("cursor", "afterVersion");
        }
        var changeQuery = new ChangeQuery(
                query.hasParameter("afterVersion") ? query.getLong("afterVersion", 0, Query.MAX_VERSION, 0) : null,
                query.hasParameter("cursor") ? query.getString("cursor") : null,
                (int) query.getLong("limit", 1, ChangeQuery.MAX_LIMIT, ChangeQuery.DEFAULT_LIMIT),
                query.getLong("waitMillis", 0, ChangeQuery.MAX_WAIT_MILLIS, 0));
        calls.readChanges(
                exchange,
                changeQuery,
                page -> exchange.respondWithFields(
                        page.events().size(), json -> ChangeJson.writePageFields(json, page)));
    }

    void listHubs(Query query, Exchange exchange) {
        int limit = (int) query.getLong("limit", 1, Hubs.MAX_LIMIT, DEFAULT_HUB_LIMIT);
        Hubs.Order order = switch (query.hasParameter("order") ? query.getString("order") : "degree") {
            case "degree" -> Hubs.Order.DEGREE;
            case "growth" -> Hubs.Order.GROWTH;
            default -> throw ApiException.createInvalidArgument("order must be degree or growth");
        };
        Read.Format<Hubs> format = GraphJson.createReadFormat(
                Hubs::stamp,
                result -> result.hubs().size(),
                (json, result) -> GraphJson.writeHubFields(json, result, order));
        Read.start(
                exchange,
                query.getReadMode(),
                format,
                (mode, timeoutMillis, callback) -> service.readHubs(order, limit, mode, timeoutMillis, callback));
    }

    void exportGraph(Query query, Exchange exchange) {
        ReadMode mode = query.getReadMode();
        Integer shardId = query.hasParameter("shard") ? (int) query.getLong("shard", 0, Integer.MAX_VALUE, 0) : null;
        ExportStream.Content content = switch (query.hasParameter("content") ? query.getString("content") : "graph") {
            case "graph" -> ExportStream.Content.GRAPH;
            case "components" -> ExportStream.Content.COMPONENTS;
            case "keys" -> ExportStream.Content.KEYS;
            case "salvage" -> ExportStream.Content.SALVAGE;
            default -> throw ApiException.createInvalidArgument("content must be graph, components, keys or salvage");
        };
        if (content == ExportStream.Content.SALVAGE && shardId == null) {
            throw ApiException.createInvalidArgument("content=salvage needs shard");
        }
        Increment increment = parseIncrement(query, content);
        exchange.getReservation().reserveExport();
        new ExportStream(service, exchange, query.getTimeoutMillis(), cluster, shardId, increment).start(content, mode);
    }

    private static @Nullable Increment parseIncrement(Query query, ExportStream.Content content) {
        if (!query.hasParameter("afterVersion")) {
            if (query.hasParameter("part")) {
                throw ApiException.createInvalidArgument("part needs afterVersion");
            }
            return null;
        }
        if (content != ExportStream.Content.GRAPH
                && (content != ExportStream.Content.KEYS || query.hasParameter("part"))) {
            throw ApiException.createInvalidArgument("afterVersion needs content=graph, or content=keys without part");
        }
        long afterVersion = query.getLong("afterVersion", 0, Query.MAX_VERSION, 0);
        return switch (query.hasParameter("part") ? query.getString("part") : "all") {
            case "all" -> new Increment(afterVersion, /* hasHead= */ true, /* hasTail= */ true);
            case "head" -> new Increment(afterVersion, /* hasHead= */ true, /* hasTail= */ false);
            case "tail" -> new Increment(afterVersion, /* hasHead= */ false, /* hasTail= */ true);
            default -> throw ApiException.createInvalidArgument("part must be all, head or tail");
        };
    }

    private <T> void readPage(
            Query query, Exchange exchange, Read.Format<Page<T>> format, GraphCalls.Listing<T> listing) {
        int limit = (int) query.getLong("limit", 1, GraphCalls.MAX_PAGE_LIMIT, GraphCalls.DEFAULT_PAGE_LIMIT);
        calls.readPage(exchange, parseListingStart(query), limit, query.getReadMode(), format, listing);
    }

    private Function<ReadMode, ListingStart> parseListingStart(Query query) {
        if (query.hasParameter("cursor")) {
            query.refuseCombination("cursor", "node", "componentId", "version", "maxLagMillis");
            // Generated clients send the default value of every parameter. The cursor carries the filter.
            if (query.getBoolean("bannedOnly")) {
                query.refuseCombination("cursor", "bannedOnly");
            }
            var cursor = new ListingStart.Cursor(query.getString("cursor"));
            return _ -> cursor;
        }
        boolean bannedOnly = query.getBoolean("bannedOnly");
        if (query.hasParameter("componentId")) {
            query.refuseCombination("componentId", "node");
            String componentId = query.getString("componentId");
            return mode -> new ListingStart.ComponentId(componentId, bannedOnly, mode);
        }
        byte[] key = query.getKey("node");
        return mode -> new ListingStart.Node(key, bannedOnly, mode);
    }
}
