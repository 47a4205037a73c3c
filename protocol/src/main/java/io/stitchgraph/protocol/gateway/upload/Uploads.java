package io.stitchgraph.protocol.gateway.upload;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.RootCaller;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Blocks;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.UploadVolume;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes the batches of bulk loads to the shards' leaders, through a {@link BulkQueue}, so that they yield to checks. An
 * overloaded leader delays a batch instead of failing it. Once a second the root hears what has been staged here. Owned
 * by the event loop.
 */
final class Uploads {
    /** The window without checks has this share of a leader's queue: four of the largest stage entries. */
    private static final int WINDOW_DIVISOR = 16;

    // Each attempt carries the slice to a leader that is overloaded already, so the pause doubles.
    private static final long FIRST_PAUSE_NANOS = 100 * MILLISECOND;
    private static final long MAX_PAUSE_NANOS = 3200 * MILLISECOND;
    private static final long REPORT_NANOS = 1000 * MILLISECOND;

    /** Three quarters of the timeout. A batch that yields to checks takes half of it. */
    private static final double MAX_TIMELY_DUE_PROGRESS = 1.5;

    /** What this process has staged for one load. */
    private static final class Tally {
        final long token;
        final UploadVolume volume = new UploadVolume();
        boolean isActive;

        /** True once this server has every block that preceded the load. */
        boolean hasCurrentBlocks;

        Tally(long token) {
            this.token = token;
        }
    }

    private final ServerContext context;
    private final RootCaller root;
    private final Blocks blocks;
    private final Executor filterWorker;
    private final StageCalls stageCalls;
    private final Admission admission;
    private final BulkQueue queue;
    private final CoalescingTask reportTask;
    private final Map<Long, Tally> tallies = new TreeMap<>();

    /**
     * Running batches share the shards' throughput, and one that fails starts over, so too many would all time out for good.
     * A failure halves this limit, and each batch that succeeds well within its timeout adds 1.
     */
    private long maxRunningCount = Integer.MAX_VALUE;

    private int runningCount;

    Uploads(Services services, RootCaller root) {
        context = services.context();
        this.root = root;
        blocks = services.blocks();
        filterWorker = context.platform().loop().createWorker(EventLoop.WorkerKind.BACKGROUND);
        stageCalls = new StageCalls(context, services.dispatcher());
        admission = new Admission(context, "batches of bulk loads");
        queue = new BulkQueue(context, services.checks(), computeCost(context.getMaxQueueBytes() / WINDOW_DIVISOR));
        reportTask = new CoalescingTask(context, this::reportTallies);
    }

    void stageEdges(
            @Nullable OperationRecord load, LoadBatch batch, long timeoutMillis, Callback<LoadReceipts> callback) {
        if (load == null
                || load.state() != OperationRecord.State.UPLOADING
                || (load.areAllPartsFinished() && !batch.getSlices().isEmpty())) {
            callback.handleFailure(ErrorCode.INVALID_ARGUMENT, describeRefusal(load));
            return;
        }
        Tally tally = tallies.computeIfAbsent(
                load.id(), _ -> new Tally(context.platform().random().nextLong()));
        tally.isActive = true;
        reportTask.runWithin(REPORT_NANOS);
        ResourceExhaustion exhaustion = context.view().getExhaustion();
        if (exhaustion != null) {
            callback.handleFailure(ErrorCode.RESOURCE_EXHAUSTED, exhaustion.formatRefusal());
            return;
        }
        if (runningCount >= maxRunningCount && !batch.getSlices().isEmpty()) {
            callback.handleFailure(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "server %d runs at most %d batches of bulk loads at a time, because earlier ones failed"
                            .formatted(context.serverId(), maxRunningCount));
            return;
        }
        admission.startRequest(
                new Upload(load, batch, tally, callback),
                Admission.REQUEST_COST + batch.countHeapBytes(),
                context.platform().memory().getBudget().getLargeRequestBytes(),
                timeoutMillis);
    }

    private static long computeCost(long byteCount) {
        return Math.ceilDiv(byteCount * BulkQueue.SLICE_COST, LoadBatch.MAX_SLICE_BYTES / 2);
    }

    private static String describeRefusal(@Nullable OperationRecord load) {
        if (load == null) {
            return "no operation has this id";
        }
        return load.state() == OperationRecord.State.FAILED
                ? "the operation has failed: " + load.error()
                : "the operation accepts no edges: it is no load, has failed, or all of its parts are finished";
    }

    private void reportTallies() {
        OperationTable table = context.view().getOperations();
        tallies.keySet().removeIf(id -> {
            OperationRecord load = table.findRecord(id);
            return load == null ? id <= table.revision() : load.state() != OperationRecord.State.UPLOADING;
        });
        tallies.forEach((id, tally) -> {
            var volume = new UploadVolume().addVolume(tally.volume);
            boolean wasActive = tally.isActive;
            tally.isActive = false;
            root.callRoot(
                    new OperationRequest.ReportUpload(id, tally.token, wasActive, volume),
                    answer -> tally.isActive |= wasActive && answer == null);
            reportTask.runWithin(REPORT_NANOS);
        });
    }

    /** One batch. Timers and calls may refer to it after its admission has ended, so it then releases its slices. */
    private final class Upload extends Request<LoadReceipts> {
        private final OperationRecord load;
        private final List<LoadBatch.Slice> slices;
        private final Tally tally;
        private final AtomicInteger skippedCount;
        private UploadVolume volume;
        private LoadReceipts receipts = LoadReceipts.EMPTY;
        private int stagedSliceCount;
        private boolean isRunning;

        Upload(OperationRecord load, LoadBatch batch, Tally tally, Callback<LoadReceipts> callback) {
            super(callback);
            this.load = load;
            slices = new ArrayList<>(batch.getSlices());
            volume = batch.getVolume();
            skippedCount = batch.getSkippedCount();
            this.tally = tally;
        }

        @Override
        public void start() {
            if (tally.hasCurrentBlocks || slices.isEmpty()) {
                skipBlockedEdges(/* isCurrent= */ false);
            } else {
                confirmBlocks();
            }
        }

        private void confirmBlocks() {
            blocks.runWhenCurrent(this, _ -> {
                tally.hasCurrentBlocks = true;
                skipBlockedEdges(/* isCurrent= */ true);
            });
        }

        /** The load's job finds a block that the list lacks. Only a current list may skip an edge, since another may lack an unblock. */
        private void skipBlockedEdges(boolean isCurrent) {
            BlockList list = blocks.getList();
            if (list.isEmpty() || slices.isEmpty()) {
                submitSlices();
                return;
            }
            List<LoadBatch.Slice> input = List.copyOf(slices);
            context.runOnWorker(
                    filterWorker, () -> LoadBatch.copyUnblockedEdges(context.partitioner(), input, list), batch -> {
                        if (isDone()) {
                            return;
                        }
                        int blockedCount =
                                (int) (volume.getEdgeCount() - batch.getVolume().getEdgeCount());
                        if (blockedCount > 0 && !isCurrent) {
                            confirmBlocks();
                            return;
                        }
                        skippedCount.set(blockedCount);
                        volume = batch.getVolume();
                        slices.clear();
                        slices.addAll(batch.getSlices());
                        submitSlices();
                    });
        }

        private void submitSlices() {
            int sliceCount = slices.size();
            isRunning = sliceCount > 0;
            runningCount += isRunning ? 1 : 0;
            for (int index = 0; index < sliceCount && !isDone(); index++) {
                int sliceIndex = index;
                long cost = computeCost(slices.get(index).edges().getLength());
                queue.submitSlice(this, (index + 1.0) / sliceCount, onEnd -> {
                    appendSlice(sliceIndex, onEnd, FIRST_PAUSE_NANOS);
                    return cost;
                });
            }
            completeIfStaged();
        }

        @Override
        public void handleDone() {
            if (isRunning) {
                if (stagedSliceCount < slices.size()) {
                    maxRunningCount = Math.max(1, Math.min(maxRunningCount, runningCount) / 2);
                } else if (computeDueProgress(context.getNanoTime()) < MAX_TIMELY_DUE_PROGRESS) {
                    maxRunningCount++;
                }
                runningCount--;
            }
            slices.clear();
        }

        private void appendSlice(int sliceIndex, Runnable onEnd, long pauseNanos) {
            LoadBatch.Slice slice = slices.get(sliceIndex);
            stageCalls.appendEdges(
                    load.id(), slice.shardId(), Bytes.wrap(slice.edges()), this::isDone, new Callback<>() {
                        @Override
                        public void handleSuccess(LoadReceipts receipt) {
                            onEnd.run();
                            if (!receipt.counts().isEmpty()) {
                                receipts = receipts.mergeWith(receipt);
                                stagedSliceCount++;
                                completeIfStaged();
                            } else {
                                // Other slices, or an earlier copy of this one, may have preceded the seal.
                                // INVALID_ARGUMENT
                                // would deny that.
                                fail(
                                        ErrorCode.UNAVAILABLE,
                                        "the upload ended while this batch was in flight; if the load is done, it may have some of the batch's edges");
                            }
                        }

                        @Override
                        public void handleFailure(ErrorCode code, String message) {
                            if (code != ErrorCode.RESOURCE_EXHAUSTED) {
                                fail(code, message);
                                return;
                            }
                            long delayNanos = context.platform().random().nextLong(pauseNanos / 2, pauseNanos);
                            context.platform().loop().schedule(delayNanos, () -> {
                                if (!isDone()) {
                                    appendSlice(sliceIndex, onEnd, Math.min(2 * pauseNanos, MAX_PAUSE_NANOS));
                                }
                            });
                        }
                    });
        }

        private void completeIfStaged() {
            if (stagedSliceCount == slices.size() && !isDone()) {
                tally.volume.addVolume(volume);
                complete(receipts);
            }
        }
    }
}
