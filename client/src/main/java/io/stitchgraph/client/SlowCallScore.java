package io.stitchgraph.client;

import java.util.Comparator;
import java.util.List;

/**
 * Tells whether one server gets more than its share of the slowest tenth of this client's checks, as a machine does whose
 * host stalls it. Any other server can answer instead. The score rises while over 18% of the server's calls are slow, and
 * also falls with time. So a slow server keeps getting a few calls, and the fewer the slower it is.
 * journal/commit-path.md has the measurements. Thread-safe; a lost update is one sample less.
 */
final class SlowCallScore {
    /** In a smaller cluster, the share of one server is too large to move for a gain at the p99. */
    static final int MIN_SERVER_COUNT = 24;

    /** The others must be able to take over the calls. */
    private static final int MAX_SLOW_SHARE_DIVISOR = 4;

    /** A slow call adds 1. */
    private static final double FAST_CALL_CREDIT = 0.22;

    private static final double DECAY_PER_NANO = 0.25 / 1e9;
    private static final double SLOW_SCORE = 3;

    /** Bounds for how long a server that has recovered is passed over. */
    private static final double MAX_SCORE = 2 * SLOW_SCORE;

    private record Snapshot(SlowCallScore owner, double score) {}

    private volatile double score;
    private volatile boolean isSlow;

    /** Lets elapsedNanos pass, and marks the slow ones among the servers that may get calls. Only one thread calls it. */
    static void markSlowServers(List<SlowCallScore> servers, long elapsedNanos) {
        List<Snapshot> ranking = servers.stream()
                .map(server -> new Snapshot(server, server.addScore(-DECAY_PER_NANO * elapsedNanos)))
                .sorted(Comparator.comparingDouble(snapshot -> -snapshot.score()))
                .toList();
        int maxSlowCount = ranking.size() < MIN_SERVER_COUNT ? 0 : ranking.size() / MAX_SLOW_SHARE_DIVISOR;
        for (int rank = 0; rank < ranking.size(); rank++) {
            Snapshot snapshot = ranking.get(rank);
            snapshot.owner().isSlow = rank < maxSlowCount && snapshot.score() >= SLOW_SCORE;
        }
    }

    boolean isSlow() {
        return isSlow;
    }

    void recordCall(boolean isSlowCall) {
        addScore(isSlowCall ? 1 : -FAST_CALL_CREDIT);
    }

    private double addScore(double change) {
        double previous = score;
        double next = Math.min(MAX_SCORE, Math.max(0, previous + change));
        if (next != previous) {
            score = next;
        }
        return next;
    }
}
