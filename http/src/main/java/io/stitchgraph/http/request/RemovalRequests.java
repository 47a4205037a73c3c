package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.block.BlockGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Parses the bodies of the calls about removals and blocks. Placeholder ids are valid, because a cluster may have stored them. */
public final class RemovalRequests {
    private static final GraphRequests EDGES = new GraphRequests(KeyValidator.ALLOWING_PLACEHOLDERS);
    private static final int HASH_DIGIT_COUNT = 32;

    /** A parsed body. requestId is a random one if the body has none. */
    public record Named<T>(String requestId, T content) {
        private static <T> Named<T> create(@Nullable String requestId, T content) {
            return new Named<>(requestId == null ? UUID.randomUUID().toString() : requestId, content);
        }
    }

    /** basedOnVersion is 0 if it is absent. */
    public record Blocks(BlockGroup group, long basedOnVersion) {}

    private RemovalRequests() {}

    public static Named<RemovalRequest> parseRemoval(JsonReader reader) throws IOException {
        List<Edge> edges = null;
        List<byte[]> keys = null;
        String loadId = null;
        Long fromVersion = null;
        Long toVersion = null;
        Long lastSeenMillis = null;
        Boolean blocks = null;
        Boolean removesIsolatedNodes = null;
        Boolean isDryRun = null;
        String requestId = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "edges" -> edges = EDGES.readValidEdges(reader.requireFirst(edges));
                case "nodes" -> keys = GraphRequests.readBanKeys(reader.requireFirst(keys));
                case "loadOperationId" -> loadId = LoadRequests.readName(reader.requireFirst(loadId));
                case "fromVersion" ->
                    fromVersion = reader.requireFirst(fromVersion).readNonNegativeLong();
                case "toVersion" -> toVersion = reader.requireFirst(toVersion).readNonNegativeLong();
                case "block" -> blocks = reader.requireFirst(blocks).readBoolean();
                case "removeIsolatedNodes" ->
                    removesIsolatedNodes =
                            reader.requireFirst(removesIsolatedNodes).readBoolean();
                case "dryRun" -> isDryRun = reader.requireFirst(isDryRun).readBoolean();
                case "requestId" -> requestId = LoadRequests.readName(reader.requireFirst(requestId));
                case "lastSeenBefore" ->
                    lastSeenMillis = Times.parseTime(field, LoadRequests.readName(reader.requireFirst(lastSeenMillis)));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        List<RemovalRequest.Selector> selectors = new ArrayList<>();
        if (edges != null) {
            selectors.add(new RemovalRequest.Edges(edges));
        }
        if (keys != null) {
            selectors.add(new RemovalRequest.Nodes(keys, Boolean.TRUE.equals(blocks)));
        }
        if (loadId != null) {
            selectors.add(new RemovalRequest.Load(loadId));
        }
        if (fromVersion != null || toVersion != null) {
            selectors.add(createRange(
                    reader.requireField("fromVersion", fromVersion), reader.requireField("toVersion", toVersion)));
        }
        if (lastSeenMillis != null) {
            selectors.add(new RemovalRequest.LastSeenBefore(lastSeenMillis));
        }
        if (selectors.size() != 1) {
            throw ApiException.createInvalidArgument(
                    "body must have exactly one of edges, nodes, loadOperationId, lastSeenBefore, and fromVersion with toVersion");
        }
        if (Boolean.TRUE.equals(blocks) && keys == null) {
            throw ApiException.createInvalidArgument("block needs nodes");
        }
        return Named.create(
                requestId,
                new RemovalRequest(
                        selectors.getFirst(),
                        Boolean.TRUE.equals(removesIsolatedNodes),
                        Boolean.TRUE.equals(isDryRun)));
    }

    /** The content is the oldest version. */
    public static Named<Long> parseRetention(JsonReader reader) throws IOException {
        Long oldestVersion = null;
        String requestId = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "oldestVersion" ->
                    oldestVersion = reader.requireFirst(oldestVersion).readNonNegativeLong();
                case "requestId" -> requestId = LoadRequests.readName(reader.requireFirst(requestId));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return Named.create(requestId, reader.requireField("oldestVersion", oldestVersion));
    }

    public static Named<List<byte[]>> parseUnblock(JsonReader reader) throws IOException {
        List<byte[]> keys = null;
        String requestId = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "nodes" -> keys = GraphRequests.readBanKeys(reader.requireFirst(keys));
                case "requestId" -> requestId = LoadRequests.readName(reader.requireFirst(requestId));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return Named.create(requestId, reader.requireField("nodes", keys));
    }

    public static Named<Blocks> parseBlocks(JsonReader reader) throws IOException {
        Long basedOnVersion = null;
        BlockHash secret = null;
        List<BlockHash> hashes = null;
        String requestId = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "secret" -> secret = readHash(reader.requireFirst(secret));
                case "basedOnVersion" ->
                    basedOnVersion = Query.checkRange(
                            "basedOnVersion",
                            reader.requireFirst(basedOnVersion).readNonNegativeLong(),
                            1,
                            Query.MAX_VERSION);
                case "blocks" ->
                    hashes = reader.requireFirst(hashes)
                            .readArray(1, GraphRequests.MAX_ITEM_COUNT, RemovalRequests::readHash);
                case "requestId" -> requestId = LoadRequests.readName(reader.requireFirst(requestId));
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return Named.create(
                requestId,
                new Blocks(
                        BlockGroup.create(
                                reader.requireField("secret", secret), reader.requireField("blocks", hashes).stream()),
                        basedOnVersion == null ? 0 : basedOnVersion));
    }

    private static RemovalRequest.Selector createRange(long fromVersion, long toVersion) {
        if (fromVersion > toVersion) {
            throw ApiException.createInvalidArgument(
                    "fromVersion=" + fromVersion + " must be at most toVersion=" + toVersion);
        }
        return new RemovalRequest.Versions(fromVersion, toVersion);
    }

    private static BlockHash readHash(JsonReader reader) throws IOException {
        BlockHash hash = BlockHash.parse(new String(reader.readText(HASH_DIGIT_COUNT), UTF_8));
        if (hash == null) {
            throw reader.createRefusal("must have " + HASH_DIGIT_COUNT + " hexadecimal digits");
        }
        return hash;
    }
}
