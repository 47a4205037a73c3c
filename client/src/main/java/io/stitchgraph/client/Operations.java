package io.stitchgraph.client;

import static io.stitchgraph.client.MessageCodec.decodeComponents;
import static io.stitchgraph.client.MessageCodec.encodeKeys;
import static io.stitchgraph.client.MessageCodec.encodeMode;
import static io.stitchgraph.client.MessageCodec.isEncodable;
import static io.stitchgraph.client.MessageCodec.requireResult;
import static io.stitchgraph.client.RequestEncoder.appendReadMode;
import static io.stitchgraph.client.RequestEncoder.encodeParameter;
import static io.stitchgraph.schema.ReadComponents.NODES_FIELD_NUMBER;
import static io.stitchgraph.schema.ReadConnected.A_FIELD_NUMBER;
import static io.stitchgraph.schema.ReadConnected.B_FIELD_NUMBER;
import static io.stitchgraph.schema.Request.READ_COMPONENTS_FIELD_NUMBER;
import static io.stitchgraph.schema.Request.READ_CONNECTED_FIELD_NUMBER;
import static io.stitchgraph.schema.Request.WRITE_BANS_FIELD_NUMBER;
import static io.stitchgraph.schema.Request.WRITE_EDGES_FIELD_NUMBER;
import static io.stitchgraph.schema.WriteEdges.CHECK_FIELD_NUMBER;
import static io.stitchgraph.schema.WriteEdges.EDGES_FIELD_NUMBER;
import static io.stitchgraph.schema.WriteEdges.SKIP_INVALID_FIELD_NUMBER;
import static io.stitchgraph.schema.WriteEdges.SKIP_PLACEHOLDERS_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import io.stitchgraph.client.Request.Kind;
import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations of the fraud check, each with its form in both protocols. Their lists are immutable. */
final class Operations {
    /** The most edges and keys of a call on a stream. */
    static final int MAX_STREAMED_ITEMS = 128;

    private static final int MAX_SAMPLED_SOURCES = 16;
    private static final int EDGES_PER_WEIGHT = 8;

    private Operations() {}

    record WriteEdges<T>(
            List<Edge> edges,
            List<String> checkNodes,
            SkipMode skipMode,
            boolean allowPlaceholders,
            Function<EdgeWriteResult, T> converter)
            implements StreamOperation<T> {
        @Override
        public String getName() {
            return "writeEdges";
        }

        @Override
        public Kind getKind() {
            return Kind.IDEMPOTENT_WRITE;
        }

        @Override
        public Request encodeRequest() {
            return encodeRequest(json -> {});
        }

        Request encodeRequest(RequestEncoder.FieldWriter otherFields) {
            return Request.createPost(
                    getKind(),
                    RequestEncoder.appendAllowPlaceholders("/v1/edges", allowPlaceholders),
                    RequestEncoder.encodeEdges(edges, checkNodes, skipMode, otherFields));
        }

        @Override
        public T decodeBody(Call.Body body) {
            return decodeJson(JsonObject.parse(body.bytes()));
        }

        T decodeJson(JsonObject json) {
            ComponentsResult result = ResponseDecoder.decodeComponents(json, checkNodes);
            List<Integer> skippedEdges =
                    json.hasValue("skippedEdges") ? json.getValues("skippedEdges", Integer.class) : List.of();
            return converter.apply(new EdgeWriteResult(result.components(), result.version(), skippedEdges));
        }

        @Override
        public boolean isStreamable() {
            if (allowPlaceholders || edges.size() + checkNodes.size() > MAX_STREAMED_ITEMS) {
                return false;
            }
            for (Edge edge : edges) {
                if (!isEncodable(edge.source()) || !isEncodable(edge.target()) || !isEncodable(edge.type())) {
                    return false;
                }
            }
            return isEncodable(checkNodes);
        }

        /** Returns the most frequent source among the first edges. */
        @Override
        public @Nullable String findRoutingKey() {
            int sampleSize = Math.min(edges.size(), MAX_SAMPLED_SOURCES);
            String mainSource = null;
            int maxCount = 0;
            for (int index = 0; index + maxCount < sampleSize; index++) {
                String source = edges.get(index).source();
                int count = 1;
                for (int laterIndex = index + 1; laterIndex < sampleSize; laterIndex++) {
                    count += source.equals(edges.get(laterIndex).source()) ? 1 : 0;
                }
                if (count > maxCount) {
                    maxCount = count;
                    mainSource = source;
                }
            }
            return mainSource;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            int start = writer.startMessage(WRITE_EDGES_FIELD_NUMBER);
            encodeFields(writer);
            writer.finishMessage(start);
        }

        @Override
        public int getWeight() {
            return 1 + edges.size() / EDGES_PER_WEIGHT;
        }

        void encodeFields(ProtobufWriter writer) {
            for (Edge edge : edges) {
                MessageCodec.encodeEdge(writer, EDGES_FIELD_NUMBER, edge);
            }
            for (String node : checkNodes) {
                writer.writeText(CHECK_FIELD_NUMBER, node);
            }
            if (skipMode != SkipMode.NONE) {
                writer.writeNumber(
                        skipMode == SkipMode.INVALID ? SKIP_INVALID_FIELD_NUMBER : SKIP_PLACEHOLDERS_FIELD_NUMBER, 1);
            }
        }

        @Override
        public T decodeMessage(Response response) {
            requireResult(response, Response.ResultCase.EDGES_WRITTEN);
            var result = response.getEdgesWritten();
            return converter.apply(new EdgeWriteResult(
                    decodeComponents(checkNodes, result.getComponentsList()),
                    result.getVersion(),
                    List.copyOf(result.getSkippedEdgesList())));
        }
    }

    /** With basedOnVersion a late copy cannot undo a newer decision, and with idempotencyKey it is no decision itself. */
    record WriteBans(
            List<String> nodes,
            boolean banned,
            long basedOnVersion,
            boolean allowPlaceholders,
            BanOptions options,
            String idempotencyKey)
            implements StreamOperation<BanResult> {
        WriteBans(
                List<String> nodes,
                boolean banned,
                long basedOnVersion,
                boolean allowPlaceholders,
                BanOptions options) {
            this(
                    nodes,
                    banned,
                    basedOnVersion,
                    allowPlaceholders,
                    options,
                    Objects.requireNonNullElseGet(
                            options.idempotencyKey(), () -> UUID.randomUUID().toString()));
        }

        @Override
        public String getIdempotencyKey() {
            return idempotencyKey;
        }

        @Override
        public String getName() {
            return "writeBans";
        }

        @Override
        public Kind getKind() {
            return Kind.IDEMPOTENT_WRITE;
        }

        @Override
        public Request encodeRequest() {
            return Request.createPost(
                    getKind(),
                    RequestEncoder.appendAllowPlaceholders("/v1/bans", allowPlaceholders),
                    RequestEncoder.encodeBans(nodes, banned, basedOnVersion, options));
        }

        @Override
        public BanResult decodeBody(Call.Body body) {
            return BanResult.decode(JsonObject.parse(body.bytes()));
        }

        @Override
        public boolean isStreamable() {
            return !allowPlaceholders
                    && basedOnVersion >= 0
                    && options.originalTime() == null
                    && options.originalTokenName() == null
                    && (options.reason() == null || isEncodable(options.reason()))
                    && (options.reference() == null || isEncodable(options.reference()))
                    && nodes.size() <= MAX_STREAMED_ITEMS
                    && isEncodable(nodes);
        }

        @Override
        public @Nullable String findRoutingKey() {
            return nodes.isEmpty() ? null : nodes.get(0);
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            writer.writeMessage(
                    WRITE_BANS_FIELD_NUMBER,
                    io.stitchgraph.schema.WriteBans.newBuilder()
                            .addAllNodes(encodeKeys(nodes))
                            .setBanned(banned)
                            .setBasedOnVersion(basedOnVersion)
                            .setIdempotencyKey(idempotencyKey)
                            .setReason(ByteString.copyFromUtf8(getText(options.reason())))
                            .setReference(ByteString.copyFromUtf8(getText(options.reference())))
                            .build());
        }

        private static String getText(@Nullable String text) {
            return Objects.requireNonNullElse(text, "");
        }

        @Override
        public BanResult decodeMessage(Response response) {
            requireResult(response, Response.ResultCase.BANS_WRITTEN);
            var result = response.getBansWritten();
            return new BanResult(
                    result.getVersion(),
                    result.getSkippedNodesList().stream()
                            .map(ByteString::toStringUtf8)
                            .toList(),
                    result.getBlockedNodesList().stream()
                            .map(ByteString::toStringUtf8)
                            .toList());
        }
    }

    record ReadConnected(String first, String second, ReadMode mode) implements StreamOperation<ConnectedResult> {
        @Override
        public String getName() {
            return "readConnected";
        }

        @Override
        public Kind getKind() {
            return Kind.READ;
        }

        @Override
        public Request encodeRequest() {
            return Request.createGet(appendReadMode(
                    "/v1/connected?a=" + encodeParameter(first) + "&b=" + encodeParameter(second), mode));
        }

        @Override
        public ConnectedResult decodeBody(Call.Body body) {
            return ResponseDecoder.decodeConnected(JsonObject.parse(body.bytes()));
        }

        @Override
        public boolean isStreamable() {
            return isEncodable(first) && isEncodable(second) && isEncodable(mode);
        }

        @Override
        public String findRoutingKey() {
            return first;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            int start = writer.startMessage(READ_CONNECTED_FIELD_NUMBER);
            writer.writeText(A_FIELD_NUMBER, first).writeText(B_FIELD_NUMBER, second);
            writer.writeMessage(io.stitchgraph.schema.ReadConnected.MODE_FIELD_NUMBER, encodeMode(mode))
                    .finishMessage(start);
        }

        @Override
        public ConnectedResult decodeMessage(Response response) {
            requireResult(response, Response.ResultCase.CONNECTED);
            var result = response.getConnected();
            return new ConnectedResult(result.getConnected(), result.getVersion(), result.getLagMillis());
        }
    }

    record ReadComponent(String node, ReadMode mode) implements StreamOperation<ComponentResult> {
        @Override
        public String getName() {
            return "readComponent";
        }

        @Override
        public Kind getKind() {
            return Kind.READ;
        }

        @Override
        public Request encodeRequest() {
            return Request.createGet(appendReadMode("/v1/component?node=" + encodeParameter(node), mode));
        }

        @Override
        public ComponentResult decodeBody(Call.Body body) {
            return ResponseDecoder.decodeComponentResult(JsonObject.parse(body.bytes()), node);
        }

        @Override
        public boolean isStreamable() {
            return isEncodable(node) && isEncodable(mode);
        }

        @Override
        public String findRoutingKey() {
            return node;
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            new ReadComponents(List.of(node), mode).encodeMessage(writer);
        }

        @Override
        public ComponentResult decodeMessage(Response response) {
            ComponentsResult result = new ReadComponents(List.of(node), mode).decodeMessage(response);
            return new ComponentResult(result.components().get(0), result.version(), result.lagMillis());
        }
    }

    record ReadComponents(List<String> nodes, ReadMode mode) implements StreamOperation<ComponentsResult> {
        @Override
        public String getName() {
            return nodes.isEmpty() ? "readVersion" : "readComponents";
        }

        @Override
        public Kind getKind() {
            return Kind.READ;
        }

        @Override
        public Request encodeRequest() {
            return Request.createPost(
                    getKind(), appendReadMode("/v1/components", mode), RequestEncoder.encodeNodes(nodes));
        }

        @Override
        public ComponentsResult decodeBody(Call.Body body) {
            return ResponseDecoder.decodeComponents(JsonObject.parse(body.bytes()), nodes);
        }

        @Override
        public boolean isStreamable() {
            return nodes.size() <= MAX_STREAMED_ITEMS && isEncodable(nodes) && isEncodable(mode);
        }

        @Override
        public @Nullable String findRoutingKey() {
            return nodes.isEmpty() ? null : nodes.get(0);
        }

        @Override
        public void encodeMessage(ProtobufWriter writer) {
            int start = writer.startMessage(READ_COMPONENTS_FIELD_NUMBER);
            for (String node : nodes) {
                writer.writeText(NODES_FIELD_NUMBER, node);
            }
            writer.writeMessage(io.stitchgraph.schema.ReadComponents.MODE_FIELD_NUMBER, encodeMode(mode))
                    .finishMessage(start);
        }

        @Override
        public ComponentsResult decodeMessage(Response response) {
            requireResult(response, Response.ResultCase.COMPONENTS);
            var result = response.getComponents();
            return new ComponentsResult(
                    decodeComponents(nodes, result.getComponentsList()), result.getVersion(), result.getLagMillis());
        }
    }
}
