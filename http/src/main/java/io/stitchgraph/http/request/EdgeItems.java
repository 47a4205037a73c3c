package io.stitchgraph.http.request;

import io.stitchgraph.core.Edge;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a request while it is parsed. The field that allows skipping the invalid ones may follow them, so their
 * refusal waits for the end.
 */
public final class EdgeItems {
    /** Which edges a write leaves out instead of refusing the request. */
    public enum Skip {
        NONE,
        /** Those with an empty key, or a blank or placeholder id. */
        PLACEHOLDERS,
        /** Also those with any other invalid key, or with an invalid or placeholder type. */
        INVALID;

        public static Skip select(boolean skipPlaceholders, boolean skipInvalid) {
            return skipInvalid ? INVALID : skipPlaceholders ? PLACEHOLDERS : NONE;
        }
    }

    /** Stands for an invalid key or type. Like an empty key, it is skipped as a placeholder. */
    private static final byte[] INVALID_TEXT = {};

    private @Nullable ApiException firstRefusal;

    /** Records why a key or type is invalid, and returns what takes its place in the edge. */
    public byte[] deferRefusal(ApiException refusal) {
        firstRefusal = firstRefusal == null ? refusal : firstRefusal;
        return INVALID_TEXT;
    }

    /** Throws the first deferred refusal unless skip covers it. */
    void checkRefusals(Skip skip) {
        if (firstRefusal != null && skip != Skip.INVALID) {
            throw firstRefusal;
        }
    }

    List<Edge> readEdges(JsonReader reader) throws IOException {
        return reader.readArray(1, GraphRequests.MAX_ITEM_COUNT, this::readEdge);
    }

    private Edge readEdge(JsonReader reader) throws IOException {
        byte[] source = null;
        byte[] target = null;
        byte[] type = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "source" -> source = readText(reader.requireFirst(source), JsonReader::readKeyOrEmpty);
                case "target" -> target = readText(reader.requireFirst(target), JsonReader::readKeyOrEmpty);
                case "type" -> type = readText(reader.requireFirst(type), JsonReader::readEdgeType);
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Edge(
                source != null ? source : deferRefusal(reader.createMissingFieldRefusal("source")),
                target != null ? target : deferRefusal(reader.createMissingFieldRefusal("target")),
                type != null ? type : GraphRequests.DEFAULT_TYPE);
    }

    private byte[] readText(JsonReader reader, JsonReader.Parser<byte[]> parser) throws IOException {
        try {
            return parser.parse(reader);
        } catch (ApiException refusal) {
            reader.skipValue();
            return deferRefusal(refusal);
        }
    }
}
