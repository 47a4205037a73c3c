package io.stitchgraph.protocol.removal;

import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.removal.local.LocalRemoval;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.staging.KeyFence;
import io.stitchgraph.protocol.staging.StagingAttempt;
import java.util.List;

/**
 * The last steps of a removal with a local plan. It fences the keys on which the plan depends, plans again, and switches while all other
 * writes go on. docs/internals/splits.md has the rules. Owned by the event loop.
 */
final class FencedSwitch {
    /** A part that outgrows this many fences has a writer that extends its newest nodes, which only a pause stops. */
    private static final int MAX_FENCE_COUNT = 4;

    private final RemovalJob job;
    private final StagingAttempt attempt;
    private final KeyFence fence;
    private final LocalRemoval planner;
    private final StageCalls.Reservation reservation;

    FencedSwitch(
            RemovalJob job,
            StagingAttempt attempt,
            KeyFence fence,
            LocalRemoval planner,
            StageCalls.Reservation reservation) {
        this.job = job;
        this.attempt = attempt;
        this.fence = fence;
        this.planner = planner;
        this.reservation = reservation;
    }

    /** Adds the keys of the last plan, and goes on until the switch. */
    void widenFence() {
        fence.addKeys(planner.listDependencyKeys(), version -> {
            Runnable finishPart = RemovalJob.joinTwoParts(() -> handlePlan(version));
            job.checkBans(version, finishPart);
            planner.updatePlan(version, finishPart);
        });
    }

    private void handlePlan(long version) {
        if (fence.containsKeys(planner.listDependencyKeys())) {
            planner.stageParts(
                    reservation,
                    round -> attempt.awaitChunks(
                            round.chunkCounts(), () -> sendSwitch(version, round, planner.listDecrements())));
        } else if (fence.getNumber() < MAX_FENCE_COUNT) {
            widenFence();
        } else {
            fence.removeKeys(() -> attempt.catchUp(job));
        }
    }

    /** The root refuses the switch if decrements are too old, or if a sharing removal has ended. */
    private void sendSwitch(
            long version, RemovalPlanner.Round round, List<StageRequest.SwitchFenced.Decrement> decrements) {
        attempt.sendSwitch(
                new StageRequest.SwitchFenced(job.createSwitch(version, round), fence.getNumber(), decrements),
                () -> job.checkMembers(() -> fence.enforceFence(newVersion ->
                        planner.readDecrements(newVersion, current -> sendSwitch(newVersion, round, current)))));
    }
}
