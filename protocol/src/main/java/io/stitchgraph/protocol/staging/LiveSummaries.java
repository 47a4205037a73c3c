package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Reads the summaries of live labels whose home is a worker's shard. The totals of a heavy label may be on another
 * shard, so they come through the gateway. Owned by the worker's thread.
 */
public final class LiveSummaries {
    private static final long READ_TIMEOUT_MILLIS = 1_000;
    private static final long RETRY_NANOS = 10 * MILLISECOND;

    private record HeavyLabel(int position, long label, SummaryReference reference) {}

    private final Worker worker;
    private final ReplicaReader replica;
    private final Gateway gateway;
    private final EventLoop loop;

    public LiveSummaries(Worker worker, ReplicaReader replica, Gateway gateway, EventLoop loop) {
        this.worker = worker;
        this.replica = replica;
        this.gateway = gateway;
        this.loop = loop;
    }

    /** Passes the summaries in any order, and none for a label that did not exist at version. getLabel returns NONE to skip a position. */
    public void readSummaries(
            int count,
            IntToLongFunction getLabel,
            long version,
            ReplicaReader.ResultConsumer<Optional<Summary>> consumer,
            Runnable next) {
        List<HeavyLabel> heavyLabels = new ArrayList<>();
        replica.readLabels(
                count,
                getLabel,
                version,
                (index, label) -> Optional.ofNullable(index.findSummary(label, version)),
                (position, stored) -> {
                    switch (stored.orElse(null)) {
                        case null -> consumer.acceptResult(position, Optional.empty());
                        case Summary summary -> consumer.acceptResult(position, Optional.of(summary));
                        case SummaryReference reference ->
                            heavyLabels.add(new HeavyLabel(position, getLabel.applyAsLong(position), reference));
                    }
                },
                () -> readHeavyLabels(heavyLabels, version, consumer, next));
    }

    private void readHeavyLabels(
            List<HeavyLabel> labels,
            long version,
            ReplicaReader.ResultConsumer<Optional<Summary>> consumer,
            Runnable next) {
        if (labels.isEmpty()) {
            next.run();
        }
        int[] remainingCount = {labels.size()};
        for (HeavyLabel heavy : labels) {
            worker.<Summary>callOnLoop(onDone -> readTotals(heavy.label(), version, onDone), totals -> {
                consumer.acceptResult(
                        heavy.position(),
                        Optional.of(new Summary(
                                totals.size(),
                                totals.bannedCount(),
                                heavy.reference().shards())));
                if (--remainingCount[0] == 0) {
                    next.run();
                }
            });
        }
    }

    private void readTotals(long label, long version, Consumer<Summary> onDone) {
        if (!worker.isClosed()) {
            gateway.readSummary(
                    label,
                    version,
                    READ_TIMEOUT_MILLIS,
                    Callback.create(
                            onDone, (_, _) -> loop.schedule(RETRY_NANOS, () -> readTotals(label, version, onDone))));
        }
    }
}
