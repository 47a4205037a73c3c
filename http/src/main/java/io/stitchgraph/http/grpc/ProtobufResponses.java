package io.stitchgraph.http.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.http.call.Read;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.schema.BansWritten;
import io.stitchgraph.schema.EdgesWritten;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Encodes the responses of a stream, each with its gRPC prefix. Thread-safe. */
final class ProtobufResponses {
    private ProtobufResponses() {}

    static ByteBuf encodeEdgeWrite(long id, GraphRequests.EdgeWrite write, CheckResult check) {
        Components result = check.components();
        var written = EdgesWritten.newBuilder().setVersion(result.stamp().version());
        for (int index = 0; index < result.nodes().size(); index++) {
            NodeState.Builder node = convertNode(result.nodes().get(index));
            written.addComponents(
                    check.nearestBans().isEmpty()
                            ? node
                            : node.setNearestBan(
                                    convertNearestBan(check.nearestBans().get(index))));
        }
        if (write.skippedIndexes() != null || !result.skippedEdges().isEmpty()) {
            written.addAllSkippedEdges(write.listSkippedIndexes(result.skippedEdges()));
        }
        return encodeResponse(id, Response.newBuilder().setEdgesWritten(written));
    }

    static ByteBuf encodeBanWrite(long id, BanResult result) {
        var written = BansWritten.newBuilder().setVersion(result.version());
        result.skippedKeys().forEach(key -> written.addSkippedNodes(UnsafeByteOperations.unsafeWrap(key)));
        result.blockedKeys().forEach(key -> written.addBlockedNodes(UnsafeByteOperations.unsafeWrap(key)));
        return encodeResponse(id, Response.newBuilder().setBansWritten(written));
    }

    static Read.Format<Connected> createConnectedFormat(long id) {
        return new Read.Format<>(_ -> 1, (result, lagMeter) -> {
            var connected = io.stitchgraph.schema.Connected.newBuilder()
                    .setConnected(result.connected())
                    .setVersion(result.stamp().version());
            long lagMillis = lagMeter.applyAsLong(result.stamp());
            if (lagMillis != ReadStamp.NO_LAG) {
                connected.setLagMillis((int) lagMillis);
            }
            return encodeResponse(id, Response.newBuilder().setConnected(connected));
        });
    }

    static Read.Format<Components> createComponentsFormat(long id) {
        return new Read.Format<>(result -> result.nodes().size(), (result, lagMeter) -> {
            var components = io.stitchgraph.schema.Components.newBuilder()
                    .setVersion(result.stamp().version());
            result.nodes().forEach(node -> components.addComponents(convertNode(node)));
            long lagMillis = lagMeter.applyAsLong(result.stamp());
            if (lagMillis != ReadStamp.NO_LAG) {
                components.setLagMillis((int) lagMillis);
            }
            return encodeResponse(id, Response.newBuilder().setComponents(components));
        });
    }

    static Read.Format<PathResult> createPathFormat(long id) {
        return new Read.Format<>(_ -> 1, (result, lagMeter) -> {
            var message = io.stitchgraph.schema.PathResult.newBuilder()
                    .setPath(convertPath(result.path()))
                    .setVersion(result.stamp().version());
            long lagMillis = lagMeter.applyAsLong(result.stamp());
            if (lagMillis != ReadStamp.NO_LAG) {
                message.setLagMillis((int) lagMillis);
            }
            return encodeResponse(id, Response.newBuilder().setPathResult(message));
        });
    }

    static ByteBuf encodeError(long id, ApiException refusal) {
        return encodeResponse(
                id,
                Response.newBuilder()
                        .setError(io.stitchgraph.schema.Error.newBuilder()
                                .setCode(refusal.getError().name())
                                .setMessage(String.valueOf(refusal.getMessage()))));
    }

    static byte[] encodeMessage(Response response) {
        int length = response.getSerializedSize();
        byte[] bytes = new byte[GrpcStream.PREFIX_BYTES + length];
        ByteBuffer.wrap(bytes).putInt(1, length);
        try {
            response.writeTo(CodedOutputStream.newInstance(bytes, GrpcStream.PREFIX_BYTES, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    private static ByteBuf encodeResponse(long id, Response.Builder response) {
        return Unpooled.wrappedBuffer(encodeMessage(response.setId(id).build()));
    }

    private static NodeState.Builder convertNode(Components.NodeState node) {
        var state = NodeState.newBuilder()
                .setBanned(node.banned())
                .setSize(node.size())
                .setBannedCount(node.bannedCount());
        return node.componentId() == null ? state : state.setComponentId(node.componentId());
    }

    private static io.stitchgraph.schema.NearestBan.Builder convertNearestBan(NearestBan nearestBan) {
        var message = io.stitchgraph.schema.NearestBan.newBuilder();
        return switch (nearestBan) {
            case NearestBan.Answer(GraphPath path, ReadStamp edgeStamp) ->
                message.setPath(convertPath(path))
                        .setEdgeVersion(edgeStamp.version())
                        .setLagMillis((int) edgeStamp.lagMillis());
            case NearestBan.Failure(ErrorCode code, String text) ->
                message.setError(io.stitchgraph.schema.Error.newBuilder()
                        .setCode(code.name())
                        .setMessage(text));
        };
    }

    private static io.stitchgraph.schema.Path.Builder convertPath(GraphPath path) {
        var message = io.stitchgraph.schema.Path.newBuilder()
                .setFound(path.isFound())
                .setSkippedHubCount(path.skippedHubCount());
        path.nodes().forEach(key -> message.addNodes(UnsafeByteOperations.unsafeWrap(key)));
        for (VersionedEdge edge : path.edges()) {
            var pathEdge = message.addEdgesBuilder()
                    .setSource(UnsafeByteOperations.unsafeWrap(edge.edge().source()))
                    .setTarget(UnsafeByteOperations.unsafeWrap(edge.edge().target()))
                    .setType(UnsafeByteOperations.unsafeWrap(edge.edge().type()));
            if (edge.version() != GraphPath.NO_VERSION) {
                pathEdge.setVersion(edge.version());
            }
        }
        return message;
    }
}
