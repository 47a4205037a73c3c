package io.stitchgraph.client;

import static io.stitchgraph.schema.Edge.SOURCE_FIELD_NUMBER;
import static io.stitchgraph.schema.Edge.TARGET_FIELD_NUMBER;
import static io.stitchgraph.schema.Edge.TYPE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.ProtobufWriter;
import io.stitchgraph.schema.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the client's records and the parts of the streaming protocol's messages. */
final class MessageCodec {
    /** No valid key or type is longer. */
    private static final int MAX_TEXT_LENGTH = 256;

    private static final int TYPICAL_CALL_BYTES = 320;

    private MessageCodec() {}

    /** An empty type would become the default type, and an unpaired surrogate a '?', which names another node. */
    static boolean isEncodable(@Nullable String text) {
        if (text == null) {
            return false;
        }
        int length = text.length();
        if (length == 0 || length > MAX_TEXT_LENGTH) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return text.codePoints().noneMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE);
            }
        }
        return true;
    }

    static boolean isEncodable(List<String> keys) {
        for (String key : keys) {
            if (!isEncodable(key)) {
                return false;
            }
        }
        return true;
    }

    static boolean isEncodable(ReadMode mode) {
        if (mode instanceof ReadMode.Stale stale) {
            return stale.maxLagMillis() > 0 && stale.maxLagMillis() <= Integer.MAX_VALUE;
        }
        return mode instanceof ReadMode.Pinned pinned ? pinned.version() >= 0 : mode instanceof ReadMode.Fresh;
    }

    /** Returns a Request without its id and timeout. */
    static ProtobufWriter encodeCall(StreamOperation<?> operation, String requestId) {
        var writer = new ProtobufWriter(TYPICAL_CALL_BYTES);
        if (!requestId.isEmpty()) {
            writer.writeText(io.stitchgraph.schema.Request.REQUEST_ID_FIELD_NUMBER, requestId);
        }
        operation.encodeMessage(writer);
        return writer;
    }

    static List<ByteString> encodeKeys(List<String> keys) {
        List<ByteString> encodedKeys = new ArrayList<>(keys.size());
        for (String key : keys) {
            encodedKeys.add(ByteString.copyFromUtf8(key));
        }
        return encodedKeys;
    }

    static void encodeEdge(ProtobufWriter writer, int fieldNumber, Edge edge) {
        int start = writer.startMessage(fieldNumber);
        writer.writeText(SOURCE_FIELD_NUMBER, edge.source()).writeText(TARGET_FIELD_NUMBER, edge.target());
        if (!edge.type().equals(Edge.DEFAULT_TYPE)) {
            writer.writeText(TYPE_FIELD_NUMBER, edge.type());
        }
        writer.finishMessage(start);
    }

    static io.stitchgraph.schema.ReadMode encodeMode(ReadMode mode) {
        var message = io.stitchgraph.schema.ReadMode.newBuilder();
        if (mode instanceof ReadMode.Stale stale) {
            message.setMaxLagMillis((int) stale.maxLagMillis());
        } else if (mode instanceof ReadMode.Pinned pinned) {
            message.setVersion(pinned.version());
        }
        return message.build();
    }

    /** Without this check, an absent result would read as "not connected". */
    static void requireResult(Response response, Response.ResultCase expected) {
        if (response.getResultCase() != expected) {
            throw new StitchgraphException(
                    ErrorCode.INVALID_RESPONSE,
                    "the response has result=" + response.getResultCase() + " instead of " + expected);
        }
    }

    static List<Component> decodeComponents(List<String> nodes, List<NodeState> states) {
        ResponseDecoder.requireComponentCount(states.size(), nodes.size());
        Component[] components = new Component[nodes.size()];
        for (int index = 0; index < components.length; index++) {
            NodeState state = states.get(index);
            boolean exists = !state.getComponentId().isEmpty();
            components[index] = new Component(
                    nodes.get(index),
                    exists,
                    state.getBanned(),
                    exists ? state.getComponentId() : null,
                    state.getSize(),
                    state.getBannedCount());
        }
        return List.of(components);
    }

    static StitchgraphException decodeError(io.stitchgraph.schema.Error error) {
        return new StitchgraphException(ErrorCode.fromName(error.getCode()), error.getMessage());
    }
}
