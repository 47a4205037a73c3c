package io.stitchgraph.checker;

import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.BanPathGenerator;
import io.stitchgraph.oracle.Edge;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates requests whose answers keep changing. Thread-safe.
 *
 * <p>Writes and reads draw keys from a sliding range of small key groups, so most requests concern nodes that are being
 * created or merged at that moment. Some groups join each other or the giant component, which starts just below the
 * default heavy threshold and crosses it under load.
 */
final class RequestGenerator {
    static final int INITIAL_GIANT_SIZE = 64_000;

    /** Targets of many writes, which are removed, blocked and unblocked in turn. */
    static final List<String> JUNK_KEYS = List.of("junk:0", "junk:1", "junk:2");

    private static final int RECENT_EDGE_COUNT = 64;
    private static final int GROUP_SIZE = 24;
    private static final int ACTIVE_GROUP_COUNT = 16;
    private static final int WRITES_PER_GROUP = 12;
    private static final int LOAD_KEY_COUNT = 2000;
    private static final int LOAD_GROUP_COUNT = 100;
    private static final int CONTENDED_KEY_COUNT = 6;
    private static final int BAN_PATH_DEGREE = 30;
    private static final List<String> KEY_PREFIXES = List.of("account:", "card:00", "device:é +&%", "address:\"住\\ ");
    private static final List<String> EDGE_TYPES = List.of("link", "paid_with", "used by");

    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong focusedWriteCount = new AtomicLong();
    private final AtomicInteger giantSize = new AtomicInteger();
    private final AtomicLong bulkEdgeCount = new AtomicLong(1);
    private final ReadableVersions versions = new ReadableVersions();
    private final AtomicReferenceArray<@Nullable Edge> recentEdges = new AtomicReferenceArray<>(RECENT_EDGE_COUNT);
    private final BanPathGenerator banPaths = new BanPathGenerator(BAN_PATH_DEGREE, getGiantKey(CONTENDED_KEY_COUNT));
    private volatile long preloadVersion;
    private volatile long oldestVersion;

    /** Makes version, which a write returned, available to pinned reads. */
    void addVersion(long version) {
        versions.addVersion(version);
    }

    BanPathGenerator getBanPaths() {
        return banPaths;
    }

    long getLatestVersion() {
        return versions.getLatestVersion();
    }

    Request createEdgeWrite(RandomGenerator random) {
        writeCount.incrementAndGet();
        long group = chooseActiveGroup(random);
        var edges = new ArrayList<Edge>();
        var checkKeys = new ArrayList<String>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            String source = chooseGroupKey(random, group);
            int draw = random.nextInt(200);
            String target = draw == 0 ? chooseGiantKey(random) : chooseGroupKey(random, draw < 3 ? group + 1 : group);
            edges.add(new Edge(source, target, EDGE_TYPES.get(random.nextInt(EDGE_TYPES.size()))));
            checkKeys.addAll(List.of(source, target));
        }
        recentEdges.set(random.nextInt(RECENT_EDGE_COUNT), edges.getFirst());
        if (random.nextInt(40) == 0) {
            // Its own source, so that a junk key does not join every group.
            edges.add(new Edge("visitor:" + random.nextInt(200), chooseJunkKey(random), "link"));
            checkKeys.add(edges.getLast().target());
        }
        checkKeys.add(chooseKey(random));
        return Request.createPost(Request.EDGES, Map.of("edges", edges, "check", checkKeys));
    }

    Request createBanWrite(RandomGenerator random) {
        List<String> keys = Stream.generate(() ->
                        random.nextBoolean() ? getGiantKey(random.nextInt(CONTENDED_KEY_COUNT)) : chooseKey(random))
                .limit(random.nextInt(1, 4))
                .distinct()
                .toList();
        // A ban of only blocked nodes would be refused.
        return createBanWrite(
                random,
                random.nextInt(100) == 0
                        ? Stream.concat(keys.stream(), Stream.of(chooseJunkKey(random)))
                                .toList()
                        : keys);
    }

    List<Edge> listRecentEdges() {
        return IntStream.range(0, RECENT_EDGE_COUNT)
                .mapToObj(recentEdges::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns keys of the groups, and one of the giant that holds few others. */
    List<String> chooseRemovableKeys(RandomGenerator random) {
        long group = chooseActiveGroup(random);
        return Stream.concat(
                        Stream.generate(() -> chooseGroupKey(
                                        random, Math.max(0, group - random.nextInt(4 * ACTIVE_GROUP_COUNT))))
                                .limit(20),
                        Stream.of(getGiantKey(random.nextInt(INITIAL_GIANT_SIZE / 2, INITIAL_GIANT_SIZE))))
                .toList();
    }

    /** No range of versions may match an edge up to version, or no component would become heavy. */
    void setPreloadVersion(long version) {
        preloadVersion = version;
    }

    long getPreloadVersion() {
        return preloadVersion;
    }

    private static String chooseJunkKey(RandomGenerator random) {
        return JUNK_KEYS.get(random.nextInt(JUNK_KEYS.size()));
    }

    /** Returns a ban without a version, or an unban that is based on the latest acknowledged one. */
    Request createBanWrite(RandomGenerator random, List<String> keys) {
        return createBanWrite(keys, random.nextBoolean());
    }

    Request createBanWrite(List<String> keys, boolean isBanned) {
        return Request.createPost(
                Request.BANS,
                isBanned
                        ? Map.of("nodes", keys, "banned", true)
                        : Map.of("nodes", keys, "banned", false, "basedOnVersion", getLatestVersion()));
    }

    /** Attaches nodeCount new nodes to the giant component. */
    Request createGiantWrite(RandomGenerator random, int nodeCount) {
        int firstIndex = giantSize.getAndAdd(nodeCount);
        List<Edge> edges = IntStream.range(firstIndex, firstIndex + nodeCount)
                .mapToObj(index -> new Edge(
                        getGiantKey(index),
                        getGiantKey(random.nextInt(Math.max(1, Math.min(index, INITIAL_GIANT_SIZE)))),
                        "link"))
                .toList();
        return Request.createPost(Request.EDGES, Map.of("edges", edges));
    }

    /** Edges of about 500 bytes, 90% of them repeats: they fill the logs and force checkpoints, but keep exports small. */
    Request createBulkWrite(RandomGenerator random, int edgeCount) {
        List<Edge> edges = Stream.generate(() -> random.nextInt(10) == 0
                        ? bulkEdgeCount.getAndIncrement()
                        : random.nextLong(bulkEdgeCount.get()))
                .limit(edgeCount)
                .map(index -> new Edge(getBulkKey(index), getBulkKey(index / 8 * 8), "bulk"))
                .toList();
        return Request.createPost(Request.EDGES, Map.of("edges", edges));
    }

    /** Returns edges among new keys, the groups that are being written, those that are next, old ones and the giant. */
    List<Edge> createLoadEdges(RandomGenerator random, String loadName) {
        Supplier<String> newKeys = () -> loadName + ":" + random.nextInt(LOAD_KEY_COUNT);
        return Stream.generate(() -> {
                    long group = chooseActiveGroup(random) + random.nextInt(LOAD_GROUP_COUNT);
                    return switch (random.nextInt(20)) {
                        case 0 -> new Edge(newKeys.get(), chooseKey(random), "link");
                        case 1 -> new Edge(chooseGroupKey(random, group), newKeys.get(), "link");
                        case 2, 3, 4 -> new Edge(chooseGroupKey(random, group), chooseGroupKey(random, group), "link");
                        default -> new Edge(newKeys.get(), newKeys.get(), "loaded");
                    };
                })
                .limit(random.nextInt(1, LOAD_KEY_COUNT / 4))
                .toList();
    }

    /** Returns a write, a ban or a read of key. Each write adds a node, so it changes the answer of every later read. */
    Request createFocusedRequest(RandomGenerator random, String key) {
        int draw = random.nextInt(10);
        if (draw < 5) {
            var edge = new Edge(key, "focus:" + focusedWriteCount.getAndIncrement(), "link");
            return Request.createPost(
                    Request.EDGES, Map.of("edges", List.of(edge), "check", List.of(key, edge.target())));
        }
        return draw == 5
                ? createBanWrite(random, List.of(key))
                : addReadMode(random, Request.createGet(Request.COMPONENT).withParameter("node", key));
    }

    Request createPointRead(RandomGenerator random) {
        long group = chooseActiveGroup(random);
        Request request = switch (random.nextInt(3)) {
            case 0 ->
                Request.createGet(Request.CONNECTED)
                        .withParameter("a", chooseGroupKey(random, group))
                        .withParameter("b", random.nextInt(4) == 0 ? chooseKey(random) : chooseGroupKey(random, group));
            case 1 -> Request.createGet(Request.COMPONENT).withParameter("node", chooseKey(random));
            default -> createBatchRead(random, random.nextInt(1, 20));
        };
        return addReadMode(random, request);
    }

    Request createBatchRead(RandomGenerator random, int keyCount) {
        return Request.createPost(
                Request.COMPONENTS,
                Map.of(
                        "nodes",
                        Stream.generate(() -> chooseKey(random)).limit(keyCount).toList()));
    }

    Request createListing(RandomGenerator random, boolean isGiant) {
        Request request = switch (random.nextInt(4)) {
            case 0 -> Request.createGet(Request.SUBGRAPH);
            case 2 -> Request.createGet(Request.NEIGHBORS);
            case 1 -> Request.createGet(Request.MEMBERS);
            default -> Request.createGet(Request.MEMBERS).withParameter("bannedOnly", true);
        };
        String key = isGiant ? chooseGiantKey(random) : chooseGroupKey(random, chooseActiveGroup(random));
        return addReadMode(random, request.withParameter("node", key).withParameter("limit", random.nextInt(1, 10)));
    }

    Request createExport(RandomGenerator random, int shardCount) {
        Request request = Request.createGet(Request.EXPORT).withParameter("shard", random.nextInt(shardCount));
        return random.nextBoolean() ? request : request.withParameter("version", chooseVersion(random));
    }

    Request createInvalidRequest(RandomGenerator random) {
        var validEdge = new Edge("refused:" + random.nextInt(), chooseKey(random), "link");
        Request read = Request.createGet(Request.COMPONENT).withParameter("node", chooseKey(random));
        Request request = switch (random.nextInt(9)) {
            case 0 ->
                Request.createPost(
                        Request.EDGES, Map.of("edges", List.of(validEdge, new Edge("card:1", "card:NULL", "link"))));
            case 1 ->
                Request.createPost(
                        Request.EDGES, Map.of("edges", List.of(validEdge), "check", List.of("x".repeat(257))));
            case 2 ->
                Request.createPost(
                        Request.BANS, Map.of("nodes", List.of(validEdge.source(), "card:\n"), "banned", true));
            case 3 -> read.withParameter("version", 1L << 52);
            case 4 -> read.withParameter("version", 0).withParameter("maxLagMillis", 10);
            case 5 -> read.withParameter("unknown", 1);
            case 6 ->
                Request.createPost(
                        Request.BANS,
                        Map.of("nodes", List.of(validEdge.source()), "banned", true, "basedOnVersion", 1L << 52));
            case 7 -> Request.createPost(Request.BANS, Map.of("nodes", List.of(getGiantKey(0)), "banned", false));
            default -> Request.createGet(Request.MEMBERS).withParameter("cursor", "AAAA");
        };
        return request.withPurpose(Purpose.INVALID);
    }

    /** Returns a recent version or any earlier one, with equal probability. */
    long chooseVersion(RandomGenerator random) {
        return versions.chooseVersion(random, random.nextBoolean() ? 20 : Long.MAX_VALUE);
    }

    /** Returns a version that no retention deletes. */
    long chooseAnyVersion(RandomGenerator random) {
        return Math.max(oldestVersion, versions.chooseVersion(random, Long.MAX_VALUE));
    }

    void setOldestVersion(long version) {
        oldestVersion = version;
    }

    Request addReadMode(RandomGenerator random, Request request) {
        return switch (random.nextInt(4)) {
            case 0 -> request.withParameter("version", chooseVersion(random));
            case 1 ->
                request.withParameter(
                        "maxLagMillis", List.of(1, 50, 1000, 60_000).get(random.nextInt(4)));
            default -> request;
        };
    }

    String chooseKey(RandomGenerator random) {
        long group = chooseActiveGroup(random);
        return switch (random.nextInt(10)) {
            case 0 -> chooseGiantKey(random);
            case 1 ->
                random.nextBoolean()
                        ? getGiantKey(random.nextInt(CONTENDED_KEY_COUNT))
                        : getBulkKey(random.nextLong(bulkEdgeCount.get()));
            case 2, 3 -> chooseGroupKey(random, random.nextLong(group + 1));
            default -> chooseGroupKey(random, group);
        };
    }

    private long chooseActiveGroup(RandomGenerator random) {
        return writeCount.get() / WRITES_PER_GROUP + random.nextInt(ACTIVE_GROUP_COUNT);
    }

    private String chooseGiantKey(RandomGenerator random) {
        return getGiantKey(random.nextInt(giantSize.get() + 1));
    }

    private static String chooseGroupKey(RandomGenerator random, long group) {
        int index = random.nextInt(GROUP_SIZE);
        return KEY_PREFIXES.get(index % KEY_PREFIXES.size()) + group + "-" + index;
    }

    private static String getGiantKey(int index) {
        return "giant:" + index;
    }

    private static String getBulkKey(long index) {
        return "bulk:" + HexFormat.of().toHexDigits(index * 0x9E3779B97F4A7C15L).repeat(15);
    }
}
