package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationLeader;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationProgress;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.state.RootState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the retentions on the root's leader, for one term. It starts each in its turn, and then polls every server through
 * the phases. A started retention is no job, so other operations run while it waits for a server. All work is idempotent,
 * and a new leader begins with the first phase. Owned by the event loop.
 */
final class RetentionCoordinator {
    private static final long POLL_NANOS = 200 * MILLISECOND;

    /** An older answer says nothing about a server, which may have been restarted on another disk. */
    private static final long ANSWER_TIMEOUT_NANOS = 2000 * MILLISECOND;

    /** A server that is down or stuck keeps its peers from their purges of files for this long. */
    private static final long MAX_TURN_NANOS = 10_000 * MILLISECOND;

    private record Status(String waitReason, long heardNanos) {}

    private final ServerContext context;
    private final RootState state;
    private final StageCoordinator stages;
    private final OperationLeader operations;
    private final CoalescingTask pollTask;
    private final Map<Integer, Status> statusesByServer = new HashMap<>();

    /** The servers that get the current poll, each with the time from which it does. */
    private final Map<Integer, Long> turnNanosByServer = new TreeMap<>();

    private RetentionMessage.@Nullable Poll poll;

    RetentionCoordinator(ServerContext context, RootState state, StageCoordinator stages, OperationLeader operations) {
        this.context = context;
        this.state = state;
        this.stages = stages;
        this.operations = operations;
        pollTask = new CoalescingTask(context, this::pollServers);
    }

    void close() {
        pollTask.close();
    }

    /** Must precede the assignment of jobs, so that later operations cannot keep a retention from starting. */
    void superviseRetentions() {
        RetentionState retention = state.getRemovals().retention();
        for (OperationRecord record : listUnfinished()) {
            if (retention.hasStarted(record)) {
                pollTask.runWithin(poll == null ? 0 : POLL_NANOS);
            } else if (state.getOperations().canStartRetention(record.id(), retention)) {
                stages.startRetention(record.id());
            } else {
                operations.setProgress(record, new OperationProgress("waiting for other operations", 0, 0));
            }
        }
    }

    void handleAnswer(int serverId, RetentionMessage.Answer answer) {
        if (answer.poll().equals(poll)) {
            statusesByServer.put(serverId, new Status(answer.waitReason(), context.getNanoTime()));
        }
    }

    private List<OperationRecord> listUnfinished() {
        return state.getOperations().records().stream()
                .filter(record -> record.getKind() == OperationKind.RETENTION && !record.isEnded())
                .toList();
    }

    private void pollServers() {
        RetentionState retention = state.getRemovals().retention();
        List<OperationRecord> started =
                listUnfinished().stream().filter(retention::hasStarted).toList();
        if (started.isEmpty()) {
            poll = null;
            return;
        }
        RetentionMessage.Phase phase = poll != null && poll.startVersion() == retention.startVersion()
                ? poll.phase()
                : RetentionMessage.Phase.PREPARE;
        RetentionMessage.Poll current = updatePoll(phase);
        String wait = describeWait();
        if (wait == null && phase == RetentionMessage.Phase.PURGE) {
            OperationRecord record = started.getFirst();
            var result = new OperationResult(
                    retention.startVersion(), Map.of("oldestVersion", retention.oldestVersion()), List.of());
            operations.logOwnChange(
                    new OperationChange.Complete(record.id(), record.attempt().number(), result));
        } else if (wait == null) {
            current = updatePoll(RetentionMessage.Phase.values()[phase.ordinal() + 1]);
        } else {
            var progress = new OperationProgress(
                    wait, (double) phase.ordinal() / RetentionMessage.Phase.values().length, /* elapsedMillis= */ 0);
            started.forEach(record -> operations.setProgress(record, progress));
        }
        for (int serverId : turnNanosByServer.keySet()) {
            context.send(serverId, current);
        }
        pollTask.runWithin(POLL_NANOS);
    }

    private RetentionMessage.Poll updatePoll(RetentionMessage.Phase phase) {
        RetentionState retention = state.getRemovals().retention();
        var next = new RetentionMessage.Poll(
                phase,
                retention.oldestVersion(),
                retention.startVersion(),
                state.getPlacement().epoch());
        if (!next.equals(poll)) {
            statusesByServer.clear();
            turnNanosByServer.clear();
            poll = next;
        }
        assignTurns(phase == RetentionMessage.Phase.PURGE && context.view().hasChecks());
        return next;
    }

    /** A purge of files delays the syncs of a server's log. With isExclusive, each group has only one such replica at a time. */
    private void assignTurns(boolean isExclusive) {
        long nowNanos = context.getNanoTime();
        Placement placement = state.getPlacement();
        Set<Integer> waitingIds = new HashSet<>();
        IntConsumer holdPeers = !isExclusive
                ? _ -> {}
                : serverId -> Stream.concat(placement.shards().stream(), Stream.of(placement.root()))
                        .filter(group -> group.hosts().contains(serverId))
                        .forEach(group -> waitingIds.addAll(group.hosts()));
        turnNanosByServer.forEach((serverId, turnNanos) -> {
            Status status = statusesByServer.get(serverId);
            if (nowNanos - turnNanos < MAX_TURN_NANOS
                    && (status == null || !status.waitReason().isEmpty())) {
                holdPeers.accept(serverId);
            }
        });
        for (int serverId : listServerIds()) {
            if (!waitingIds.contains(serverId) && turnNanosByServer.putIfAbsent(serverId, nowNanos) == null) {
                holdPeers.accept(serverId);
            }
        }
    }

    /** Returns null if every server has completed the phase, because a server lacks its turn only while another has not. A silent server is named first. */
    private @Nullable String describeWait() {
        String wait = null;
        for (int serverId : turnNanosByServer.keySet()) {
            Status status = statusesByServer.get(serverId);
            if (status == null
                    || context.getNanoTime() - status.heardNanos()
                            > context.getTimeouts().extendTimeout(ANSWER_TIMEOUT_NANOS)) {
                return "waiting for server " + serverId;
            }
            if (wait == null && !status.waitReason().isEmpty()) {
                wait = "server " + serverId + " " + status.waitReason();
            }
        }
        return wait;
    }

    private List<Integer> listServerIds() {
        return state.getPlacement().servers().stream().map(ServerAddress::id).toList();
    }
}
