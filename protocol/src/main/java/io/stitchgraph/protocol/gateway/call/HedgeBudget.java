package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/**
 * Limits the hedges of each shard's lookups to a fifth of those, plus a burst. In a large cluster each attempt is a packet.
 * If a busy key has made all replicas of its shard slow, the hedges of all gateways would keep them saturated.
 * journal/commit-path.md has the measurements. Owned by the event loop.
 */
final class HedgeBudget {
    private static final int LOOKUPS_PER_HEDGE = 5;
    private static final int BURST_HEDGE_COUNT = 3;

    /** Without a budget, attempts follow after 1, 4, 9 and 16 times this, so each replica is asked before a refusal at 2 s. */
    private static final long UNBUDGETED_RETRY_NANOS = 120 * MILLISECOND;

    /** By shard, in lookups. */
    private final int[] debts;

    HedgeBudget(int shardCount) {
        debts = new int[shardCount];
    }

    void recordLookup(int shardId) {
        debts[shardId] = Math.max(0, debts[shardId] - 1);
    }

    /** Returns 0 if a lookup that has had attemptCount attempts in ageNanos may have another now, or else how long it waits. */
    long acquireAttempt(int shardId, int attemptCount, long ageNanos) {
        long delayNanos = UNBUDGETED_RETRY_NANOS * attemptCount * attemptCount - ageNanos;
        if (delayNanos > 0 && debts[shardId] <= (BURST_HEDGE_COUNT - 1) * LOOKUPS_PER_HEDGE) {
            debts[shardId] += LOOKUPS_PER_HEDGE;
            return 0;
        }
        return Math.max(0, delayNanos);
    }
}
