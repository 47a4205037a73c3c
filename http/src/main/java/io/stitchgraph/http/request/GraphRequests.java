package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.key.KeyValidator;
import io.stitchgraph.protocol.api.NearestBanQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses the bodies of the graph calls. Thread-safe. */
public final class GraphRequests {
    public static final int MAX_ITEM_COUNT = 10_000;
    public static final int MAX_CHECK_COUNT = 1_000;
    public static final byte[] DEFAULT_TYPE = "link".getBytes(UTF_8);

    /**
     * A validated write of edges.
     *
     * @param edges the edges to store, which are none if all were skipped
     * @param checkKeys null if the request has no check
     * @param skippedIndexes null without skipPlaceholders
     * @param nearestBan null if the check does not search
     */
    public record EdgeWrite(
            List<Edge> edges,
            @Nullable List<byte[]> checkKeys,
            @Nullable List<Integer> skippedIndexes,
            @Nullable NearestBanQuery nearestBan) {
        EdgeWrite(List<Edge> edges, @Nullable List<byte[]> checkKeys, @Nullable List<Integer> skippedIndexes) {
            this(edges, checkKeys, skippedIndexes, null);
        }

        /** Returns this if query is null. Refuses a check that cannot search. */
        public EdgeWrite withNearestBan(@Nullable NearestBanQuery query) {
            if (query == null) {
                return this;
            }
            SearchRequests.requireCheckKeys(checkKeys);
            return new EdgeWrite(edges, checkKeys, skippedIndexes, query);
        }
    }

    /** A ban or unban. idempotencyKey is empty if there is none. */
    public record BanWrite(List<byte[]> keys, boolean banned, OptionalLong basedOnVersion, String idempotencyKey) {
        /** Returns this, or throws the refusal of an unban without a version. fieldName is the protocol's name for it. */
        public BanWrite requireVersionOfUnban(String fieldName) {
            if (!banned && basedOnVersion.isEmpty()) {
                throw ApiException.createInvalidArgument(fieldName
                        + " is required if banned is false, so that a delayed unban cannot lift a newer ban;"
                        + " send the version of the read that showed the ban");
            }
            return this;
        }
    }

    private final KeyValidator validator;

    public GraphRequests(KeyValidator validator) {
        this.validator = validator;
    }

    public EdgeWrite parseEdgeWrite(JsonReader reader) throws IOException {
        List<Edge> edges = null;
        List<byte[]> checkKeys = null;
        Boolean skipPlaceholders = null;
        NearestBanQuery nearestBan = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "edges" -> edges = reader.requireFirst(edges).readArray(1, MAX_ITEM_COUNT, this::parseEdge);
                case "check" ->
                    checkKeys = reader.requireFirst(checkKeys).readArray(0, MAX_CHECK_COUNT, JsonReader::readKey);
                case "nearestBan" -> nearestBan = SearchRequests.parseNearestBanQuery(reader.requireFirst(nearestBan));
                case "skipPlaceholders" ->
                    skipPlaceholders = reader.requireFirst(skipPlaceholders).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return createEdgeWrite(reader.requireField("edges", edges), checkKeys, Boolean.TRUE.equals(skipPlaceholders))
                .withNearestBan(nearestBan);
    }

    /** Applies the rules for placeholders to keys that are otherwise valid, or empty in an edge. */
    public EdgeWrite createEdgeWrite(List<Edge> edges, @Nullable List<byte[]> checkKeys, boolean skipPlaceholders) {
        List<Integer> skippedIndexes = skipPlaceholders ? new ArrayList<>() : null;
        List<Edge> validEdges = filterEdges(edges, skippedIndexes);
        if (checkKeys != null) {
            refusePlaceholders("check", checkKeys);
        }
        return new EdgeWrite(validEdges, checkKeys, skippedIndexes);
    }

    /** Adds the index of each edge with a placeholder to skippedIndexes, or refuses that edge if the list is null. */
    private List<Edge> filterEdges(List<Edge> edges, @Nullable List<Integer> skippedIndexes) {
        List<Edge> validEdges = new ArrayList<>(edges.size());
        for (int index = 0; index < edges.size(); index++) {
            Edge edge = edges.get(index);
            String sourceError = findEdgeKeyError(edge.source());
            String targetError = findEdgeKeyError(edge.target());
            if (sourceError == null && targetError == null) {
                validEdges.add(edge);
            } else if (skippedIndexes != null) {
                skippedIndexes.add(index);
            } else {
                throw ApiException.createInvalidArgument("edges[" + index + "]."
                        + (sourceError != null ? "source " + sourceError : "target " + targetError));
            }
        }
        return validEdges;
    }

    /** An empty key has a blank id, and is refused even where placeholders are allowed. */
    private @Nullable String findEdgeKeyError(byte[] key) {
        return key.length == 0 ? validator.findKeyError("") : validator.findIdError(key);
    }

    public void refusePlaceholders(String fieldName, List<byte[]> keys) {
        for (int index = 0; index < keys.size(); index++) {
            String error = validator.findIdError(keys.get(index));
            if (error != null) {
                throw ApiException.createInvalidArgument(fieldName + "[" + index + "] " + error);
            }
        }
    }

    public BanWrite parseBanWrite(JsonReader reader, String idempotencyKey) throws IOException {
        List<byte[]> keys = null;
        Boolean banned = null;
        Long basedOnVersion = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "nodes" -> keys = readBanKeys(reader.requireFirst(keys));
                case "banned" -> banned = reader.requireFirst(banned).readBoolean();
                case "basedOnVersion" ->
                    basedOnVersion = reader.requireFirst(basedOnVersion).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new BanWrite(
                        reader.requireField("nodes", keys),
                        reader.requireField("banned", banned),
                        basedOnVersion == null ? OptionalLong.empty() : OptionalLong.of(basedOnVersion),
                        idempotencyKey)
                .requireVersionOfUnban("basedOnVersion");
    }

    public static List<byte[]> readBanKeys(JsonReader reader) throws IOException {
        return reader.readArray(1, MAX_ITEM_COUNT, JsonReader::readKey);
    }

    public List<byte[]> parseComponentsRead(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            if (!name.equals("nodes")) {
                throw reader.createUnknownFieldRefusal();
            }
            keys = reader.requireFirst(keys).readArray(0, MAX_ITEM_COUNT, JsonReader::readKey);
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
                case "source" -> source = reader.requireFirst(source).readKeyOrEmpty();
                case "target" -> target = reader.requireFirst(target).readKeyOrEmpty();
                case "type" -> type = reader.requireFirst(type).readEdgeType();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Edge(
                reader.requireField("source", source),
                reader.requireField("target", target),
                type == null ? DEFAULT_TYPE : type);
    }

    public Optional<EdgeWrite> scanEdgeWrite(byte[] body) {
        return EdgeWriteScanner.scanBody(body, validator);
    }
}
