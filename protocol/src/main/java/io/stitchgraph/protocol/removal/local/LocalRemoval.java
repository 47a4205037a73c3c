package io.stitchgraph.protocol.removal.local;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.message.StageRequest.SwitchFenced.Decrement;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.staging.StagingAttempt;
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
    private static final long MAX_UNAVAILABLE_NANOS = 30_000 * MILLISECOND;

    private final ServerContext context;
    private final Gateway gateway;
    private final StagingAttempt attempt;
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
    private @Nullable SplitPlan lastPlan;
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
            StagingAttempt attempt,
            RemovalSet removals,
            int attemptNumber,
            Runnable onTooLarge,
            Consumer<String> onFailure) {
        this.context = context;
        this.gateway = gateway;
        this.attempt = attempt;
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
        updatePlan(version, () -> stagePlan(reservation, requireNonNull(lastPlan), next));
    }

    /** Plans for version, and stages nothing. */
    public void updatePlan(long version, Runnable next) {
        var roundLimits = new SplitSearch.Limits(2 * limits.maxKnownNodeCount(), 2 * limits.maxChangeCount());
        findPlan(version, roundLimits, ROUND_READ_LIMITS, _ -> next.run());
    }

    /** Returns the keys that a fence must have to keep the last plan valid. Without any, that plan changes no label. */
    public List<byte[]> listDependencyKeys() {
        return requireNonNull(lastPlan).dependencyKeys();
    }

    /** Stages the last plan without its changes to the live labels, which {@link #listDecrements} has. No round may precede it. */
    public void stageParts(StageCalls.Reservation reservation, Consumer<Round> next) {
        SplitPlan plan = requireNonNull(lastPlan);
        stagePlan(
                reservation,
                new SplitPlan(plan.removedKeys(), plan.detachedParts(), List.of(), plan.dependencyKeys()),
                next);
    }

    /** Returns what the last plan takes from each component, with the totals of its version. */
    public List<Decrement> listDecrements() {
        return streamShrinkingRemainders()
                .map(remainder -> createDecrement(
                        remainder,
                        remainder.label(),
                        remainder.size() + remainder.lostKeys().size(),
                        remainder.bannedCount() + remainder.lostBannedCount()))
                .toList();
    }

    /** Like {@link #listDecrements}, with the labels and totals of a later version. It reads no edge. */
    public void readDecrements(long version, Consumer<List<Decrement>> next) {
        this.<List<Decrement>>readGraph(
                version,
                COUNT_LIMITS,
                (reader, onDone) -> {
                    List<Decrement> decrements = new ArrayList<>();
                    PendingCalls.runStep(
                            pending -> streamShrinkingRemainders()
                                    .forEach(remainder -> readDecrement(reader, remainder, pending, decrements::add)),
                            () -> onDone.accept(decrements));
                },
                next);
    }

    private static void readDecrement(
            GraphReader reader, SplitPlan.Remainder remainder, PendingCalls pending, Consumer<Decrement> consumer) {
        reader.findNode(
                remainder.lostKeys().getFirst(),
                pending.addCall(node -> reader.findSummary(
                        node.label(),
                        pending.addCall(summary -> consumer.accept(
                                createDecrement(remainder, node.label(), summary.size(), summary.bannedCount()))))));
    }

    private static Decrement createDecrement(SplitPlan.Remainder remainder, long label, long size, long bannedCount) {
        return new Decrement(
                new HeavyUpdate(label, size, bannedCount), remainder.lostKeys().size(), remainder.lostBannedCount());
    }

    private Stream<SplitPlan.Remainder> streamShrinkingRemainders() {
        return requireNonNull(lastPlan).remainders().stream()
                .filter(remainder -> !remainder.lostKeys().isEmpty());
    }

    private void stagePlan(StageCalls.Reservation reservation, SplitPlan plan, Consumer<Round> next) {
        if (stager == null) {
            stager = new SplitStager(context.partitioner(), reservation.firstSequences(), labelCounts);
        }
        SplitStager.Result staged = stager.stagePlan(plan);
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
                version, readLimits, (reader, onDone) -> search.findPlan(reader, planLimits, onDone), plan -> {
                    lastPlan = plan;
                    next.accept(plan);
                });
    }

    /** Runs onTooLarge instead of next if body passes null, or exceeds readLimits. body may run several times. */
    private <T> void readGraph(
            long version,
            BoundedReader.Limits readLimits,
            BiConsumer<GraphReader, Consumer<@Nullable T>> body,
            Consumer<T> next) {
        this.<Optional<T>>readUntilAvailable(
                version,
                context.getNanoTime(),
                (reader, onDone) -> body.accept(
                        new BoundedReader(
                                reader, readLimits, context::getNanoTime, () -> onDone.accept(Optional.empty())),
                        result -> onDone.accept(Optional.ofNullable(result))),
                createCallback(result -> {
                    attempt.setWaitReason(null);
                    result.ifPresentOrElse(next, onTooLarge);
                }));
    }

    /** A read fails if its version takes over 2 s to be shipped. So would that of the next attempt, so this one keeps its version. */
    private <T> void readUntilAvailable(
            long version, long startNanos, BiConsumer<GraphReader, Consumer<T>> body, Callback<T> callback) {
        gateway.getSearches()
                .readGraph(
                        version,
                        READ_TIMEOUT_MILLIS,
                        body,
                        Callback.create(callback::handleSuccess, (code, message) -> {
                            if (code == ErrorCode.UNAVAILABLE
                                    && context.getNanoTime() - startNanos < MAX_UNAVAILABLE_NANOS) {
                                attempt.setWaitReason(message);
                                attempt.retryLater(() -> readUntilAvailable(version, startNanos, body, callback));
                            } else {
                                callback.handleFailure(code, message);
                            }
                        }));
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
