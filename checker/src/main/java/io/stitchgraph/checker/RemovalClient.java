package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Edge;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs removals and unblocks, one at a time, on the keys that the other clients are writing. Each request goes to a random
 * server. Thread-safe.
 */
final class RemovalClient {
    enum Kind {
        /** A bridge between two new components, so it certainly splits. */
        BRIDGE,
        EDGES,
        NODES,
        /** Of the versions before the last removal. It runs beside the later operations. */
        RETENTION,
        BLOCK,
        UNBLOCK,
        LOAD,
        VERSIONS,
        EXPIRY
    }

    private static final int OLD_EDGE_COUNT = 2000;
    private static final Duration EXPIRY_PERIOD = Duration.ofSeconds(1);
    private static final int MAX_VERSION_COUNT = 20;
    private static final Duration PAUSE_FOR_EACH_ROUND = Duration.ofSeconds(40);

    private final RecordingClient client;
    private final RequestGenerator generator;
    private final OperationClient operations;
    private final RetentionClient retentions;
    private final AtomicInteger turnCount = new AtomicInteger();
    private final List<Long> removalVersions = new ArrayList<>();

    /** The request whose client was interrupted before it saw the end. */
    private @Nullable Request pendingRequest;

    private int operationCount;
    private List<Edge> oldEdges = List.of();
    private Instant lastSeenTime = Instant.EPOCH;
    private long lastSeenMicros;

    RemovalClient(
            RecordingClient client,
            RequestGenerator generator,
            OperationClient operations,
            RetentionClient retentions) {
        this.retentions = retentions;
        this.client = client;
        this.generator = generator;
        this.operations = operations;
    }

    synchronized List<Long> getRemovalVersions() {
        return List.copyOf(removalVersions);
    }

    /**
     * Shortens the periods, and writes the edges that expiries may take: a tree that hangs on keys of the load. It precedes
     * the preload, so that the giant stays.
     */
    synchronized void prepareExpiries(RandomGenerator random, LongSupplier historyMicros) throws InterruptedException {
        double periodDays =
                (double) EXPIRY_PERIOD.toMillis() / Duration.ofDays(1).toMillis();
        oldEdges = IntStream.range(0, OLD_EDGE_COUNT)
                .mapToObj(index -> new Edge(
                        "old:" + index,
                        index % 50 == 0 ? generator.chooseKey(random) : "old:" + random.nextInt(index),
                        "link"))
                .toList();
        writeEdges(random, oldEdges);
        // A removal ends the cluster's own retries of that write, which could otherwise count as later ones.
        runOperation(random, Kind.BRIDGE);
        operations.sendUntilVerdict(
                random, Request.createPost(Request.SETTINGS, Map.of("expiryPeriodDays", periodDays)));
        Thread.sleep(EXPIRY_PERIOD.multipliedBy(2));
        lastSeenTime = Instant.now();
        lastSeenMicros = historyMicros.getAsLong();
    }

    /** Takes the kinds in turn. Each round waits longer, because the check keeps a copy of the graph for each removal. */
    void runNextOperation(RandomGenerator random) throws InterruptedException {
        int turn = turnCount.getAndIncrement();
        Thread.sleep(PAUSE_FOR_EACH_ROUND.multipliedBy(turn / Kind.values().length));
        runOperation(random, Kind.values()[turn % Kind.values().length]);
    }

    synchronized void runOperation(RandomGenerator random, Kind kind) throws InterruptedException {
        finishPendingOperation(random);
        // The check reads the time of an expiry on the history's clock from its requestId.
        String requestId = "removal-" + ++operationCount + (kind == Kind.EXPIRY ? "-" + lastSeenMicros : "");
        if (kind == Kind.RETENTION) {
            retentions.startRetention(random, requestId, removalVersions);
            return;
        }
        List<String> readKeys = new ArrayList<>();
        Map<String, Object> body = new HashMap<>(createSelector(random, kind, requestId, readKeys));
        if (body.isEmpty()) {
            return;
        }
        body.put("requestId", requestId);
        pendingRequest = Request.createPost(kind == Kind.UNBLOCK ? Request.UNBLOCKS : Request.REMOVALS, body);
        JsonNode status = finishPendingOperation(random);
        Stream.generate(() -> generator.chooseKey(random)).limit(100).forEach(readKeys::add);
        operations.readKeysAround(random, readKeys, status);
        if (kind == Kind.BLOCK || kind == Kind.UNBLOCK) {
            writeEdges(random, List.of(new Edge(generator.chooseKey(random), readKeys.getFirst(), "link")));
        }
        // A concurrent ban of one of its nodes fails a block, and the run would then test none.
        if (kind == Kind.BLOCK
                && status.path("state").asText().equals("failed")
                && status.path("error").asText().contains("banned")) {
            runOperation(random, kind);
        }
    }

    /** Every removal must have a known end, because the history's graph depends on it. Returns that status. */
    synchronized JsonNode finishPendingOperation(RandomGenerator random) throws InterruptedException {
        Request request = pendingRequest;
        if (request == null) {
            return MissingNode.getInstance();
        }
        Exchange start = operations.sendUntilVerdict(random, request);
        JsonNode status = start.succeeded()
                ? operations.waitForEnd(
                        random, start.parseResponse().required("operationId").asText(), Purpose.OPERATION)
                : MissingNode.getInstance();
        pendingRequest = null;
        if (status.hasNonNull("version") && request.path().equals(Request.REMOVALS)) {
            removalVersions.add(Json.getLong(status, "version"));
        }
        return status;
    }

    /** Returns an empty map if there is nothing to remove. Adds the keys that the removal may detach to readKeys. */
    private Map<String, ?> createSelector(RandomGenerator random, Kind kind, String name, List<String> readKeys)
            throws InterruptedException {
        return switch (kind) {
            case BRIDGE -> {
                IntStream.range(0, 8).forEach(index -> readKeys.add(name + ":" + index));
                List<Edge> path = IntStream.range(1, readKeys.size())
                        .mapToObj(index -> new Edge(readKeys.get(index - 1), readKeys.get(index), "link"))
                        .toList();
                writeEdges(random, path);
                writeEdges(random, List.of(new Edge(readKeys.getFirst(), generator.chooseKey(random), "link")));
                yield Map.of("edges", addBanPathEdges(List.of(path.get(random.nextInt(path.size())))));
            }
            case EDGES -> {
                List<Edge> edges = addBanPathEdges(generator.listRecentEdges());
                edges.forEach(edge -> readKeys.addAll(List.of(edge.source(), edge.target())));
                yield edges.isEmpty() ? Map.of() : Map.of("edges", edges);
            }
            case NODES -> {
                readKeys.addAll(generator.chooseRemovableKeys(random));
                readKeys.addAll(generator.getBanPaths().takeRemovableKeys());
                yield Map.of("nodes", List.copyOf(readKeys));
            }
            case BLOCK, UNBLOCK -> {
                readKeys.addAll(RequestGenerator.JUNK_KEYS);
                yield kind == Kind.BLOCK
                        ? Map.of("nodes", RequestGenerator.JUNK_KEYS, "block", true)
                        : Map.of("nodes", RequestGenerator.JUNK_KEYS.subList(0, 2));
            }
            case RETENTION -> Map.of();
            case LOAD -> {
                String loadId = operations.takeDoneLoadId();
                yield loadId == null ? Map.of() : Map.of("loadOperationId", loadId);
            }
            case EXPIRY -> {
                int start = random.nextInt(OLD_EDGE_COUNT - 100);
                writeEdges(random, oldEdges.subList(start, start + 100));
                oldEdges.subList(start, start + 100).forEach(edge -> readKeys.add(edge.source()));
                yield Map.of("lastSeenBefore", lastSeenTime.toString());
            }
            case VERSIONS -> {
                // A range would also match the edges of bench, which checks its own answers.
                long toVersion = generator.getLatestVersion();
                yield client.isBesideBench()
                        ? Map.of()
                        : Map.of(
                                "fromVersion",
                                Math.max(generator.getPreloadVersion() + 1, toVersion - MAX_VERSION_COUNT),
                                "toVersion",
                                toVersion);
            }
        };
    }

    private List<Edge> addBanPathEdges(List<Edge> edges) {
        return Stream.concat(edges.stream(), generator.getBanPaths().takeRemovableEdges().stream())
                .toList();
    }

    private void writeEdges(RandomGenerator random, List<Edge> edges) throws InterruptedException {
        Exchange write = Recorder.sendUntil(
                client,
                () -> client.chooseServerId(random),
                Request.createPost(Request.EDGES, Map.of("edges", edges)),
                Recorder.OPERATION_TIMEOUT,
                Exchange::succeeded);
        generator.addVersion(write.parseVersion());
    }
}
