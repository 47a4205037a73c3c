package io.stitchgraph.protocol.removal.local;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and stages the removal of listed edges and nodes with a {@link SplitSearch}, on the coordinator alone. Its time
 * follows the parts that are detached, and not the size of the graph. Owned by the event loop.
 */
public final class LocalRemoval implements RemovalPlanner {
    private static final int MAX_KNOWN_NODE_COUNT = 250_000;
    private static final int MAX_CHANGE_COUNT = 30_000;

    /** An estimate of the heap that the search needs for a node. */
    private static final int KNOWN_NODE_BYTES = 256;

    /** Each round reads the edges of the closed parts again, so 8 MiB, or about 300,000 entries, bound the work in a pause. */
    private static final BoundedReader.Limits READ_LIMITS =
            new BoundedReader.Limits(8 << 20, 4096, 10_000 * MILLISECOND);

    private static final BoundedReader.Limits ROUND_READ_LIMITS = new BoundedReader.Limits(
            2 * READ_LIMITS.maxEdgeBytes(), 2 * READ_LIMITS.maxRoundCount(), 2 * READ_LIMITS.maxNanos());

    /** A count keeps no edge, and no round repeats it. */
    private static final BoundedReader.Limits COUNT_LIMITS =
            new BoundedReader.Limits(Long.MAX_VALUE, READ_LIMITS.maxRoundCount(), READ_LIMITS.maxNanos());

    private static final int MAX_INLINE_BYTES = 256 << 10;
    private static final long READ_TIMEOUT_MILLIS = 60_000;

    private final ServerContext context;
    private final Gateway gateway;
    private final MatchingEdges matches;
    private final SplitSearch search;
    private final SplitSearch.Limits limits;
    private final int attemptNumber;
    private final Runnable onTooLarge;
    private final Consumer<String> onFailure;
    private final int[] chunkCounts;

    /** For each shard, the chunks that follow those in its log. */
    private final List<List<byte[]>> inlineChunks;

    private int[] labelCounts = {};
    private @Nullable SplitStager stager;
    private boolean isClosed;

    /**
     * @param removals each rule must list edges or nodes
     * @param attemptNumber a later attempt reserves more spare labels
     * @param onTooLarge replaces a call's result if the removal needs the full planner. A round has twice the limits of the
     *     first plan, so that a few writes do not end the attempt.
     * @param onFailure replaces a call's result if the attempt cannot go on
     */
    public LocalRemoval(
            ServerContext context,
            Gateway gateway,
            RemovalSet removals,
            int attemptNumber,
            Runnable onTooLarge,
            Consumer<String> onFailure) {
        this.context = context;
        this.gateway = gateway;
        this.attemptNumber = attemptNumber;
        this.onTooLarge = onTooLarge;
        this.onFailure = onFailure;
        matches = new MatchingEdges(context.partitioner(), removals.rules());
        search = new SplitSearch(matches, removals.removesIsolatedNodes());
        long nodeBudget = context.platform().memory().getBudget().getSearchBytes() / 4 / KNOWN_NODE_BYTES;
        // The window scales the limit down in a cluster with tiny settings, so that tests reach both planners.
        int maxChangeCount = Math.min(MAX_CHANGE_COUNT, context.settings().windowEntryCount() / 2);
        limits = new SplitSearch.Limits(
                (int) Math.min(context.getKnob("plannerNodeCount", 16, MAX_KNOWN_NODE_COUNT), nodeBudget),
                maxChangeCount);
        chunkCounts = new int[context.settings().shardCount()];
        inlineChunks = Stream.<List<byte[]>>generate(ArrayList::new)
                .limit(chunkCounts.length)
                .toList();
    }

    @Override
    public void countEdges(long version, Consumer<long[]> next) {
        this.<long[]>readGraph(
                version,
                COUNT_LIMITS,
                (reader, onDone) -> PendingCalls.runStep(
                        pending -> matches.findEnds(reader, Long.MAX_VALUE, pending, _ -> {}),
                        () -> onDone.accept(matches.countByRule())),
                next);
    }

    @Override
    public void planRemoval(long version, Consumer<int[]> next) {
        findPlan(version, limits, READ_LIMITS, plan -> {
            labelCounts = SplitStager.countLabels(plan, context.partitioner(), attemptNumber);
            next.accept(labelCounts);
        });
    }

    @Override
    public void runRound(
            StageCalls.Reservation reservation, long version, List<Long> rankedLabels, Consumer<Round> next) {
        if (stager == null) {
            stager = new SplitStager(context.partitioner(), reservation.firstSequences(), labelCounts);
        }
        SplitStager current = stager;
        var roundLimits = new SplitSearch.Limits(2 * limits.maxKnownNodeCount(), 2 * limits.maxChangeCount());
        findPlan(version, roundLimits, ROUND_READ_LIMITS, plan -> {
            SplitStager.Result staged = current.stagePlan(plan);
            if (staged == null) {
                onFailure.accept("new writes have used up its spare labels");
                return;
            }
            for (int shardId = 0; shardId < chunkCounts.length; shardId++) {
                inlineChunks.get(shardId).addAll(staged.chunks().get(shardId));
            }
            PendingCalls.runStep(
                    pending -> appendChunksIfLarge(reservation.stageId(), pending),
                    () -> next.accept(new Round(
                            chunkCounts.clone(),
                            staged.changes(),
                            matches.countByRule(),
                            inlineChunks.stream().map(List::copyOf).toList())));
        });
    }

    /** The size of a search is unknown until it ends. */
    @Override
    public double getProgress() {
        return 0;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void findPlan(
            long version, SplitSearch.Limits planLimits, BoundedReader.Limits readLimits, Consumer<SplitPlan> next) {
        this.<SplitPlan>readGraph(
                version, readLimits, (reader, onDone) -> search.findPlan(reader, planLimits, onDone), next);
    }

    /** Runs onTooLarge instead of next if body passes null, or exceeds readLimits. */
    private <T> void readGraph(
            long version,
            BoundedReader.Limits readLimits,
            BiConsumer<GraphReader, Consumer<@Nullable T>> body,
            Consumer<T> next) {
        gateway.getSearches()
                .<Optional<T>>readGraph(
                        version,
                        READ_TIMEOUT_MILLIS,
                        (reader, onDone) -> body.accept(
                                new BoundedReader(
                                        reader,
                                        readLimits,
                                        context::getNanoTime,
                                        () -> onDone.accept(Optional.empty())),
                                result -> onDone.accept(Optional.ofNullable(result))),
                        createCallback(result -> result.ifPresentOrElse(next, onTooLarge)));
    }

    /** Chunks in a shard's log take a commit and a file, which stays in every checkpoint. So a few go with the switch. */
    private void appendChunksIfLarge(long stageId, PendingCalls pending) {
        long byteCount = inlineChunks.stream()
                .flatMap(List::stream)
                .mapToLong(chunk -> chunk.length)
                .sum();
        if (byteCount <= Math.min(MAX_INLINE_BYTES, context.settings().checkpointBytes() / 32)) {
            return;
        }
        for (int shardId = 0; shardId < chunkCounts.length; shardId++) {
            List<byte[]> chunks = List.copyOf(inlineChunks.get(shardId));
            inlineChunks.get(shardId).clear();
            int firstIndex = chunkCounts[shardId];
            chunkCounts[shardId] += chunks.size();
            gateway.getStageCalls()
                    .appendChunks(
                            stageId,
                            shardId,
                            firstIndex,
                            chunks,
                            () -> isClosed,
                            createCallback(pending.addCall(_ -> {})));
        }
    }

    private <T> Callback<T> createCallback(Consumer<T> onSuccess) {
        return Callback.create(
                value -> {
                    if (!isClosed) {
                        onSuccess.accept(value);
                    }
                },
                (_, message) -> {
                    if (!isClosed) {
                        onFailure.accept(message);
                    }
                });
    }
}
