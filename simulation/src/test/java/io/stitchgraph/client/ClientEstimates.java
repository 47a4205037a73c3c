package io.stitchgraph.client;

import java.util.List;
import java.util.stream.Stream;

/** The Java client's estimates of latencies and of slow servers, for a client in virtual time. */
public final class ClientEstimates {
    private static final long FAILOVER_DELAY_NANOS = 200_000_000;

    private final HedgeDelay writeDelay = new HedgeDelay(FAILOVER_DELAY_NANOS);
    private final HedgeDelay readDelay = new HedgeDelay(FAILOVER_DELAY_NANOS);
    private final List<SlowCallScore> scores;

    public ClientEstimates(int serverCount) {
        scores = Stream.generate(SlowCallScore::new).limit(serverCount).toList();
    }

    public long getHedgeNanos(boolean isWrite) {
        return (isWrite ? writeDelay : readDelay).getNanos();
    }

    public void recordLatency(int serverId, boolean isWrite, long latencyNanos) {
        HedgeDelay delay = isWrite ? writeDelay : readDelay;
        delay.recordLatency(latencyNanos);
        scores.get(serverId).recordCall(delay.classifyLatency(latencyNanos));
    }

    public void markSlowServers(List<Integer> candidateIds, long elapsedNanos) {
        SlowCallScore.markSlowServers(candidateIds.stream().map(scores::get).toList(), elapsedNanos);
    }

    public boolean isSlow(int serverId) {
        return scores.get(serverId).isSlow();
    }
}
