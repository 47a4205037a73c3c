package io.stitchgraph.checker;

import io.stitchgraph.oracle.Edge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates requests that race with each other, and bursts that exceed a server's limits. Thread-safe.
 *
 * <p>All clients write, ban, unban and read the same two <i>cohorts</i> of keys, so the nodes of a request are created,
 * merged and banned while it is in flight. Each burst creates <i>blocks</i>, components of 10,000 nodes, which later
 * writes join into a new heavy component, and then into the previous one.
 */
final class ContentionGenerator {
    private static final int COHORT_SIZE = 256;
    /** With about three edges in a write, most of a cohort ends in one component. */
    private static final int WRITES_PER_COHORT = 64;

    private static final int MAX_CHECK_KEYS = 1000;
    private static final int MAX_ITEMS = 10_000;
    private static final int BLOCKS_PER_BURST = 8;
    /** A server admits 65,536 edges in flight, and as many keys of reads. */
    private static final int COPIES_PER_BLOCK = 3;

    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong blockCount = new AtomicLong(BLOCKS_PER_BURST);
    private final RequestGenerator generator;

    ContentionGenerator(RequestGenerator generator) {
        this.generator = generator;
    }

    /** The check has the endpoints, some of them twice, and keys that only other requests write. */
    Request createEdgeWrite(RandomGenerator random) {
        writeCount.incrementAndGet();
        long cohort = chooseCohort(random);
        var edges = new ArrayList<Edge>();
        var checkKeys = new ArrayList<>(chooseKeys(random, random.nextInt(300) == 0 ? MAX_CHECK_KEYS - 100 : 3));
        for (int count = random.nextInt(30) == 0 ? random.nextInt(15, 40) : random.nextInt(1, 4); count > 0; count--) {
            Edge edge = chooseEdge(random, cohort);
            edges.add(edge);
            // A key that is a source and not checked takes another path in a cluster with relays.
            checkKeys.addAll(random.nextBoolean() ? List.of(edge.source(), edge.target()) : List.of(edge.target()));
        }
        if (checkKeys.size() > MAX_CHECK_KEYS - 100) {
            checkKeys.addAll(chooseKeys(random, MAX_CHECK_KEYS - checkKeys.size()));
        }
        Collections.shuffle(checkKeys, random);
        return Request.createPost(Request.EDGES, Map.of("edges", edges, "check", checkKeys));
    }

    Request createBanWrite(RandomGenerator random) {
        List<String> keys =
                chooseKeys(random, random.nextInt(1, 12)).stream().distinct().toList();
        return generator.createBanWrite(random, keys);
    }

    Request createFreshRead(RandomGenerator random) {
        long cohort = chooseCohort(random);
        return switch (random.nextInt(3)) {
            case 0 ->
                Request.createGet(Request.CONNECTED)
                        .withParameter("a", chooseCohortKey(random, cohort))
                        .withParameter("b", chooseCohortKey(random, cohort));
            case 1 -> Request.createGet(Request.COMPONENT).withParameter("node", chooseKey(random));
            default -> createBatchRead(random, random.nextInt(1, 12));
        };
    }

    /** Lists a component that is merging, or with isBlock one of 10,000 nodes or more. */
    Request createListing(RandomGenerator random, boolean isBlock) {
        Request request = switch (random.nextInt(3)) {
            case 0 -> Request.createGet(Request.SUBGRAPH);
            case 1 -> Request.createGet(Request.MEMBERS);
            default -> Request.createGet(Request.MEMBERS).withParameter("bannedOnly", true);
        };
        String key = isBlock ? chooseBlockKey(random, 1) : chooseCohortKey(random, chooseCohort(random));
        return request.withParameter("node", key).withParameter("limit", random.nextInt(1, isBlock ? 100_001 : 300));
    }

    /** Returns requests that one server cannot admit at the same time. */
    List<Request> createBurst(RandomGenerator random) {
        long firstBlock = blockCount.addAndGet(BLOCKS_PER_BURST) - BLOCKS_PER_BURST;
        var requests = new ArrayList<Request>();
        for (long block = firstBlock; block < firstBlock + BLOCKS_PER_BURST; block++) {
            requests.addAll(Collections.nCopies(COPIES_PER_BLOCK, createBlockWrite(random, block)));
            requests.add(createBatchRead(random, MAX_ITEMS));
            requests.add(createBanWrite(random));
        }
        return requests;
    }

    private Request createBlockWrite(RandomGenerator random, long block) {
        List<Edge> edges = IntStream.range(0, MAX_ITEMS)
                .mapToObj(index -> new Edge(
                        getBlockKey(block, index), getBlockKey(block, random.nextInt(Math.max(1, index))), "b"))
                .toList();
        return Request.createPost(Request.EDGES, Map.of("edges", edges, "check", chooseKeys(random, MAX_CHECK_KEYS)));
    }

    private Request createBatchRead(RandomGenerator random, int keyCount) {
        return Request.createPost(Request.COMPONENTS, Map.of("nodes", chooseKeys(random, keyCount)));
    }

    private Edge chooseEdge(RandomGenerator random, long cohort) {
        int draw = random.nextInt(5000);
        String source = chooseCohortKey(random, cohort);
        if (draw < 10) {
            return new Edge(chooseBlockKey(random, 1), chooseBlockKey(random, draw < 2 ? 2 : 1), "link");
        } else if (draw < 20) {
            return new Edge(source, chooseBlockKey(random, 1), "link");
        }
        return new Edge(
                source, draw < 100 ? source : chooseCohortKey(random, draw < 110 ? cohort + 1 : cohort), "link");
    }

    private List<String> chooseKeys(RandomGenerator random, int keyCount) {
        return Stream.generate(() -> chooseKey(random)).limit(keyCount).toList();
    }

    private String chooseKey(RandomGenerator random) {
        return random.nextInt(8) == 0 ? chooseBlockKey(random, 1) : chooseCohortKey(random, chooseCohort(random));
    }

    private long chooseCohort(RandomGenerator random) {
        return writeCount.get() / WRITES_PER_COHORT + random.nextInt(2);
    }

    /** Returns one of the first keys of a block of the latest burstCount bursts. */
    private String chooseBlockKey(RandomGenerator random, int burstCount) {
        return getBlockKey(blockCount.get() - 1 - random.nextInt(burstCount * BLOCKS_PER_BURST), random.nextInt(50));
    }

    private static String chooseCohortKey(RandomGenerator random, long cohort) {
        return "cohort:" + cohort + "-" + random.nextInt(COHORT_SIZE);
    }

    private static String getBlockKey(long block, int index) {
        return "block:" + block + "-" + index;
    }
}
