package io.stitchgraph.protocol.gateway.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How far a standby is behind its source, for one gateway. After each step of an import it asks the root's leader for the
 * lag, and adds the monotonic time since that request. Owned by the event loop.
 */
public final class StandbyLag {
    /** Every gateway asks, so this bounds the load on the root. It does not delay a read that needs a newer sample. */
    private static final long REFRESH_NANOS = 250 * MILLISECOND;

    private static final long TIMEOUT_MILLIS = 2000;
    private static final String GAUGE_NAME = "replication_lag_millis";

    /** The leader's answer to the request at sentNanos. Its lag holds from its version on. */
    record Sample(ImportState.Status status, long sentNanos) {
        boolean hasIncrement() {
            return status.state().applied().timeMillis() != 0;
        }

        long computeLagMillis(long nowNanos) {
            return status.state().computeLagMillis(status.timeMillis())
                    + 1
                    + Math.ceilDiv(nowNanos - sentNanos, MILLISECOND);
        }
    }

    private record Waiter(long fenceVersion, Consumer<@Nullable Sample> onSample) {}

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final Admission admission;
    private final CoalescingTask refreshTask;
    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable Sample sample;
    private long sentNanos;
    private boolean isRefreshing;

    StandbyLag(ServerContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
        admission = new Admission(context, "reads of the standby's lag");
        refreshTask = new CoalescingTask(context, this::refreshSample);
        sentNanos = context.getNanoTime() - REFRESH_NANOS;
    }

    public void handleNewMetadata() {
        if (!isRefreshing && (isOutdated() || !waiters.isEmpty())) {
            refreshTask.runWithin(
                    waiters.isEmpty() ? Math.max(0, sentNanos + REFRESH_NANOS - context.getNanoTime()) : 0);
        }
    }

    /** A standby has no gauge until the root has answered. */
    public void addGauges(Map<String, Long> gauges) {
        Sample current = findSample();
        if (!context.view().getMetadata().imports().isReadOnly()) {
            gauges.put(GAUGE_NAME, 0L);
        } else if (current != null) {
            boolean hasLag =
                    current.hasIncrement() || current.status().state().pending().timeMillis() != 0;
            gauges.put(GAUGE_NAME, hasLag ? current.computeLagMillis(context.getNanoTime()) : 0);
        }
    }

    /** Passes the last sample if its lag leaves a tenth of maxLagMillis, and otherwise the newest that the root gives, or null. */
    void selectSample(long maxLagMillis, Consumer<@Nullable Sample> onSample) {
        Sample current = findSample();
        if (!isOutdated()
                || (current != null
                        && current.hasIncrement()
                        && current.computeLagMillis(context.getNanoTime()) <= maxLagMillis - maxLagMillis / 10)) {
            onSample.accept(current);
        } else {
            waiters.add(new Waiter(context.view().getMetadata().imports().fenceVersion(), onSample));
            handleNewMetadata();
        }
    }

    /** A gap ends a sample, because it may be a recovery, or a change between writable and read-only. */
    private @Nullable Sample findSample() {
        List<VersionGap> gaps = context.view().getMetadata().content().gaps();
        return sample == null
                        || (!gaps.isEmpty()
                                && sample.status().version() < gaps.getLast().nextVersion())
                ? null
                : sample;
    }

    private boolean isOutdated() {
        StreamMessage.Metadata metadata = context.view().getMetadata();
        Sample current = findSample();
        return metadata.imports().isReadOnly()
                && (current == null
                        || current.status().version() < metadata.imports().fenceVersion());
    }

    private void refreshSample() {
        if (isRefreshing) {
            return;
        }
        isRefreshing = true;
        sentNanos = context.getNanoTime();
        var callback = new Callback<ImportState.Status>() {
            @Override
            public void handleSuccess(ImportState.Status status) {
                sample = status.state().isReadOnly() ? new Sample(status, sentNanos) : null;
                finishRefresh(status.version());
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                finishRefresh(Long.MAX_VALUE);
            }
        };
        var request = new Request<>(callback) {
            @Override
            public void start() {
                WriteFence.readState(
                        context, dispatcher, this, context.view().getMetadata().version(), this::complete);
            }
        };
        admission.startRequest(request, 1, 2, TIMEOUT_MILLIS);
    }

    private void finishRefresh(long version) {
        isRefreshing = false;
        List<Waiter> previousWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : previousWaiters) {
            if (waiter.fenceVersion() <= version || !isOutdated()) {
                waiter.onSample().accept(findSample());
            } else {
                waiters.add(waiter);
            }
        }
        handleNewMetadata();
    }
}
