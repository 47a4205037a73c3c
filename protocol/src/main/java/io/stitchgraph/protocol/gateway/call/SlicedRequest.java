package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A request that passes the {@link BulkQueue} as consecutive slices of its items. Without checks, one slice has all the
 * remaining items. A slice starts after its predecessor has succeeded, and the first failure ends the request.
 */
public class SlicedRequest<I, T> extends Request<T> {
    private static final int SLICE_OVERHEAD_COST = 8;
    private static final int KEY_BYTES_PER_COST = 128;

    /** Creates the request of the items from firstIndex on. earlierResult is the merged result of the slices before it. */
    public interface SliceFactory<I, T> {
        Request<T> createRequest(
                List<I> items, int firstIndex, boolean isLast, @Nullable T earlierResult, Callback<T> callback);
    }

    private final ServerContext context;
    private final BulkQueue queue;
    private final List<I> items;

    /** Maps the index of an item to its size. */
    private final IntUnaryOperator byteCounter;

    private final SliceFactory<I, T> factory;
    private final BinaryOperator<T> resultMerger;
    private final int sliceCost;
    private int startedCount;

    private @Nullable T mergedResult;

    public SlicedRequest(
            ServerContext context,
            BulkQueue queue,
            List<I> items,
            IntUnaryOperator byteCounter,
            SliceFactory<I, T> factory,
            BinaryOperator<T> resultMerger,
            Callback<T> callback) {
        super(callback);
        this.context = context;
        this.queue = queue;
        this.items = items;
        this.byteCounter = byteCounter;
        this.factory = factory;
        this.resultMerger = resultMerger;
        sliceCost = context.getKnob("sliceCost", 2 * SLICE_OVERHEAD_COST, BulkQueue.SLICE_COST);
    }

    @Override
    public final void start() {
        queue.submitSlice(this, Math.min(1, (startedCount + (double) sliceCost) / items.size()), this::startSlice);
    }

    /** Must run onAccepted, now or later, or else {@link #restartSlices}. */
    protected void handleSliceResult(T result, Runnable onAccepted) {
        onAccepted.run();
    }

    /** Discards the results so far. The due times stay, so from half of the timeout on one slice has all items. */
    protected final void restartSlices() {
        startedCount = 0;
        mergedResult = null;
        start();
    }

    /** A request that is behind its due times catches up with a larger slice. */
    private long startSlice(Runnable onEnd) {
        int firstIndex = startedCount;
        double dueCount = items.size() * (queue.isYielding() ? computeDueProgress(context.getNanoTime()) : 1);
        double cost = SLICE_OVERHEAD_COST;
        while (startedCount < items.size() && (cost < sliceCost || startedCount < dueCount)) {
            cost += Math.max(1, (double) byteCounter.applyAsInt(startedCount++) / KEY_BYTES_PER_COST);
        }
        boolean isLast = startedCount == items.size();
        Request<T> slice = factory.createRequest(
                items.subList(firstIndex, startedCount), firstIndex, isLast, mergedResult, new Callback<>() {
                    @Override
                    public void handleSuccess(T result) {
                        onEnd.run();
                        handleSliceResult(result, () -> {
                            mergedResult = mergedResult == null ? result : resultMerger.apply(mergedResult, result);
                            if (isLast) {
                                complete(mergedResult);
                            } else {
                                start();
                            }
                        });
                    }

                    @Override
                    public void handleFailure(ErrorCode code, String message) {
                        onEnd.run();
                        fail(code, message);
                    }
                });
        startChild(slice);
        return (long) cost;
    }
}
