package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Edge;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.NearestBanQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
     * @param skippedIndexes null without skipPlaceholders and skipInvalid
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

        /** Returns the request's indexes of all edges that are not stored. blockedIndexes are ascending indexes of edges. */
        public List<Integer> listSkippedIndexes(List<Integer> blockedIndexes) {
            List<Integer> invalidIndexes = Objects.requireNonNullElse(skippedIndexes, List.of());
            if (blockedIndexes.isEmpty()) {
                return invalidIndexes;
            }
            Set<Integer> skipped = new TreeSet<>(invalidIndexes);
            int[] requestIndexes = IntStream.range(0, edges.size() + skipped.size())
                    .filter(index -> !skipped.contains(index))
                    .toArray();
            blockedIndexes.forEach(index -> skipped.add(requestIndexes[index]));
            return List.copyOf(skipped);
        }
    }

    /** A ban or unban. An absent string is empty, and an absent time is {@link BanNote#NO_TIME}. */
    public record BanWrite(
            List<byte[]> keys,
            boolean banned,
            OptionalLong basedOnVersion,
            String idempotencyKey,
            String reason,
            String reference,
            long originalMillis,
            String originalTokenName) {
        /** A copy from another cluster keeps its original token's name, beside tokenName, which this cluster has verified. */
        public BanNote createNote(String tokenName) {
            return originalMillis == BanNote.NO_TIME && originalTokenName.isEmpty()
                    ? new BanNote(reason, reference, tokenName)
                    : new BanNote(reason, reference, originalTokenName, originalMillis, tokenName);
        }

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

    /** Returns true if the range of array is a valid key of printable ASCII that is no placeholder. */
    public boolean isPlainKey(byte[] array, int offset, int length) {
        return length >= 1
                && length <= KeyValidator.MAX_KEY_BYTES
                && KeyValidator.isPrintableAscii(array, offset, length)
                && validator.findAsciiIdError(array, offset, length) == null;
    }

    public boolean isPlainType(byte[] array, int offset, int length) {
        return length <= KeyValidator.MAX_TYPE_BYTES && isPlainKey(array, offset, length);
    }

    public EdgeWrite parseEdgeWrite(JsonReader reader) throws IOException {
        List<Edge> edges = null;
        List<byte[]> checkKeys = null;
        Boolean skipPlaceholders = null;
        Boolean skipInvalid = null;
        var items = new EdgeItems();
        NearestBanQuery nearestBan = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "edges" -> edges = items.readEdges(reader.requireFirst(edges));
                case "check" ->
                    checkKeys = reader.requireFirst(checkKeys).readArray(0, MAX_CHECK_COUNT, JsonReader::readKey);
                case "nearestBan" -> nearestBan = SearchRequests.parseNearestBanQuery(reader.requireFirst(nearestBan));
                case "skipInvalid" ->
                    skipInvalid = reader.requireFirst(skipInvalid).readBoolean();
                case "skipPlaceholders" ->
                    skipPlaceholders = reader.requireFirst(skipPlaceholders).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return createEdgeWrite(
                        reader.requireField("edges", edges),
                        items,
                        checkKeys,
                        EdgeItems.Skip.select(Boolean.TRUE.equals(skipPlaceholders), Boolean.TRUE.equals(skipInvalid)))
                .withNearestBan(nearestBan);
    }

    /** Returns the edges of an array, or refuses the first that a write would. */
    List<Edge> readValidEdges(JsonReader reader) throws IOException {
        var items = new EdgeItems();
        return createEdgeWrite(items.readEdges(reader), items, null, EdgeItems.Skip.NONE)
                .edges();
    }

    /** Applies the rules for placeholders to edges, whose keys and types are valid or empty. items has parsed them. */
    public EdgeWrite createEdgeWrite(
            List<Edge> edges, EdgeItems items, @Nullable List<byte[]> checkKeys, EdgeItems.Skip skip) {
        items.checkRefusals(skip);
        List<Integer> skippedIndexes = new ArrayList<>();
        List<Edge> validEdges = new ArrayList<>(edges.size());
        for (int index = 0; index < edges.size(); index++) {
            Edge edge = edges.get(index);
            String sourceError = findEdgeKeyError(edge.source());
            String targetError = findEdgeKeyError(edge.target());
            if (sourceError == null
                    && targetError == null
                    && (skip != EdgeItems.Skip.INVALID || findEdgeKeyError(edge.type()) == null)) {
                validEdges.add(edge);
            } else if (skip != EdgeItems.Skip.NONE) {
                skippedIndexes.add(index);
            } else {
                throw ApiException.createInvalidArgument("edges[" + index + "]."
                        + (sourceError != null ? "source " + sourceError : "target " + targetError));
            }
        }
        if (checkKeys != null) {
            refusePlaceholders("check", checkKeys);
        }
        return new EdgeWrite(validEdges, checkKeys, skip == EdgeItems.Skip.NONE ? null : skippedIndexes);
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
        String reason = null;
        String reference = null;
        Long originalMillis = null;
        String originalTokenName = null;
        reader.startObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
            switch (name) {
                case "nodes" -> keys = readBanKeys(reader.requireFirst(keys));
                case "banned" -> banned = reader.requireFirst(banned).readBoolean();
                case "reason" -> reason = reader.requireFirst(reason).readOptionalText(BanNote.MAX_TEXT_BYTES);
                case "reference" -> reference = reader.requireFirst(reference).readOptionalText(BanNote.MAX_TEXT_BYTES);
                case "originalTime" -> originalMillis = readOriginalTime(reader.requireFirst(originalMillis));
                case "originalTokenName" ->
                    originalTokenName = reader.requireFirst(originalTokenName).readOptionalText(BanNote.MAX_TEXT_BYTES);
                case "basedOnVersion" ->
                    basedOnVersion = reader.requireFirst(basedOnVersion).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new BanWrite(
                        reader.requireField("nodes", keys),
                        reader.requireField("banned", banned),
                        basedOnVersion == null ? OptionalLong.empty() : OptionalLong.of(basedOnVersion),
                        idempotencyKey,
                        Objects.requireNonNullElse(reason, ""),
                        Objects.requireNonNullElse(reference, ""),
                        Objects.requireNonNullElse(originalMillis, BanNote.NO_TIME),
                        Objects.requireNonNullElse(originalTokenName, ""))
                .requireVersionOfUnban("basedOnVersion");
    }

    private static long readOriginalTime(JsonReader reader) throws IOException {
        String text = reader.readOptionalText(BanNote.MAX_TEXT_BYTES);
        if (text.isEmpty()) {
            return BanNote.NO_TIME;
        }
        long epochMillis = Times.parseTime("originalTime", text);
        if (epochMillis <= BanNote.NO_TIME || epochMillis > Times.MAX_EPOCH_MILLIS) {
            throw ApiException.createInvalidArgument(
                    "originalTime must be after the start of 1970, and in the year 9999 at the latest");
        }
        return epochMillis;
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

    public Optional<EdgeWrite> scanEdgeWrite(byte[] body) {
        return EdgeWriteScanner.scanBody(body, validator);
    }
}
