package io.stitchgraph.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the server of each attempt: a write goes to the leader of its key's shard, a read to one of its replicas, and
 * anything else round-robin. A server that is unhealthy, marked avoid, slow or in a distant zone is passed over. At some
 * rates, {@link WriteBatcher} decides for the writes of edges. Thread-safe.
 */
final class Router {
    /**
     * @param candidates the servers with a stream or, if there is none, those for HTTP; never empty
     * @param shardMap null if the candidates have no streams
     * @param isClusterStalled most servers with a stream are unhealthy, so the cause lies in none of them. Calls then
     *     ignore health, or the first server to recover would get them all.
     */
    record View(List<Endpoint> candidates, @Nullable ShardMap shardMap, boolean isClusterStalled) {}

    private static final int BEST_RANK = 0;

    private final AtomicInteger rotationIndex =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 16));
    private final WriteBatcher batcher = new WriteBatcher(System.nanoTime());
    private final Supplier<@Nullable Endpoint> nextLeader = this::findNextLeader;
    private volatile View view;

    /** Owned by the monitor's thread. */
    private long viewNanos = System.nanoTime();

    Router(List<Endpoint> seeds) {
        view = new View(seeds, null, false);
    }

    View getView() {
        return view;
    }

    void setView(View newView) {
        view = newView;
        long nowNanos = System.nanoTime();
        batcher.updateState(newView.candidates(), nowNanos);
        SlowCallScore.markSlowServers(
                newView.candidates().stream()
                        .filter(endpoint -> !endpoint.isAvoided() && !endpoint.isDistant)
                        .map(endpoint -> endpoint.slowCalls)
                        .toList(),
                nowNanos - viewNanos);
        viewNanos = nowNanos;
    }

    /** Takes the latency of a check whose first attempt went to endpoint. */
    void recordLatency(Endpoint endpoint, HedgeDelay hedgeDelay, long latencyNanos) {
        hedgeDelay.recordLatency(latencyNanos);
        if (view.candidates().size() >= SlowCallScore.MIN_SERVER_COUNT) {
            endpoint.slowCalls.recordCall(hedgeDelay.classifyLatency(latencyNanos));
        }
    }

    /** Like {@link #selectEndpoint}, for a call that begins at startNanos. */
    Endpoint selectFirstEndpoint(Route route, long startNanos) {
        Endpoint batchEndpoint = route.isEdgeCheck() ? batcher.addWrite(nextLeader, startNanos) : null;
        return batchEndpoint != null ? batchEndpoint : selectEndpoint(route);
    }

    /** Returns null unless some shard's leader has the best rank. */
    private @Nullable Endpoint findNextLeader() {
        View current = view;
        ShardMap shardMap = current.shardMap();
        Endpoint leader = shardMap == null
                ? null
                : findBest(current, shardMap.getLeaders(), rotationIndex.getAndIncrement(), endpoint -> false);
        return leader != null && getRank(current, leader) == BEST_RANK ? leader : null;
    }

    Endpoint selectEndpoint(Route route) {
        if (route.server() != null) {
            return route.server();
        }
        View current = view;
        Endpoint previous = route.affinity() == null ? null : route.affinity().endpoint;
        return previous != null && getRank(current, previous) == BEST_RANK
                ? previous
                : Objects.requireNonNull(findBest(current, route, endpoint -> false));
    }

    /** Prefers another server of the same health, so that a retry leaves one that is overloaded. */
    Endpoint selectRetryEndpoint(Route route, Endpoint failedEndpoint) {
        View current = view;
        Endpoint other = route.server() == null ? findBest(current, route, failedEndpoint::equals) : null;
        return other == null || other.getHealth().compareTo(failedEndpoint.getHealth()) > 0
                ? selectEndpoint(route)
                : other;
    }

    /** Returns null if no other server is likely to answer sooner. */
    @Nullable
    Endpoint selectHedgeEndpoint(Route route, Predicate<Endpoint> isExcluded) {
        View current = view;
        Endpoint best =
                route.server() != null || current.isClusterStalled() ? null : findBest(current, route, isExcluded);
        return best != null && best.isHealthy() ? best : null;
    }

    private @Nullable Endpoint findBest(View current, Route route, Predicate<Endpoint> isExcluded) {
        ShardMap shardMap = current.shardMap();
        ShardMap.Shard shard = shardMap == null || route.key() == null ? null : shardMap.findShard(route.key());
        if (shardMap != null && shard != null) {
            Endpoint leader = route.isEdgeCheck() ? shardMap.selectLogLeader(shard) : shard.leader();
            if (route.isWrite()
                    && leader != null
                    && getRank(current, leader) == BEST_RANK
                    && !isExcluded.test(leader)) {
                return leader;
            }
            int startIndex = ThreadLocalRandom.current().nextInt(1 << 16);
            Endpoint replica = findBest(current, shard.replicas(), startIndex, isExcluded);
            if (replica != null && getRank(current, replica) == BEST_RANK) {
                return replica;
            }
        }
        return findBest(current, current.candidates(), rotationIndex.getAndIncrement(), isExcluded);
    }

    /** Takes turns among the servers of the best rank, so that the successor of a failed one gets no double share. */
    private static @Nullable Endpoint findBest(
            View current, List<Endpoint> endpoints, int turn, Predicate<Endpoint> isExcluded) {
        int size = endpoints.size();
        Endpoint best = null;
        int bestRank = Integer.MAX_VALUE;
        int tieCount = 0;
        for (int offset = 0; offset < size; offset++) {
            Endpoint endpoint = endpoints.get(Math.floorMod(turn + offset, size));
            if (isExcluded.test(endpoint)) {
                continue;
            }
            int rank = getRank(current, endpoint);
            if (offset == 0 && rank == BEST_RANK) {
                return endpoint;
            }
            tieCount = rank < bestRank ? 0 : tieCount;
            if (rank <= bestRank && ThreadLocalRandom.current().nextInt(++tieCount) == 0) {
                best = endpoint;
                bestRank = rank;
            }
        }
        return best;
    }

    /** Lower is better. */
    private static int getRank(View current, Endpoint endpoint) {
        if (current.shardMap() == null) {
            return endpoint.getHealth().ordinal();
        }
        if (endpoint.stream == null) {
            return Integer.MAX_VALUE;
        }
        int healthRank = current.isClusterStalled() ? 0 : endpoint.getHealth().ordinal();
        return 4 * healthRank
                + (endpoint.isAvoided() ? 2 : 0)
                + (endpoint.isDistant || endpoint.slowCalls.isSlow() ? 1 : 0);
    }
}
