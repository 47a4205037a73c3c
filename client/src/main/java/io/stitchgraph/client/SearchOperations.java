package io.stitchgraph.client;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that search, each with its form in both protocols. Their lists are immutable. */
final class SearchOperations {
    private static final int SEARCH_WEIGHT = 4;

    private SearchOperations() {}

    /** Searches a banned node if target is null. */
    record FindPath(List<String> nodes, @Nullable String target, SearchOptions options, ReadMode mode)
            implements StreamOperation<PathResult> {
        @Override
        public String getName() {
            return target == null ? "findPathToBan" : "findPath";
        }

        @Override
        public Request.Kind getKind() {
            return Request.Kind.READ;
        }

        @Override
        public Request encodeRequest() {
            byte[] body = RequestEncoder.encodeObject(json -> {
                RequestEncoder.writeStrings(json, "nodes", nodes);
                if (target != null) {
                    json.writeStringField("target", target);
                }
                SearchCodec.writeOptionFields(json, options);
            });
            return Request.createPost(getKind(), RequestEncoder.appendReadMode("/v1/paths", mode), body);
        }

        @Override
        public PathResult decodeBody(Call.Body body) {
            JsonObject json = JsonObject.parse(body.bytes());
            return new PathResult(
                    SearchCodec.decodePath(json), json.getLong("version"), ResponseDecoder.getLagMillis(json));
        }

        @Override
        public boolean isStreamable() {
            return nodes.size() <= Operations.MAX_STREAMED_ITEMS
                    && MessageCodec.isEncodable(nodes)
                    && (target == null || MessageCodec.isEncodable(target))
                    && MessageCodec.isEncodable(mode)
                    && SearchCodec.isEncodable(options);
        }

        @Override
        public @Nullable String findRoutingKey() {
            return nodes.isEmpty() ? null : nodes.get(0);
        }

        @Override
        public int getWeight() {
            return SEARCH_WEIGHT;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            var message = io.stitchgraph.schema.FindPath.newBuilder()
                    .addAllNodes(MessageCodec.encodeKeys(nodes))
                    .setLimits(SearchCodec.encodeOptions(options))
                    .setMode(MessageCodec.encodeMode(mode));
            if (target != null) {
                message.setTarget(ByteString.copyFromUtf8(target));
            }
            writer.writeMessage(io.stitchgraph.schema.Request.FIND_PATH_FIELD_NUMBER, message.build());
        }

        @Override
        public PathResult decodeMessage(Response response) {
            MessageCodec.requireResult(response, Response.ResultCase.PATH_RESULT);
            var result = response.getPathResult();
            return new PathResult(SearchCodec.decodePath(result.getPath()), result.getVersion(), result.getLagMillis());
        }
    }

    /** start is a cursor if isCursor, which requires a fresh mode, and otherwise the node's key. */
    record ReadNeighborPage(String start, boolean isCursor, int limit, ReadMode mode)
            implements StreamOperation<Page<VersionedEdge>> {
        @Override
        public String getName() {
            return "readNeighborPage";
        }

        @Override
        public Request.Kind getKind() {
            return Request.Kind.READ;
        }

        @Override
        public Request encodeRequest() {
            return Request.createGet(RequestEncoder.appendReadMode(
                    "/v1/neighbors?" + (isCursor ? "cursor=" : "node=") + RequestEncoder.encodeParameter(start)
                            + "&limit=" + limit,
                    mode));
        }

        @Override
        public Page<VersionedEdge> decodeBody(Call.Body body) {
            return ResponseDecoder.decodeEdgePage(JsonObject.parse(body.bytes()));
        }

        @Override
        public boolean isStreamable() {
            return limit > 0
                    && limit <= Operations.MAX_STREAMED_ITEMS
                    && MessageCodec.isEncodable(start)
                    && MessageCodec.isEncodable(mode);
        }

        @Override
        public @Nullable String findRoutingKey() {
            return isCursor ? null : start;
        }

        @Override
        public int getWeight() {
            return SEARCH_WEIGHT;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            var message = io.stitchgraph.schema.ListNeighbors.newBuilder().setLimit(limit);
            if (isCursor) {
                message.setCursor(start);
            } else {
                message.setNode(ByteString.copyFromUtf8(start)).setMode(MessageCodec.encodeMode(mode));
            }
            writer.writeMessage(io.stitchgraph.schema.Request.LIST_NEIGHBORS_FIELD_NUMBER, message.build());
        }

        @Override
        public Page<VersionedEdge> decodeMessage(Response response) {
            MessageCodec.requireResult(response, Response.ResultCase.EDGE_PAGE);
            var page = response.getEdgePage();
            return new Page<>(
                    page.getComponentId().isEmpty() ? null : page.getComponentId(),
                    page.getSize(),
                    SearchCodec.decodeEdges(page.getEdgesList()),
                    page.getNextCursor().isEmpty() ? null : page.getNextCursor(),
                    page.getVersion(),
                    page.getLagMillis());
        }
    }

    /** Adds the search of the nearest ban to write. */
    record WriteAndSearch(Operations.WriteEdges<EdgeWriteResult> write, SearchOptions options, ReadMode edgeMode)
            implements StreamOperation<CheckResult> {
        @Override
        public String getName() {
            return write.getName();
        }

        @Override
        public Request.Kind getKind() {
            return write.getKind();
        }

        @Override
        public Request encodeRequest() {
            if (edgeMode instanceof ReadMode.Pinned) {
                throw new StitchgraphException(ErrorCode.INVALID_ARGUMENT, "edgeMode must be fresh or stale");
            }
            return write.encodeRequest(json -> {
                json.writeObjectFieldStart("nearestBan");
                SearchCodec.writeOptionFields(json, options);
                if (edgeMode instanceof ReadMode.Stale stale) {
                    json.writeNumberField("maxLagMillis", stale.maxLagMillis());
                }
                json.writeEndObject();
            });
        }

        @Override
        public CheckResult decodeBody(Call.Body body) {
            JsonObject json = JsonObject.parse(body.bytes());
            return createResult(write.decodeJson(json), json.getObjects("components", SearchCodec::decodeNearestBan));
        }

        @Override
        public boolean isStreamable() {
            return write.isStreamable()
                    && SearchCodec.isEncodable(options)
                    && MessageCodec.isEncodable(edgeMode)
                    && !(edgeMode instanceof ReadMode.Pinned);
        }

        @Override
        public @Nullable String findRoutingKey() {
            return write.findRoutingKey();
        }

        @Override
        public int getWeight() {
            return SEARCH_WEIGHT;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            var query =
                    io.stitchgraph.schema.NearestBanQuery.newBuilder().setLimits(SearchCodec.encodeOptions(options));
            if (edgeMode instanceof ReadMode.Stale stale) {
                query.setMaxLagMillis((int) stale.maxLagMillis());
            }
            int start = writer.startMessage(io.stitchgraph.schema.Request.WRITE_EDGES_FIELD_NUMBER);
            write.encodeFields(writer);
            writer.writeMessage(io.stitchgraph.schema.WriteEdges.NEAREST_BAN_FIELD_NUMBER, query.build())
                    .finishMessage(start);
        }

        @Override
        public CheckResult decodeMessage(Response response) {
            return createResult(
                    write.decodeMessage(response),
                    response.getEdgesWritten().getComponentsList().stream()
                            .map(SearchCodec::decodeNearestBan)
                            .toList());
        }

        private static CheckResult createResult(EdgeWriteResult result, List<NearestBan> nearestBans) {
            return new CheckResult(result.components(), nearestBans, result.version(), result.skippedEdges());
        }
    }
}
