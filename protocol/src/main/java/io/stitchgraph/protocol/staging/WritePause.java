package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import java.util.function.BooleanSupplier;

/**
 * One pause of the writes, seen from the coordinator. The root grants at most {@link SwitchPolicy#NORMAL_TIMEOUT_MILLIS} at a time, so a
 * longer pause is renewed, and ends that soon after a failure of the coordinator. Owned by the event loop.
 */
final class WritePause {
    private static final long RENEWAL_PERIOD_NANOS = 500 * MILLISECOND;
    private static final long NO_VERSION = -1;

    private final ServerContext context;
    private final StageCalls calls;
    private final long stageId;
    private final int timeoutMillis;
    private final long startNanos;
    private final CoalescingTask renewalTask;

    private long pausedVersion = NO_VERSION;

    private boolean isRenewing = true;

    WritePause(ServerContext context, StageCalls calls, long stageId, int timeoutMillis) {
        this.context = context;
        this.calls = calls;
        this.stageId = stageId;
        this.timeoutMillis = timeoutMillis;
        startNanos = context.getNanoTime();
        renewalTask = new CoalescingTask(context, this::renewPause);
    }

    void startPause(BooleanSupplier isCancelled, Callback<StageCalls.Pause> callback) {
        calls.pauseReports(
                stageId,
                Math.min(timeoutMillis, SwitchPolicy.NORMAL_TIMEOUT_MILLIS),
                isCancelled,
                Callback.create(
                        pause -> {
                            checkVersion(pause.version());
                            callback.handleSuccess(pause);
                        },
                        callback::handleFailure));
        if (timeoutMillis > SwitchPolicy.NORMAL_TIMEOUT_MILLIS) {
            renewalTask.runWithin(RENEWAL_PERIOD_NANOS);
        }
    }

    long getElapsedNanos() {
        return context.getNanoTime() - startNanos;
    }

    /** Precedes the switch, which ends the pause at the root. */
    void stopRenewing() {
        isRenewing = false;
        renewalTask.close();
    }

    void resumeWrites() {
        stopRenewing();
        calls.resumeReports(stageId);
    }

    private void renewPause() {
        long remainingMillis = timeoutMillis - getElapsedNanos() / MILLISECOND;
        if (remainingMillis > 0) {
            calls.pauseReports(
                    stageId,
                    (int) Math.min(remainingMillis, SwitchPolicy.NORMAL_TIMEOUT_MILLIS),
                    () -> !isRenewing || getElapsedNanos() > timeoutMillis * MILLISECOND,
                    // The round or its switch gets the same refusal.
                    Callback.create(pause -> checkVersion(pause.version()), (_, _) -> stopRenewing()));
            renewalTask.runWithin(RENEWAL_PERIOD_NANOS);
        }
    }

    /** After a late renewal or a change of the root's leader, the version has moved, so the switch cannot succeed. */
    private void checkVersion(long version) {
        if (pausedVersion != NO_VERSION && version != pausedVersion) {
            resumeWrites();
        }
        pausedVersion = version;
    }
}
