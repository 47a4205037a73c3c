package io.stitchgraph.client;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the client's records and the parts of the streaming protocol's messages. */
final class MessageCodec {
    /** No valid key or type is longer. */
    private static final int MAX_TEXT_LENGTH = 256;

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
        for (int index = 0; index < length; ) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                return false;
            }
            index += Character.charCount(codePoint);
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

    static byte[] encodeCall(StreamOperation<?> operation, String requestId) {
        return operation.encodeMessage().setRequestId(requestId).build().toByteArray();
    }

    static List<ByteString> encodeKeys(List<String> keys) {
        List<ByteString> encodedKeys = new ArrayList<>(keys.size());
        for (String key : keys) {
            encodedKeys.add(ByteString.copyFromUtf8(key));
        }
        return encodedKeys;
    }

    static io.stitchgraph.schema.Edge encodeEdge(Edge edge) {
        var message = io.stitchgraph.schema.Edge.newBuilder()
                .setSource(ByteString.copyFromUtf8(edge.source()))
                .setTarget(ByteString.copyFromUtf8(edge.target()));
        if (!edge.type().equals(Edge.DEFAULT_TYPE)) {
            message.setType(ByteString.copyFromUtf8(edge.type()));
        }
        return message.build();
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
