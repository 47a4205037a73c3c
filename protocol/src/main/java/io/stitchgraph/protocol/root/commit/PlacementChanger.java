package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.protocol.root.state.RootState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Logs the placements of the root's leader, and answers each operator's change after its commit. Owned by the event loop. */
public final class PlacementChanger {
    private record PlacementWaiter(
            Caller caller, long epoch, @Nullable String refusal) {
        void sendAnswer(long committedEpoch) {
            if (refusal == null) {
                caller.sendResult(committedEpoch, Bytes.EMPTY);
            } else {
                caller.sendInvalid(refusal);
            }
        }
    }

    private final ServerContext context;
    private final RootState state;
    private final RootAppender appender;
    private final List<PlacementWaiter> placementWaiters = new ArrayList<>();

    /** The placement as it will be once every queued command has been applied. */
    private Placement queuedPlacement;

    /** Every placement from this epoch on has the targets of queuedPlacement. */
    private long targetsEpoch;

    PlacementChanger(ServerContext context, RootState state, RootAppender appender) {
        this.context = context;
        this.state = state;
        this.appender = appender;
        queuedPlacement = state.getPlacement();
        targetsEpoch = queuedPlacement.epoch();
    }

    /**
     * Logs this server's placement if it is newer than the root's, as after a restore from disks of different ages.
     * The servers already act on it, so its moves would never finish and its epoch would get a second meaning.
     */
    void adoptNewerPlacement() {
        enqueuePlacement(context.view().getPlacement());
    }

    public void updatePlacement(UnaryOperator<Placement> planner) {
        adoptNewerPlacement();
        enqueuePlacement(planner.apply(queuedPlacement));
    }

    /** A target can return to an earlier one, so voters count only if their leader knew of the current targets. */
    void finishMove(int groupId, List<Integer> voters, long leaderEpoch) {
        adoptNewerPlacement();
        if (leaderEpoch >= targetsEpoch) {
            enqueuePlacement(queuedPlacement.finishMove(groupId, voters));
        }
    }

    public void changePlacement(Caller caller, PlacementChange change) {
        adoptNewerPlacement();
        String refusal = null;
        try {
            enqueuePlacement(PlacementPlanner.applyChange(queuedPlacement, change, listUnfitIds(), context.settings()));
        } catch (IllegalArgumentException exception) {
            refusal = String.valueOf(exception.getMessage());
        }
        var waiter = new PlacementWaiter(caller, queuedPlacement.epoch(), refusal);
        if (placementWaiters.contains(waiter)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else {
            placementWaiters.add(waiter);
            // Even a refusal or a change without effect waits for a commit, which shows that this leader is current.
            appender.enqueueCommand(new RootCommand.SetPlacement(queuedPlacement));
        }
    }

    private Set<Integer> listUnfitIds() {
        Set<Integer> unfitIds = new HashSet<>(context.view().getDownServerIds());
        unfitIds.addAll(context.view().getStalledServerIds());
        for (int serverId : queuedPlacement.getServerIds()) {
            if (!context.view().mayAcceptReplica(serverId)) {
                unfitIds.add(serverId);
            }
        }
        return unfitIds;
    }

    void answerAppliedChanges() {
        long epoch = state.getPlacement().epoch();
        placementWaiters.removeIf(waiter -> {
            if (waiter.epoch() <= epoch) {
                waiter.sendAnswer(epoch);
            }
            return waiter.epoch() <= epoch;
        });
    }

    /** Sends the placement to the target of each move, because a new server may know none of the current servers. */
    void notifyMoveTargets() {
        Placement placement = state.getPlacement();
        placement
                .streamGroupIds()
                .mapToObj(placement::getGroup)
                .filter(Placement.Group::isMoving)
                .flatMap(group -> group.target().stream())
                .distinct()
                .forEach(serverId -> context.send(serverId, new RootCommand.SetPlacement(placement)));
    }

    private void enqueuePlacement(Placement placement) {
        if (placement.epoch() > queuedPlacement.epoch()) {
            boolean hasSameTargets = placement.epoch() == queuedPlacement.epoch() + 1
                    && placement
                            .streamGroupIds()
                            .allMatch(groupId -> placement
                                    .getGroup(groupId)
                                    .target()
                                    .equals(queuedPlacement.getGroup(groupId).target()));
            targetsEpoch = hasSameTargets ? targetsEpoch : placement.epoch();
            queuedPlacement = placement;
            appender.enqueueCommand(new RootCommand.SetPlacement(placement));
        }
    }
}
