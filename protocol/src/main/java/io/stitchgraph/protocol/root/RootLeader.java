package io.stitchgraph.protocol.root;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.cluster.EntryPipeline;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.RootLedger;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.storage.DeltaBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The root's leader for one term. It logs the reports that continue each shard's cut, and publishes what each applied
 * entry changed. The {@link EntryPipeline} paces entries, so the batch size follows the load. Full entries bypass it, so
 * in a burst replication overlaps stitching. Owned by the event loop.
 */
final class RootLeader {
    /** About 2,500 pairs, which take less than a millisecond to stitch. */
    private static final int TARGET_ENTRY_BYTES = 128 << 10;

    /** Entries grow up to this size while all are in flight, because each version costs an update for each shard. */
    private static final int MAX_ENTRY_BYTES = 512 << 10;

    /** A version with more deltas is part of a burst, in which a digest for every server would fill the leader's link. */
    private static final int MAX_DIGESTED_BYTES = 64 << 10;

    static final int MAX_ENTRIES_IN_FLIGHT = 16;
    private static final int COMMAND_OVERHEAD_BYTES = 32;
    private static final long APPEND_RETRY_NANOS = 2 * MILLISECOND;
    private static final long MAINTENANCE_NANOS = 500 * MILLISECOND;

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
    private final Replica replica;
    private final RootState state;
    private final Publisher publisher;
    private final SummaryPublisher summaries;
    private final RestoreCoordinator restores;
    private final long term;
    private final EntryPipeline pipeline;
    private final Trigger appendTrigger;
    private final Trigger maintenance;
    private final ArrayDeque<RootCommand> queue = new ArrayDeque<>();
    private final ByteWriter entryBuffer = new ByteWriter();

    /** The reports in flight, with their calls. Only this leader answers those, so they are not logged. */
    private final ArrayDeque<RootCommand.Report> appendedReports = new ArrayDeque<>();

    private final List<PlacementWaiter> placementWaiters = new ArrayList<>();
    // The cuts and the placement as they will be once every queued command has been applied.
    private final long[] queuedCutIndexes;
    private Placement queuedPlacement;
    private StreamMessage.Ledger publishedLedger = StreamMessage.Ledger.UNKNOWN;
    private long queuedBytes;
    private long lastAppendNanos;

    RootLeader(ServerContext context, Replica replica, RootState state, Publisher publisher) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.publisher = publisher;
        summaries = new SummaryPublisher(context, publisher);
        restores = new RestoreCoordinator(context, state, this::enqueueCommand);
        term = replica.getTerm();
        pipeline = new EntryPipeline(context, TimedStep.ROOT_COMMIT);
        appendTrigger = new Trigger(context, this::appendEntry);
        maintenance = new Trigger(context, this::runMaintenance);
        queuedCutIndexes = state.getBacklogs().stream()
                .mapToLong(ShardBacklog::getCutIndex)
                .toArray();
        queuedPlacement = state.getPlacement();
        lastAppendNanos = context.getNanoTime();
        publisher.removeLapsedSubscribers();
        publishLedger();
        publisher.publishFrame(createHeartbeat(), this::createPosition);
        publisher.announceLeader(createHeartbeat());
        if (state.getLedger().idEpochs().isEmpty()) {
            enqueueCommand(new RootCommand.StartIdEpochs(
                    context.platform().random().nextLong() & RootLedger.IdEpoch.TAG_MASK));
        }
        maintenance.runSoon();
    }

    long getTerm() {
        return term;
    }

    void close() {
        appendTrigger.close();
        maintenance.close();
    }

    void sendHeartbeat(int serverId) {
        publisher.sendFrame(serverId, createHeartbeat(), this::createPosition);
    }

    void handleReport(RootCommand.Report report) {
        if (report.fromIndex() == queuedCutIndexes[report.shardId()] && queuedBytes < context.getMaxQueueBytes()) {
            queuedCutIndexes[report.shardId()] = report.toIndex();
            enqueueCommand(report);
            return;
        }
        // The shard's leader is new, or has missed a frame.
        ShardBacklog backlog = state.getBacklog(report.shardId());
        List<Outcome> outcomes = backlog.listOutcomesAfter(report.fromIndex());
        if (!outcomes.isEmpty()) {
            context.send(
                    report.leaderId(),
                    backlog.createUpdate(state.getVersion(), backlog.getCutIndex(), List.of(), outcomes));
        }
    }

    void handleProgress(RootCommand.ShardProgress progress) {
        if (queuedBytes >= context.getMaxQueueBytes()) {
            return;
        }
        if (state.getBacklog(progress.shardId()).canTrim(progress.retainedVersion(), progress.loggedCutIndex())) {
            enqueueCommand(progress);
        }
        if (!summaries.isFromDeposedLeader(progress)) {
            boolean isNewLeader = summaries.recordLeader(progress);
            enqueuePlacement(queuedPlacement.finishMove(progress.shardId(), progress.settledVoters()));
            if (isNewLeader) {
                // A summary goes to every server, so under contention many elections share one.
                maintenance.runWithin(Math.max(
                        5 * MILLISECOND,
                        summaries.getLeadersChangedNanos() + context.getSlackNanos() - context.getNanoTime()));
            }
        }
    }

    void updatePlacement(UnaryOperator<Placement> planner) {
        enqueuePlacement(planner.apply(queuedPlacement));
    }

    void changePlacement(Caller caller, PlacementChange change) {
        String refusal = null;
        try {
            enqueuePlacement(PlacementPlanner.applyChange(
                    queuedPlacement, change, context.view().getDownServerIds(), context.settings()));
        } catch (IllegalArgumentException exception) {
            refusal = String.valueOf(exception.getMessage());
        }
        var waiter = new PlacementWaiter(caller, queuedPlacement.epoch(), refusal);
        if (placementWaiters.contains(waiter)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else {
            placementWaiters.add(waiter);
            // Even a refusal or a change without effect waits for a commit, which shows that this leader is current.
            enqueueCommand(new RootCommand.SetPlacement(queuedPlacement));
        }
    }

    void changeRestore(Caller caller, RestoreStep step) {
        restores.handleStep(caller, step);
    }

    /** Called for each entry that this leader appended. */
    void handleApplied(RootState.Changes changes) {
        pipeline.recordCommit();
        appendTrigger.runSoon();
        publishLedger();
        if (state.getVersion() > changes.previousVersion()
                || !changes.shardUpdates().isEmpty()) {
            publisher.publishFrame(createFrame(changes), shardId -> {
                ShardUpdate update = changes.shardUpdates().get(shardId);
                return update == null ? createPosition(shardId) : update;
            });
        }
        for (RootState.Decision decision : changes.decisions()) {
            RootCommand.Report report = appendedReports.removeFirst();
            if (report.shardId() != decision.report().shardId()
                    || report.toIndex() != decision.report().toIndex()) {
                throw new IllegalStateException("shardId=%d has %s, expected the outcome of shardId=%d toIndex=%d"
                        .formatted(
                                decision.report().shardId(), decision.outcome(), report.shardId(), report.toIndex()));
            }
            for (RootCommand.CallId call : report.calls()) {
                publisher.sendAnswer(
                        call.serverId(),
                        CallResponse.createForOutcome(call.callId(), decision.outcome(), state.getVersion()));
            }
        }
        restores.answerAppliedSteps();
        long epoch = state.getPlacement().epoch();
        placementWaiters.removeIf(waiter -> {
            if (waiter.epoch() <= epoch) {
                waiter.sendAnswer(epoch);
            }
            return waiter.epoch() <= epoch;
        });
    }

    /** Sends the ledger after each change, and again long before the copies stop covering the current version. */
    private void publishLedger() {
        long version = state.getVersion();
        if (!state.getLedger().idEpochs().isEmpty()
                && (!publishedLedger.coversVersion(version + RootCommand.SkipVersions.MIN_DISTANCE / 2)
                        || !Objects.equals(
                                publishedLedger.content().restore(),
                                state.getLedger().restore()))) {
            publishedLedger = new StreamMessage.Ledger(version, state.getLedger());
            context.send(context.serverId(), publishedLedger);
            publisher.publishMessage(publishedLedger);
        }
    }

    private void enqueuePlacement(Placement placement) {
        if (placement.epoch() > queuedPlacement.epoch()) {
            queuedPlacement = placement;
            enqueueCommand(new RootCommand.SetPlacement(placement));
        }
    }

    void enqueueCommand(RootCommand command) {
        queue.addLast(command);
        queuedBytes += estimateByteCount(command);
        appendTrigger.runSoon();
    }

    private static int estimateByteCount(RootCommand command) {
        return COMMAND_OVERHEAD_BYTES
                + (command instanceof RootCommand.Report report
                        ? report.changes().length()
                        : 0);
    }

    private void appendEntry() {
        boolean hasCapacity = queuedBytes >= TARGET_ENTRY_BYTES
                ? pipeline.getEntryCount() < MAX_ENTRIES_IN_FLIGHT
                : pipeline.hasCapacity();
        // The queue is only valid in this term, and the notice of a newer term may still be on its way.
        if (!hasCapacity || queue.isEmpty() || replica.getTerm() != term) {
            return;
        }
        // Each version sends every server a frame.
        long remainingNanos = lastAppendNanos + context.getBatchNanos() - context.getNanoTime();
        if (remainingNanos > 0 && queuedBytes < TARGET_ENTRY_BYTES) {
            appendTrigger.runWithin(remainingNanos);
            return;
        }
        if (!replica.canAppendEntry()) {
            appendTrigger.runWithin(APPEND_RETRY_NANOS);
            return;
        }
        entryBuffer.truncate(0);
        entryBuffer.writeByte(RootReplica.ENTRY_FORMAT_VERSION);
        int commandCount = 0;
        for (RootCommand command : queue) {
            MessageCodec.encode(
                    command instanceof RootCommand.Report report ? report.withoutCalls() : command, entryBuffer);
            commandCount++;
            // A step of a restore and its gap must share an entry.
            if (entryBuffer.getLength() >= MAX_ENTRY_BYTES && !(command instanceof RootCommand.SetRestore)) {
                break;
            }
        }
        if (replica.appendEntry(entryBuffer.toByteArray()) == Replica.NOT_APPENDED) {
            appendTrigger.runWithin(APPEND_RETRY_NANOS);
            return;
        }
        pipeline.recordAppend();
        lastAppendNanos = context.getNanoTime();
        for (int index = 0; index < commandCount; index++) {
            RootCommand command = queue.removeFirst();
            queuedBytes -= estimateByteCount(command);
            if (command instanceof RootCommand.Report report) {
                appendedReports.addLast(report);
            }
        }
        if (queuedBytes >= TARGET_ENTRY_BYTES) {
            appendTrigger.runSoon();
        }
    }

    private StreamMessage.Frame createHeartbeat() {
        return new StreamMessage.Frame(
                context.serverId(), term, state.getVersion(), state.getVersion(), List.of(), Bytes.EMPTY, List.of());
    }

    private StreamMessage.Frame createFrame(RootState.Changes changes) {
        List<byte[]> shardDeltas = new ArrayList<>();
        long deltaBytes = 0;
        for (ShardUpdate update : changes.shardUpdates().values()) {
            for (DeltaBlock block : update.blocks()) {
                shardDeltas.add(block.deltas());
                deltaBytes += block.deltas().length;
            }
        }
        Bytes digest = deltaBytes > MAX_DIGESTED_BYTES
                ? Bytes.EMPTY
                : Bytes.wrap(ChangeDigest.encode(shardDeltas, context.partitioner()));
        return new StreamMessage.Frame(
                context.serverId(),
                term,
                changes.previousVersion(),
                state.getVersion(),
                changes.heavyUpdates(),
                digest,
                List.of());
    }

    private ShardUpdate createPosition(int shardId) {
        return state.getBacklog(shardId).createPosition(state.getVersion());
    }

    private void runMaintenance() {
        publisher.removeLapsedSubscribers();
        state.readStitcher(SummaryPublisher.Totals::new, totals -> {
            if (replica.getTerm() == term) {
                summaries.publishSummary(totals);
            }
        });
        Placement placement = state.getPlacement();
        if (replica.hasReachedTargetVoters()) {
            enqueuePlacement(queuedPlacement.finishMove(Placement.ROOT, replica.getVoters()));
        }
        // A new server may know none of the current servers, so it cannot ask.
        placement
                .streamGroupIds()
                .mapToObj(placement::getGroup)
                .filter(Placement.Group::isMoving)
                .flatMap(group -> group.target().stream())
                .distinct()
                .forEach(serverId -> context.send(serverId, new RootCommand.SetPlacement(placement)));
        maintenance.runAligned(MAINTENANCE_NANOS);
    }
}
