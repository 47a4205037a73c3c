package io.stitchgraph.http.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.http.call.Read;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.schema.BansWritten;
import io.stitchgraph.schema.EdgesWritten;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes the responses of a stream, each with its gRPC prefix. Thread-safe. */
final class ProtobufResponses {
    /** The size of a node, and of the rest of a response. */
    private static final int TYPICAL_PART_BYTES = 44;

    private ProtobufResponses() {}

    static ByteBuf encodeEdgeWrite(long id, GraphRequests.EdgeWrite write, CheckResult check) {
        Components result = check.components();
        ProtobufWriter writer = startResponse(id, result.nodes().size());
        int start = writer.startMessage(Response.EDGES_WRITTEN_FIELD_NUMBER);
        writer.writeNonZero(EdgesWritten.VERSION_FIELD_NUMBER, result.stamp().version());
        for (int index = 0; index < result.nodes().size(); index++) {
            writeNode(
                    writer,
                    EdgesWritten.COMPONENTS_FIELD_NUMBER,
                    result.nodes().get(index),
                    check.nearestBans().isEmpty() ? null : check.nearestBans().get(index));
        }
        List<Integer> skippedIndexes = write.listSkippedIndexes(result.skippedEdges());
        if (!skippedIndexes.isEmpty()) {
            byte[] packedField = EdgesWritten.newBuilder()
                    .addAllSkippedEdges(skippedIndexes)
                    .build()
                    .toByteArray();
            writer.writeRaw(packedField, packedField.length);
        }
        return finishResponse(writer, start);
    }

    static ByteBuf encodeBanWrite(long id, BanResult result) {
        var written = BansWritten.newBuilder().setVersion(result.version());
        result.skippedKeys().forEach(key -> written.addSkippedNodes(UnsafeByteOperations.unsafeWrap(key)));
        result.blockedKeys().forEach(key -> written.addBlockedNodes(UnsafeByteOperations.unsafeWrap(key)));
        return encodeResponse(id, Response.newBuilder().setBansWritten(written));
    }

    static Read.Format<Connected> createConnectedFormat(long id) {
        return new Read.Format<>(_ -> 1, (result, lagMeter) -> {
            ProtobufWriter writer = startResponse(id, 0);
            int start = writer.startMessage(Response.CONNECTED_FIELD_NUMBER);
            writer.writeNonZero(io.stitchgraph.schema.Connected.CONNECTED_FIELD_NUMBER, result.connected() ? 1 : 0)
                    .writeNonZero(
                            io.stitchgraph.schema.Connected.VERSION_FIELD_NUMBER,
                            result.stamp().version());
            writeLag(
                    writer,
                    io.stitchgraph.schema.Connected.LAG_MILLIS_FIELD_NUMBER,
                    lagMeter.applyAsLong(result.stamp()));
            return finishResponse(writer, start);
        });
    }

    static Read.Format<Components> createComponentsFormat(long id) {
        return new Read.Format<>(result -> result.nodes().size(), (result, lagMeter) -> {
            ProtobufWriter writer = startResponse(id, result.nodes().size());
            int start = writer.startMessage(Response.COMPONENTS_FIELD_NUMBER);
            for (Components.NodeState node : result.nodes()) {
                writeNode(writer, io.stitchgraph.schema.Components.COMPONENTS_FIELD_NUMBER, node, null);
            }
            writer.writeNonZero(
                    io.stitchgraph.schema.Components.VERSION_FIELD_NUMBER,
                    result.stamp().version());
            writeLag(
                    writer,
                    io.stitchgraph.schema.Components.LAG_MILLIS_FIELD_NUMBER,
                    lagMeter.applyAsLong(result.stamp()));
            return finishResponse(writer, start);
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

    static ByteBuf encodeVersionTime(long id, VersionTime result) {
        return encodeResponse(
                id,
                Response.newBuilder()
                        .setVersionTime(io.stitchgraph.schema.VersionTime.newBuilder()
                                .setVersion(result.version())
                                .setEpochMillis(result.epochMillis())));
    }

    static Read.Format<Page<byte[]>> createMemberFormat(long id) {
        return new Read.Format<>(page -> page.items().size(), (page, lagMeter) -> {
            var message = io.stitchgraph.schema.MemberPage.newBuilder()
                    .setComponentId(Objects.requireNonNullElse(page.componentId(), ""))
                    .setSize(page.size())
                    .setNextCursor(Objects.requireNonNullElse(page.nextCursor(), ""))
                    .setVersion(page.stamp().version());
            page.items().forEach(key -> message.addMembers(UnsafeByteOperations.unsafeWrap(key)));
            long lagMillis = lagMeter.applyAsLong(page.stamp());
            if (lagMillis != ReadStamp.NO_LAG) {
                message.setLagMillis((int) lagMillis);
            }
            return encodeResponse(id, Response.newBuilder().setMemberPage(message));
        });
    }

    static Read.Format<Page<VersionedEdge>> createEdgePageFormat(long id) {
        return new Read.Format<>(page -> page.items().size(), (page, lagMeter) -> {
            var message = io.stitchgraph.schema.EdgePage.newBuilder()
                    .setComponentId(Objects.requireNonNullElse(page.componentId(), ""))
                    .setSize(page.size())
                    .setNextCursor(Objects.requireNonNullElse(page.nextCursor(), ""))
                    .setVersion(page.stamp().version());
            page.items().forEach(edge -> message.addEdges(convertEdge(edge)));
            long lagMillis = lagMeter.applyAsLong(page.stamp());
            if (lagMillis != ReadStamp.NO_LAG) {
                message.setLagMillis((int) lagMillis);
            }
            return encodeResponse(id, Response.newBuilder().setEdgePage(message));
        });
    }

    static ByteBuf encodeChangePage(long id, ChangePage page) {
        var message = io.stitchgraph.schema.ChangePage.newBuilder()
                .setResolvedVersion(page.resolvedVersion())
                .setLatestVersion(page.latestVersion())
                .setNextCursor(page.nextCursor());
        for (ChangeEvent event : page.events()) {
            var item = message.addEventsBuilder().setKind(event.getKindName()).setVersion(event.version());
            if (event instanceof ChangeEvent.Flagged flagged) {
                item.setPreviousComponentId(page.componentIds().apply(flagged.previousLabel()))
                        .setPreviousSize(flagged.previousSize())
                        .setComponentId(page.componentIds().apply(flagged.label()));
            } else if (event instanceof ChangeEvent.Ban ban) {
                item.setNode(UnsafeByteOperations.unsafeWrap(ban.key())).setBanned(ban.banned());
            }
        }
        return encodeResponse(id, Response.newBuilder().setChangePage(message));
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

    private static ProtobufWriter startResponse(long id, int nodeCount) {
        var writer = new ProtobufWriter(TYPICAL_PART_BYTES * (1 + nodeCount));
        writer.startFrame();
        return writer.writeNumber(Response.ID_FIELD_NUMBER, id);
    }

    /** resultStart is that of the response's one message. */
    private static ByteBuf finishResponse(ProtobufWriter writer, int resultStart) {
        writer.finishMessage(resultStart);
        writer.finishFrame(ProtobufWriter.FRAME_PREFIX_BYTES);
        return Unpooled.wrappedBuffer(writer.getArray()).writerIndex(writer.getLength());
    }

    private static void writeLag(ProtobufWriter writer, int fieldNumber, long lagMillis) {
        if (lagMillis != ReadStamp.NO_LAG) {
            writer.writeNumber(fieldNumber, lagMillis);
        }
    }

    private static void writeNode(
            ProtobufWriter writer, int fieldNumber, Components.NodeState node, @Nullable NearestBan nearestBan) {
        int start = writer.startMessage(fieldNumber);
        if (node.componentId() != null) {
            writer.writeText(NodeState.COMPONENT_ID_FIELD_NUMBER, node.componentId());
        }
        writer.writeNonZero(NodeState.BANNED_FIELD_NUMBER, node.banned() ? 1 : 0)
                .writeNonZero(NodeState.SIZE_FIELD_NUMBER, node.size())
                .writeNonZero(NodeState.BANNED_COUNT_FIELD_NUMBER, node.bannedCount());
        if (nearestBan != null) {
            writer.writeMessage(
                    NodeState.NEAREST_BAN_FIELD_NUMBER,
                    convertNearestBan(nearestBan).build());
        }
        writer.finishMessage(start);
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
                .setReason(path.banNote().reason())
                .setReference(path.banNote().reference())
                .setSkippedHubCount(path.skippedHubCount());
        path.nodes().forEach(key -> message.addNodes(UnsafeByteOperations.unsafeWrap(key)));
        path.edges().forEach(edge -> message.addEdges(convertEdge(edge)));
        return message;
    }

    private static io.stitchgraph.schema.PathEdge.Builder convertEdge(VersionedEdge edge) {
        var message = io.stitchgraph.schema.PathEdge.newBuilder()
                .setSource(UnsafeByteOperations.unsafeWrap(edge.edge().source()))
                .setTarget(UnsafeByteOperations.unsafeWrap(edge.edge().target()))
                .setType(UnsafeByteOperations.unsafeWrap(edge.edge().type()));
        if (edge.version() != GraphPath.NO_VERSION) {
            message.setVersion(edge.version());
        }
        return message;
    }
}
