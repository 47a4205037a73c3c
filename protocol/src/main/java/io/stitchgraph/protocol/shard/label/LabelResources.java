package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.protocol.cluster.Pacer;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.function.LongSupplier;

/**
 * The limits that the label stores of one server share. Owned by the event loop.
 *
 * @param maxRebuildBytes measures the memory that is left for an index which is built beside another
 */
public record LabelResources(
        LongSupplier maxRebuildBytes,
        SnapshotLimiter snapshotLimiter,
        ActivationLimiter activationLimiter,
        Pacer chunkPacer,
        DeltaBudget deltaBudget,
        FetchLimiter fetchLimiter) {
    public LabelResources(ServerContext context, LongSupplier maxRebuildBytes) {
        this(
                maxRebuildBytes,
                new SnapshotLimiter(context.platform().loop()),
                new ActivationLimiter(),
                new Pacer(context.platform().loop(), context.view()::hasChecks),
                new DeltaBudget(context.platform().memory()),
                new FetchLimiter(context.platform().loop(), context.messenger(), context.view()));
    }
}
