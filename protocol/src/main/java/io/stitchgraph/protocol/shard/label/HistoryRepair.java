package io.stitchgraph.protocol.shard.label;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.storage.history.DeltaHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refetches the gaps that damage has left in the history of a replica whose labels are past them. The labels in memory
 * are intact, so the replica keeps answering meanwhile. Owned by the event loop.
 */
final class HistoryRepair {
    private static final long RETRY_NANOS = 250 * MILLISECOND;

    private final ServerContext context;
    private final LabelResources resources;
    private final LabelStore labels;
    private final DeltaSources sources;
    private final CoalescingTask task;
    private final TransferLimiter limiter;
    private int attemptIndex;
    private boolean isStoring;
    private long fetchNanos;
    private long baseVersion;
    private DeltaSources.@Nullable Fetch unansweredFetch;

    HistoryRepair(ServerContext context, LabelResources resources, LabelStore labels, DeltaSources sources) {
        this.context = context;
        this.resources = resources;
        this.labels = labels;
        this.sources = sources;
        limiter = resources.deltaBudget().getFetchLimiter();
        task = new CoalescingTask(context, this::retryFetch);
        fetchNanos = context.getNanoTime();
    }

    /** Starts the repair unless it is running. */
    void scheduleRepair() {
        task.runWithin(RETRY_NANOS);
    }

    /** Takes the version of the last base in the shard's log. The peers may no longer have the blocks up to it. */
    void setBaseVersion(long version) {
        baseVersion = version;
    }

    /** Returns the version after which the blocks of gap are fetched. The base replaces the rest of the gap. */
    private long getFetchVersion(DeltaHistory.Gap gap) {
        return baseVersion < gap.lastVersion() ? Math.max(baseVersion, gap.afterVersion()) : gap.afterVersion();
    }

    /** Stores update and returns true if it begins at a gap. */
    boolean handleFetchedUpdate(int senderId, @Nullable ShardUpdate update) {
        if (unansweredFetch != null && unansweredFetch.sourceId() == senderId && unansweredFetch.isAnsweredBy(update)) {
            unansweredFetch = null;
        }
        if (update == null) {
            return false;
        }
        boolean fillsGap = !update.blocks().isEmpty()
                && labels.listPassedGaps().stream().anyMatch(gap -> getFetchVersion(gap) == update.baseVersion());
        TransferLimiter.Permit permit = limiter.createPermit(() -> {});
        if (fillsGap && !isStoring && permit.tryAcquire()) {
            isStoring = true;
            if (update.isLarge()) {
                resources.deltaBudget().recordLargeResponse(fetchNanos, context.getNanoTime());
            }
            labels.storeMissingBlocks(update, () -> {
                isStoring = false;
                permit.release();
                fetchGap();
            });
        } else {
            // A waiting update would occupy the heap, so the next attempt fetches it again.
            permit.release();
        }
        return fillsGap;
    }

    void close() {
        task.close();
    }

    private void retryFetch() {
        long nowNanos = context.getNanoTime();
        if (nowNanos - fetchNanos < resources.deltaBudget().updateFetchTimeout(0, nowNanos)) {
            scheduleRepair();
        } else {
            if (unansweredFetch != null) {
                resources.fetchLimiter().blockSource(unansweredFetch.sourceId());
                unansweredFetch = null;
            }
            attemptIndex++;
            fetchGap();
        }
    }

    /** Tries each source for each gap in turn, so that a gap which none can fill does not block the others. */
    private void fetchGap() {
        List<DeltaHistory.Gap> gaps = labels.listPassedGaps();
        if (!gaps.isEmpty()) {
            DeltaHistory.Gap gap = gaps.get(attemptIndex / sources.countSources() % gaps.size());
            unansweredFetch = sources.sendFetch(attemptIndex, getFetchVersion(gap));
            fetchNanos = context.getNanoTime();
            scheduleRepair();
        }
    }
}
