package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.gateway.call.SlicedRequest;
import io.stitchgraph.protocol.gateway.read.Services;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A write in slices. The version of a slice has the slice's items, and those of the earlier slices unless a removal lies
 * between. In that case the write starts again, as a write of several parts does within one slice.
 */
final class SlicedWrite<I, T> extends SlicedRequest<I, T> {
    private final Services services;
    private final @Nullable ToLongFunction<T> versionGetter;

    /** The version of the first slice, or Long.MAX_VALUE before its result. */
    private long firstVersion = Long.MAX_VALUE;

    /** versionGetter is null for items that take effect at most once, and so are never stored again. */
    SlicedWrite(
            Services services,
            List<I> items,
            IntUnaryOperator byteCounter,
            SliceFactory<I, T> factory,
            BinaryOperator<T> resultMerger,
            @Nullable ToLongFunction<T> versionGetter,
            Callback<T> callback) {
        super(services.context(), services.bulkWrites(), items, byteCounter, factory, resultMerger, callback);
        this.services = services;
        this.versionGetter = versionGetter;
    }

    @Override
    protected void handleSliceResult(T result, Runnable onAccepted) {
        markPossiblyStored();
        if (versionGetter == null) {
            onAccepted.run();
            return;
        }
        long version = versionGetter.applyAsLong(result);
        firstVersion = Math.min(firstVersion, version);
        services.recentChanges().testForRemoval(this, firstVersion, version, mayHaveRemoval -> {
            if (mayHaveRemoval) {
                firstVersion = Long.MAX_VALUE;
                restartSlices();
            } else {
                onAccepted.run();
            }
        });
    }
}
