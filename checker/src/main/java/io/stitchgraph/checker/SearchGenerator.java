package io.stitchgraph.checker;

import io.stitchgraph.oracle.BanPathGenerator;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.Search;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates searches whose answers depend on single edges. They use a sliding range of small key groups, in which bans are
 * near and degrees are around maxDegree. A few keys are those of the other requests. Thread-safe.
 */
final class SearchGenerator {
    private static final int GROUP_SIZE = 12;
    private static final int ACTIVE_GROUP_COUNT = 8;
    private static final int WRITES_PER_GROUP = 12;
    private static final int MAX_DEGREE = 6;
    private static final List<String> EDGE_TYPES = List.of("link", "paid_with");

    private final RequestGenerator generator;
    private final AtomicLong writeCount = new AtomicLong();

    SearchGenerator(RequestGenerator generator) {
        this.generator = generator;
    }

    /** Returns a ban, an unban, or a write whose check searches the nearest ban. */
    Request createWrite(RandomGenerator random) {
        writeCount.incrementAndGet();
        Supplier<String> keys = chooseGroup(random);
        if (random.nextInt(4) == 0) {
            return generator.createBanWrite(random, List.of(keys.get()));
        }
        Map<String, Object> query = createLimits(random);
        query.put("maxDegree", random.nextInt(1, MAX_DEGREE));
        addMaxLag(random, query);
        List<Edge> edges = Stream.generate(() -> new Edge(keys.get(), keys.get(), chooseType(random)))
                .limit(random.nextInt(1, 4))
                .toList();
        return Request.createPost(
                Request.EDGES, Map.of("edges", edges, "check", listKeys(random, keys, 16), "nearestBan", query));
    }

    /** Returns the next requests of the {@link BanPathGenerator}, to be sent one after the other. */
    List<Request> createBanPathRequests(RandomGenerator random) {
        return generator.getBanPaths().createSteps(random).stream()
                .map(step -> switch (step) {
                    case BanPathGenerator.WriteBans(List<String> keys, boolean isBanned) ->
                        generator.createBanWrite(keys, isBanned);
                    case BanPathGenerator.WriteEdges(List<Edge> edges, Search search) ->
                        Request.createPost(
                                Request.EDGES,
                                search == null
                                        ? Map.of("edges", edges)
                                        : Map.of(
                                                "edges", edges,
                                                "check", search.startKeys(),
                                                "nearestBan", createQuery(random, search)));
                })
                .toList();
    }

    Request createPathSearch(RandomGenerator random) {
        Supplier<String> keys = chooseGroup(random);
        Map<String, Object> body = createLimits(random);
        body.put("nodes", listKeys(random, keys, 3));
        if (random.nextBoolean()) {
            body.put("target", keys.get());
        }
        if (random.nextBoolean()) {
            body.put("maxDegree", random.nextInt(MAX_DEGREE));
        }
        return generator.addReadMode(random, Request.createPost(Request.PATHS, body));
    }

    private Supplier<String> chooseGroup(RandomGenerator random) {
        long group = writeCount.get() / WRITES_PER_GROUP + random.nextInt(ACTIVE_GROUP_COUNT);
        return () -> "searched:" + group + "-" + random.nextInt(GROUP_SIZE);
    }

    private List<String> listKeys(RandomGenerator random, Supplier<String> groupKeys, int maxCount) {
        return Stream.generate(() -> random.nextInt(8) == 0 ? generator.chooseKey(random) : groupKeys.get())
                .limit(random.nextInt(1, maxCount + 1))
                .toList();
    }

    private static Map<String, Object> createQuery(RandomGenerator random, Search search) {
        Map<String, Object> query = new TreeMap<>(Map.of("maxHops", search.maxHops(), "maxDegree", search.maxDegree()));
        if (!search.edgeTypes().isEmpty()) {
            query.put("edgeTypes", search.edgeTypes());
        }
        addMaxLag(random, query);
        return query;
    }

    private static void addMaxLag(RandomGenerator random, Map<String, Object> query) {
        if (random.nextInt(4) > 0) {
            query.put("maxLagMillis", List.of(50, 2000, 60_000).get(random.nextInt(3)));
        }
    }

    private static Map<String, Object> createLimits(RandomGenerator random) {
        Map<String, Object> limits = new TreeMap<>();
        if (random.nextBoolean()) {
            limits.put("maxHops", random.nextInt(7));
        }
        if (random.nextInt(4) == 0) {
            limits.put("edgeTypes", List.of(chooseType(random)));
        }
        if (random.nextInt(4) == 0) {
            limits.put("maxVisited", random.nextInt(1, GROUP_SIZE));
        }
        return limits;
    }

    private static String chooseType(RandomGenerator random) {
        return EDGE_TYPES.get(random.nextInt(EDGE_TYPES.size()));
    }
}
