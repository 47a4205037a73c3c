package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the bodies of the graph calls. Thread-safe. */
final class GraphRequests {
    static final int MAX_ITEM_COUNT = 10_000;
    static final int MAX_CHECK_COUNT = 1_000;
    static final byte[] DEFAULT_TYPE = "link".getBytes(UTF_8);

    /** checkKeys is null if the request has no check. */
    record EdgeWrite(List<Edge> edges, @Nullable List<byte[]> checkKeys) {}

    record BanWrite(List<byte[]> keys, boolean banned) {}

    private final KeyValidator validator;

    GraphRequests(KeyValidator validator) {
        this.validator = validator;
    }

    EdgeWrite parseEdgeWrite(JsonReader reader) throws IOException {
        List<Edge> edges = null;
        List<byte[]> checkKeys = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "edges" -> edges = reader.requireFirst(edges).readArray(1, MAX_ITEM_COUNT, this::parseEdge);
                case "check" ->
                    checkKeys = reader.requireFirst(checkKeys).readArray(0, MAX_CHECK_COUNT, this::parseKey);
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new EdgeWrite(reader.requireField("edges", edges), checkKeys);
    }

    BanWrite parseBanWrite(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        Boolean banned = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "nodes" -> keys = reader.requireFirst(keys).readArray(1, MAX_ITEM_COUNT, this::parseKey);
                case "banned" -> banned = reader.requireFirst(banned).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new BanWrite(reader.requireField("nodes", keys), reader.requireField("banned", banned));
    }

    List<byte[]> parseComponentsRead(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            if (!name.equals("nodes")) {
                throw reader.createUnknownFieldRefusal();
            }
            keys = reader.requireFirst(keys).readArray(0, MAX_ITEM_COUNT, this::parseKey);
        }
        return reader.requireField("nodes", keys);
    }

    private Edge parseEdge(JsonReader reader) throws IOException {
        byte[] source = null;
        byte[] target = null;
        byte[] type = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "source" -> source = reader.requireFirst(source).readKey(validator);
                case "target" -> target = reader.requireFirst(target).readKey(validator);
                case "type" -> type = reader.requireFirst(type).readEdgeType();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Edge(
                reader.requireField("source", source),
                reader.requireField("target", target),
                type == null ? DEFAULT_TYPE : type);
    }

    private byte[] parseKey(JsonReader reader) throws IOException {
        return reader.readKey(validator);
    }
}
