package io.stitchgraph.protocol.ball;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallCoverage;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.BallRequest.ChangedNodes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.storage.edge.Neighborhood;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the nodes that some bans or changes add to a table, by a breadth-first search on all shards. It reads the edges of
 * the result's readVersion, and the degrees of its minVersion. It does not expand a node that the base table has at that distance, so
 * that table must have only whole jobs. Failed calls are repeated. Owned by the event loop.
 */
final class BallJob {
    private static final int BATCH_NODE_COUNT = 1024;
    private static final int BATCH_PAGE_COUNT = 8;
    private static final int MAX_SHARD_CALL_COUNT = 2;
    private static final long RETRY_NANOS = 200 * MILLISECOND;

    /** After this much work in one task, the job yields the loop. */
    private static final long MAX_TASK_NANOS = 2 * MILLISECOND;

    /** Why the nodes of a step are read. */
    private enum Purpose {
        /** Their neighbors before a removal have lost an edge. */
        REMOVED,
        /** They have lost an edge, and so may no longer be hubs. */
        REDUCED,
        /** They may be new at the step's distance. */
        REACHED,
        /** They have the step's distance, and new edges. */
        EXTENDED,
        /** They have the step's distance, but may have been skipped as hubs. */
        RESTORED
    }

    /** The nodes of one purpose and distance. Steps of a later stage wait, so that they get few repeats and full batches. */
    private final class Step {
        final Purpose purpose;
        final int distance;
        final int stage;
        final NodeQueue nodes = new NodeQueue(shardCount, this::needsRead);
        final List<ArrayDeque<BallRequest.NextPage>> pagesByShard = new ArrayList<>();
        int pageCount;
        int callCount;

        Step(Purpose purpose, int distance) {
            this.purpose = purpose;
            this.distance = distance;
            stage = Math.min(purpose.ordinal(), Purpose.REACHED.ordinal()) + distance;
            steps.add(this);
        }

        boolean needsRead(int shardId, int fingerprint) {
            // A hub of an earlier job is read again, because another key may have its fingerprint by now.
            return purpose != Purpose.REACHED
                    || (getDistance(shardId, fingerprint) > distance
                            && added.getHubDistance(shardId, fingerprint) > distance);
        }

        void addPage(int shardId, BallRequest.NextPage page) {
            while (pagesByShard.size() <= shardId) {
                pagesByShard.add(new ArrayDeque<>(1));
            }
            pagesByShard.get(shardId).add(page);
            pageCount++;
        }

        List<BallRequest.NextPage> takePages(int shardId) {
            List<BallRequest.NextPage> pages = new ArrayList<>();
            while (shardId < pagesByShard.size()
                    && !pagesByShard.get(shardId).isEmpty()
                    && pages.size() < BATCH_PAGE_COUNT) {
                pages.add(pagesByShard.get(shardId).removeFirst());
            }
            pageCount -= pages.size();
            return pages;
        }

        boolean hasQueuedReads() {
            return nodes.getSize() > 0 || pageCount > 0;
        }
    }

    private final ServerContext context;
    private final GroupCaller caller;
    private final int shardCount;
    private final BallTable base;
    private final BallTable added;
    private final BallCoverage result;
    private final Runnable onProgress;
    private final CoalescingTask sendTask;
    private final int[] callCountsByShard;
    private final List<Step> steps = new ArrayList<>();
    private final Step removedStep;
    private final Step reducedStep;

    // By distance.
    private final List<Step> reachedSteps;
    private final List<Step> extendedSteps;
    private final List<Step> restoredSteps;

    /** The version after which {@link #addChanges} has listed. */
    private long startVersion;

    /** The step whose queue is emptied out of turn, because the queues have exceeded their memory. */
    private @Nullable Step drainedStep;

    private int listingCount;
    private int nextShardId;
    private boolean hasGap;
    private boolean isDone;
    private boolean isCancelled;

    /** onProgress runs after each round of calls, and so once the job is done or has a gap. */
    BallJob(ServerContext context, GroupCaller caller, BallTable base, BallCoverage result, Runnable onProgress) {
        this.context = context;
        this.caller = caller;
        this.base = base;
        this.result = result;
        this.onProgress = onProgress;
        shardCount = context.settings().shardCount();
        added = new BallTable(shardCount);
        callCountsByShard = new int[shardCount];
        removedStep = new Step(Purpose.REMOVED, 0);
        reducedStep = new Step(Purpose.REDUCED, 0);
        reachedSteps = createSteps(Purpose.REACHED, result.radius());
        extendedSteps = createSteps(Purpose.EXTENDED, result.radius() - 1);
        restoredSteps = createSteps(Purpose.RESTORED, result.radius());
        sendTask = new CoalescingTask(context, this::sendCalls);
        sendTask.runSoon();
    }

    /** Returns the nodes that the job has added so far. */
    BallTable getAdded() {
        return added;
    }

    BallCoverage getResult() {
        return result;
    }

    boolean isDone() {
        return isDone;
    }

    /** Returns true if a shard cannot list its changes, so that only a new build can continue. */
    boolean hasGap() {
        return hasGap;
    }

    void cancel() {
        isCancelled = true;
        sendTask.close();
    }

    void addBan(int shardId, int fingerprint) {
        reachedSteps.getFirst().nodes.addNode(shardId, fingerprint);
    }

    /** Adds the nodes of a {@link BallRequest.ListBans} up to the result's banVersion. */
    void addBans(long afterVersion) {
        listingCount += shardCount;
        IntStream.range(0, shardCount).forEach(shardId -> listBans(shardId, afterVersion, new byte[0]));
    }

    /** Adds the changes of the edges after afterVersion, which must be the edgeVersion of the base table. */
    void addChanges(long afterVersion, Executor worker) {
        startVersion = afterVersion;
        listingCount += shardCount;
        IntStream.range(0, shardCount).forEach(shardId -> listChanges(shardId, afterVersion, worker));
    }

    private List<Step> createSteps(Purpose purpose, int maxDistance) {
        return IntStream.rangeClosed(0, maxDistance)
                .mapToObj(distance -> new Step(purpose, distance))
                .toList();
    }

    private int getDistance(int shardId, int fingerprint) {
        return Math.min(base.getDistance(shardId, fingerprint), added.getDistance(shardId, fingerprint));
    }

    private void listBans(int shardId, long afterVersion, byte[] position) {
        callShard(shardId, _ -> new BallRequest.ListBans(afterVersion, result.banVersion(), position), 0, response -> {
            var page = BallRequest.BannedNodes.decode(response.payload().openReader());
            page.fingerprints().forEach(fingerprint -> addBan(shardId, fingerprint));
            if (page.nextPosition().length == 0) {
                listingCount--;
            } else {
                listBans(shardId, afterVersion, page.nextPosition());
            }
        });
    }

    private void listChanges(int shardId, long afterVersion, Executor worker) {
        callShard(
                shardId,
                failureCount -> new BallRequest.ListChanges(afterVersion, result.readVersion(), failureCount % 2 == 1),
                0,
                response -> {
                    ChangedNodes changes =
                            ChangedNodes.decode(response.payload().openReader());
                    hasGap |= changes.minAfterVersion() > afterVersion;
                    changes.removedNodes().forEach(fingerprint -> removedStep.nodes.addNode(shardId, fingerprint));
                    changes.reducedNodes().forEach(fingerprint -> reducedStep.nodes.addNode(shardId, fingerprint));
                    if (changes.hasUnlistedRemoval()) {
                        base.forEachHub(shardId, hub -> reducedStep.nodes.addNode(shardId, hub));
                    }
                    context.runOnWorker(worker, () -> selectExpanded(shardId, changes.extendedNodes()), members -> {
                        members.forEach(fingerprint -> extendedSteps
                                .get(base.getDistance(shardId, fingerprint))
                                .nodes
                                .addNode(shardId, fingerprint));
                        if (changes.endVersion() < result.readVersion() && !hasGap) {
                            listChanges(shardId, changes.endVersion(), worker);
                        } else {
                            listingCount--;
                        }
                        sendTask.runSoon();
                    });
                });
    }

    /** Every new edge of the cluster passes this test, so it runs on a worker. */
    private IntList selectExpanded(int shardId, IntList fingerprints) {
        IntList members = new IntArrayList();
        for (int start = 0; start < fingerprints.size(); start += BallTable.PREFETCH_COUNT) {
            IntList part = fingerprints.subList(start, Math.min(fingerprints.size(), start + BallTable.PREFETCH_COUNT));
            base.prefetchNodes(part.size(), _ -> shardId, part::getInt);
            part.forEach(fingerprint -> {
                if (base.getDistance(shardId, fingerprint) < result.radius()) {
                    members.add(fingerprint);
                }
            });
        }
        return members;
    }

    private void sendCalls() {
        int stage = listingCount > 0 ? 0 : Integer.MAX_VALUE;
        long queuedCount = 0;
        for (Step step : steps) {
            queuedCount += step.nodes.getSize();
            stage = step.hasQueuedReads() || step.callCount > 0 ? Math.min(stage, step.stage) : stage;
        }
        isDone = stage == Integer.MAX_VALUE && !hasGap;
        long maxQueuedCount = Math.min(
                context.platform().memory().getBudget().getBallQueueBytes() / Integer.BYTES,
                context.getKnob("ballQueuedNodeCount", 16, Integer.MAX_VALUE));
        if (drainedStep != null && !drainedStep.hasQueuedReads()) {
            drainedStep = null;
        }
        for (Step step : reachedSteps) {
            // The furthest nodes add the fewest others.
            if (queuedCount > maxQueuedCount
                    && step.nodes.getSize() > queuedCount / (2L * reachedSteps.size())
                    && (drainedStep == null || step.stage > drainedStep.stage)) {
                drainedStep = step;
            }
        }
        stage = drainedStep == null ? stage : drainedStep.stage;
        long startNanos = context.getNanoTime();
        for (Step step : steps) {
            if (step.stage == stage && step.hasQueuedReads()) {
                sendCalls(step, startNanos);
            }
        }
        added.flushEntries();
        onProgress.run();
    }

    private void sendCalls(Step step, long startNanos) {
        for (int count = 0; count < shardCount; count++) {
            if (context.getNanoTime() - startNanos > MAX_TASK_NANOS) {
                sendTask.runWithin(0);
                return;
            }
            nextShardId = (nextShardId + 1) % shardCount;
            boolean hasSent = true;
            while (hasSent && callCountsByShard[nextShardId] < MAX_SHARD_CALL_COUNT) {
                hasSent = sendBatch(step, nextShardId);
            }
        }
        if (!step.hasQueuedReads()) {
            sendTask.runWithin(0); // The queue may have had only finished nodes.
        }
    }

    /** Returns false if step has nothing for shardId. */
    private boolean sendBatch(Step step, int shardId) {
        IntList fingerprints = step.nodes.takeNodes(shardId, context.getKnob("ballBatchSize", 1, BATCH_NODE_COUNT));
        List<BallRequest.NextPage> pages = step.takePages(shardId);
        if (fingerprints.isEmpty() && pages.isEmpty()) {
            return false;
        }
        long version = step.purpose == Purpose.REMOVED ? startVersion : result.readVersion();
        boolean ignoresDegree = step.distance == 0 && step.purpose != Purpose.REDUCED;
        var request = new BallRequest.Expand(
                version,
                step.distance == result.radius() ? version : step.purpose == Purpose.EXTENDED ? startVersion : 0,
                Math.min(version, result.minVersion()),
                ignoresDegree ? Neighborhood.NO_MAX_DEGREE : result.maxDegree(),
                fingerprints,
                pages);
        context.addCount(Counter.BALL_FILTER_READS, fingerprints.size() + pages.size());
        step.callCount++;
        callCountsByShard[shardId]++;
        callShard(shardId, _ -> request, 0, response -> {
            step.callCount--;
            callCountsByShard[shardId]--;
            if (step.purpose == Purpose.REACHED && step.distance == 0) {
                // The replica may lack a node that was banned after the version of the edges.
                fingerprints.forEach(fingerprint -> added.addNode(shardId, fingerprint, 0));
            }
            IntList hubs = new IntArrayList();
            for (ByteReader reader = response.payload().openReader(); reader.hasRemaining(); ) {
                handleNode(step, shardId, reader, hubs);
            }
            hubs.forEach(hub -> {
                if (step.purpose != Purpose.REDUCED && base.getHubDistance(shardId, hub) > step.distance) {
                    added.addHub(shardId, hub, step.distance);
                }
            });
            added.flushEntries();
        });
        return true;
    }

    /** Consumes one node of the response to a {@link BallRequest.Expand}, and adds it to hubs if it is one. */
    private void handleNode(Step step, int shardId, ByteReader reader, IntList hubs) {
        int fingerprint = reader.readInt();
        if (reader.readBoolean()) {
            hubs.add(fingerprint);
            return;
        }
        int distance = step.purpose == Purpose.REDUCED ? getDistance(shardId, fingerprint) : step.distance;
        for (int count = reader.readVarint32(); count > 0; count--) {
            int neighborShardId = reader.readVarintBelow(shardCount);
            int neighbor = reader.readInt();
            switch (step.purpose) {
                case REMOVED -> reducedStep.nodes.addNode(neighborShardId, neighbor);
                case REDUCED -> distance = Math.min(distance, 1 + getDistance(neighborShardId, neighbor));
                default -> reachedSteps.get(distance + 1).nodes.addNode(neighborShardId, neighbor);
            }
        }
        if (reader.readBoolean()) {
            step.addPage(shardId, BallRequest.NextPage.decode(reader));
        }
        if (step.purpose == Purpose.REDUCED && distance <= result.radius()) {
            restoredSteps.get(distance).nodes.addNode(shardId, fingerprint);
        } else if (step.purpose == Purpose.RESTORED || (step.purpose == Purpose.REACHED && distance > 0)) {
            added.addNode(shardId, fingerprint, distance);
        }
    }

    /** createRequest takes the number of earlier failures. */
    private void callShard(
            int shardId, IntFunction<GroupRequest> createRequest, int failureCount, Consumer<CallResponse> onResponse) {
        if (isCancelled) {
            return;
        }
        caller.callGroup(shardId, createRequest.apply(failureCount), () -> isCancelled, response -> {
            if (response == null || response.value() != 0) {
                context.platform()
                        .loop()
                        .schedule(RETRY_NANOS, () -> callShard(shardId, createRequest, failureCount + 1, onResponse));
            } else if (!isCancelled) {
                onResponse.accept(response);
                sendTask.runSoon();
            }
        });
    }
}
