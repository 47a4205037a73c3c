package io.stitchgraph.protocol.shard.leader;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.EntryPipeline;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.LatencyEstimate;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.log.ShippingRecords;
import io.stitchgraph.protocol.shard.shipping.ShippingLeader;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The write path of a shard's leader for one term: append, report to the root, acknowledge. The {@link EntryPipeline} paces
 * entries, so the batch size follows the load. Only the assignment of its own range acknowledges a write. Owned by the
 * event loop.
 */
public final class ShardLeader {
    private static final int TARGET_ENTRY_BYTES = 1 << 20;
    private static final int TARGET_REPORT_BYTES = 256 << 10;
    /** Limits overdue merges. The unflushed edges on the heap are bounded by the backlog of the log. */
    private static final long MAX_EDGE_BACKLOG_BYTES = 256 << 20;

    private static final long REPORT_TIMEOUT_NANOS = 50 * MILLISECOND;
    /** Two resends get past a silent relay. Later ones back off, because a stalled root gets those of every shard. */
    private static final int MAX_REPORT_TIMEOUT_DOUBLINGS = 3;
    /** Under load, assignments are logged with the next writes. This is their delay when none come. */
    private static final long ASSIGNMENT_DELAY_NANOS = 10 * MILLISECOND;

    private static final long AWAITING_REPORT = -1;

    private record Write(Caller caller, WriteBatch batch) {}

    /**
     * A committed entry without an assignment.
     *
     * @param writes empty if an earlier leader appended the entry
     */
    private record Committed(ShardEntry entry, List<Write> writes, long startNanos) {}

    private final ServerContext context;
    private final int shardId;
    private final Replica replica;
    private final ShardLog log;
    private final RootLink rootLink;
    private final long term;
    private final EntryPipeline pipeline;
    private final ByteWriter entryWriter = new ByteWriter();
    private final CoalescingTask appendTask;
    private final CoalescingTask reportTask;
    private final CoalescingTask reportTimeout;
    /** From the commit of an entry to its assignment. In a bulk load that includes a long wait in the root's queue. */
    private final LatencyEstimate assignmentLatency = new LatencyEstimate(500 * MILLISECOND);

    /** The calls without an assignment. */
    private final Set<Caller> pendingCallers = new HashSet<>();

    private final BanQueue banQueue;
    private final StageLeader stages;
    private final ShippingLeader shipping;

    // A write moves through these in order.
    private final ArrayDeque<Write> queuedWrites = new ArrayDeque<>();
    private final ArrayDeque<List<Write>> entriesInFlight = new ArrayDeque<>();
    private final ArrayDeque<Committed> unreported = new ArrayDeque<>();
    private final ArrayDeque<Committed> reported = new ArrayDeque<>();

    private final List<VersionAssignment> unloggedAssignments = new ArrayList<>();
    private long queuedBytes;
    /** The end of the last assignment received. */
    private long cutIndex;

    /** Whether cutIndex is at least the root's cut at the version of each assignment received. */
    private boolean hasCompleteVersions;

    /**
     * The end of the first report since this leader began or the root's changed, until it has an assignment. That report
     * may overlap one that the root has logged, in which case the root drops it and all later ones.
     */
    private long firstReportEndIndex = AWAITING_REPORT;

    private long reportProgressNanos;
    private int resendCount;

    /** Until an entry follows the passed audit, no replica takes a checkpoint, which a damaged one may need. */
    private boolean isAuditUnlogged;

    public ShardLeader(
            ServerContext context,
            int shardId,
            Replica replica,
            ShardLog log,
            DeltaFollower follower,
            RootLink rootLink,
            GroupCaller groupCaller,
            LongSupplier edgeVersion) {
        this.context = context;
        this.shardId = shardId;
        this.replica = replica;
        this.log = log;
        this.rootLink = rootLink;
        term = replica.getTerm();
        pipeline = new EntryPipeline(context);
        appendTask = new CoalescingTask(context, this::appendEntry);
        reportTask = new CoalescingTask(context, () -> sendReports(rootLink::sendCommand));
        reportTimeout = new CoalescingTask(context, this::checkReportTimeout);
        banQueue = new BanQueue(context, log, follower, this::queueWrite);
        stages = new StageLeader(context, shardId, replica, log, follower);
        shipping = new ShippingLeader(context, shardId, log, rootLink, groupCaller, edgeVersion, appendTask::runSoon);
        cutIndex = log.getCutIndex();
        log.getUnversionedEntries()
                .forEach(entry -> unreported.addLast(new Committed(entry, List.of(), context.getNanoTime())));
        reportTask.runSoon();
        isAuditUnlogged = replica.getRecovery() != Recovery.NONE;
        appendTask.runSoon();
    }

    public StageLeader getStages() {
        return stages;
    }

    public ShippingLeader getShipping() {
        return shipping;
    }

    public long getTerm() {
        return term;
    }

    /** The gateways send the pending writes to the next leader, which is safe even if they have committed. */
    public void close() {
        appendTask.close();
        reportTask.close();
        reportTimeout.close();
        stages.close();
        shipping.close(replica.getLeaderId());
        banQueue.close().forEach(caller -> caller.sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId()));
        Stream.of(
                        reported.stream().flatMap(committed -> committed.writes().stream()),
                        unreported.stream().flatMap(committed -> committed.writes().stream()),
                        entriesInFlight.stream().flatMap(List::stream),
                        queuedWrites.stream())
                .flatMap(writes -> writes)
                .forEach(write -> write.caller().sendStatus(CallResponse.Status.NOT_LEADER, replica.getLeaderId()));
    }

    public void handleAppend(Caller caller, GroupRequest.Append append) {
        if (admitCall(caller) && admitBytes(caller, append.batch().estimateByteCount())) {
            shipping.findFullDestination(append.batch().edges())
                    .ifPresentOrElse(
                            destinationId -> caller.sendStatus(CallResponse.Status.OUTBOX_FULL, destinationId),
                            () -> queueWrite(caller, append.batch()));
        }
    }

    public void handleShipment(Caller caller, Shipment shipment) {
        if (admitCall(caller)
                && admitStoreWrite(caller)
                && admitBytes(caller, shipment.edges().length())) {
            shipping.receiveShipment(caller, shipment);
        }
    }

    public void handleProbe(Caller caller, GroupRequest.Probe probe) {
        if (stages.containsCall(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (admitCall(caller)) {
            caller.sendStatus(CallResponse.Status.UNKNOWN_CALL, probe.probeNumber());
        }
    }

    public void handleBans(Caller caller, BanGroupRequest write) {
        if ((banQueue.containsWrite(write.writeId()) && !rootLink.isRootUnavailable())
                || (admitCall(caller) && admitStoreWrite(caller))) {
            banQueue.submitWrite(caller, write);
            logAssignments();
        }
    }

    /** Called for each entry that this leader appended, after the log has applied it. */
    public void handleCommitted(ShardEntry entry) {
        if (entry.isStage()) {
            stages.handleCommitted(entry.index());
            unreported.addLast(new Committed(entry.withoutRecords(), List.of(), context.getNanoTime()));
            reportTask.runSoon();
            return;
        }
        List<Write> writes = entriesInFlight.removeFirst();
        pipeline.recordCommit();
        banQueue.handleCommitted(entry);
        shipping.handleCommitted(entry);
        if (entry.needsReport()) {
            unreported.addLast(new Committed(entry, writes, context.getNanoTime()));
            reportTask.runSoon();
        }
        if (!queuedWrites.isEmpty() || shipping.needsEntry()) {
            appendTask.runSoon();
        } else if (!unloggedAssignments.isEmpty()) {
            scheduleAssignmentEntry();
        }
    }

    public void handleAssignments(ShardUpdate update) {
        long oldCutIndex = cutIndex;
        update.assignments().forEach(this::handleAssignment);
        if (cutIndex != oldCutIndex) {
            hasCompleteVersions = cutIndex == update.cutIndex();
        }
    }

    private void handleAssignment(VersionAssignment assignment) {
        Committed newest = unreported.isEmpty() ? reported.peekLast() : unreported.peekLast();
        // A range of a later term, or beyond the committed entries, was reported by a newer leader.
        if (assignment.fromIndex() != cutIndex
                || assignment.term() > term
                || newest == null
                || assignment.toIndex() > newest.entry().index()) {
            return;
        }
        Committed committed;
        do {
            committed = reported.isEmpty() ? unreported.removeFirst() : reported.removeFirst();
            if (committed.entry().index() >= assignment.toIndex()) {
                committed.entry().checkEndOf(assignment);
            }
            acknowledgeWrites(committed, assignment);
        } while (committed.entry().index() < assignment.toIndex());
        cutIndex = assignment.toIndex();
        stages.handleCut(cutIndex);
        shipping.handleCut(cutIndex);
        if (cutIndex < firstReportEndIndex) {
            restartReports();
        }
        reportProgressNanos = context.getNanoTime();
        long latencyNanos = reportProgressNanos - committed.startNanos();
        assignmentLatency.addSample(latencyNanos);
        context.platform().stepDurations().getHistogram(TimedStep.ASSIGNMENT).addDuration(latencyNanos);
        resendCount = 0;
        unloggedAssignments.add(assignment);
        scheduleAssignmentEntry();
    }

    /** Logs the assignments now, for a read or a ban write that waits for them. */
    public void logAssignments() {
        appendTask.runSoon();
    }

    /** Reports every committed entry without an assignment again, after the assignments that arrive in this iteration. */
    public void restartReports() {
        markUnreported();
        firstReportEndIndex = AWAITING_REPORT;
        reportTask.runSoon();
    }

    private void markUnreported() {
        while (!reported.isEmpty()) {
            unreported.addFirst(reported.removeLast());
        }
    }

    /** Returns true if the call is new and there is capacity for it, and otherwise answers caller. */
    private boolean admitCall(Caller caller) {
        if (rootLink.isRootUnavailable()) {
            caller.sendStatus(CallResponse.Status.ROOT_UNAVAILABLE, 0);
        } else if (pendingCallers.contains(caller) || shipping.containsCall(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (queuedBytes + banQueue.getQueuedBytes() + shipping.getQueuedBytes() + log.getUnversionedBytes()
                > context.getMaxQueueBytes()) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        } else {
            return true;
        }
        return false;
    }

    /** Like {@link #admitCall}, for a call that adds to this shard's stores. */
    private boolean admitStoreWrite(Caller caller) {
        boolean hasCapacity = log.getBacklogBytes() <= MAX_EDGE_BACKLOG_BYTES;
        if (!hasCapacity) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        }
        return hasCapacity;
    }

    private boolean admitBytes(Caller caller, int byteCount) {
        boolean hasSpace = context.hasLogSpace(byteCount);
        if (!hasSpace) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        }
        return hasSpace;
    }

    private void queueWrite(Caller caller, WriteBatch batch) {
        pendingCallers.add(caller);
        queuedWrites.addLast(new Write(caller, batch));
        pipeline.recordQueuedItem();
        queuedBytes += batch.estimateByteCount();
        appendTask.runSoon();
    }

    /** The next round of ban writes waits for the assignments, and so does a requested round of shipments. */
    private void scheduleAssignmentEntry() {
        if (banQueue.isEmpty() && !shipping.isRequested()) {
            appendTask.runWithin(context.getTimeouts().extendTimeout(ASSIGNMENT_DELAY_NANOS));
        } else {
            appendTask.runSoon();
        }
    }

    private void acknowledgeWrites(Committed committed, VersionAssignment assignment) {
        for (Write write : committed.writes()) {
            Caller caller = write.caller();
            pendingCallers.remove(caller);
            context.send(
                    caller.serverId(),
                    CallResponse.createForAssignment(
                            caller.callId(), assignment, context.view().getLatestVersion()));
        }
    }

    private void appendEntry() {
        // The ban checks are only valid in this term, and the notice of a newer term may still be on its way.
        if (!pipeline.hasCapacity()
                || (queuedWrites.isEmpty()
                        && unloggedAssignments.isEmpty()
                        && !shipping.needsEntry()
                        && !isAuditUnlogged)
                || replica.getTerm() != term) {
            return;
        }
        List<WriteBatch> batches = new ArrayList<>();
        int byteCount = 0;
        for (Write write : queuedWrites) {
            batches.add(write.batch());
            byteCount += write.batch().estimateByteCount();
            if (byteCount >= context.getKnob("shardEntryBytes", 1024, TARGET_ENTRY_BYTES)) {
                break;
            }
        }
        ShippingRecords records = shipping.createRecords(byteCount);
        long index = replica.appendEntry(
                ShardEntry.encodeBytes(entryWriter, unloggedAssignments, hasCompleteVersions, batches, records));
        if (index == Replica.NOT_APPENDED) {
            appendTask.runWithin(2 * MILLISECOND);
            return;
        }
        List<Write> writes = new ArrayList<>(batches.size());
        while (writes.size() < batches.size()) {
            writes.add(queuedWrites.removeFirst());
        }
        entriesInFlight.addLast(writes);
        shipping.markAppended(records, index);
        pipeline.recordAppend();
        queuedBytes -= byteCount;
        unloggedAssignments.clear();
        isAuditUnlogged = false;
    }

    private void sendReports(Consumer<RootCommand> route) {
        if (reported.isEmpty()) {
            reportProgressNanos = context.getNanoTime();
        }
        while (!unreported.isEmpty()) {
            long fromIndex =
                    reported.isEmpty() ? cutIndex : reported.getLast().entry().index();
            boolean isStage = unreported.getFirst().entry().isStage();
            long resolvedVersion = WriteBatch.NO_LOOKUPS;
            boolean hasWrites = false;
            boolean hasShipments = false;
            var changes = new ByteWriter(256);
            do {
                Committed committed = unreported.removeFirst();
                reported.addLast(committed);
                hasShipments |= !committed.entry().shipping().shipments().isEmpty();
                for (WriteBatch batch : committed.entry().batches()) {
                    resolvedVersion = Math.min(resolvedVersion, batch.resolvedVersion());
                    batch.changes().appendTo(changes);
                    hasWrites = true;
                }
            } while (!unreported.isEmpty()
                    && unreported.getFirst().entry().isStage() == isStage
                    && changes.getLength() < context.getKnob("reportBytes", 256, TARGET_REPORT_BYTES));
            ShardEntry last = reported.getLast().entry();
            if (firstReportEndIndex == AWAITING_REPORT) {
                firstReportEndIndex = last.index();
            }
            route.accept(new RootCommand.Report(
                    shardId,
                    context.serverId(),
                    term,
                    fromIndex,
                    last.index(),
                    last.term(),
                    hasWrites ? resolvedVersion : RootCommand.Report.NO_VERSION,
                    Bytes.wrap(changes),
                    hasShipments));
            reportTimeout.runWithin(context.getTimeouts().extendTimeout(REPORT_TIMEOUT_NANOS));
        }
    }

    private void checkReportTimeout() {
        if (reported.isEmpty()) {
            return;
        }
        long timeoutNanos = context.getTimeouts().getExtraTimeoutNanos()
                + Math.max(
                        assignmentLatency.getHedgeNanos(),
                        REPORT_TIMEOUT_NANOS << Math.clamp(resendCount - 1, 0, MAX_REPORT_TIMEOUT_DOUBLINGS));
        if (context.getNanoTime() - reportProgressNanos >= timeoutNanos && !rootLink.isRootUnavailable()) {
            resendCount++;
            markUnreported();
            sendReports(rootLink::sendCommandDirectly);
        }
        reportTimeout.runWithin(context.getTimeouts().extendTimeout(REPORT_TIMEOUT_NANOS));
    }
}
