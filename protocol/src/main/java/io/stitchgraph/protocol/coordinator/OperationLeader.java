package io.stitchgraph.protocol.coordinator;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.job.JobTimeouts;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationProgress;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRecord.Attempt;
import io.stitchgraph.protocol.operation.OperationRecord.State;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.protocol.operation.UploadVolume;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root leader's part in operations, for one term. It logs changes and answers them once they are applied, names the
 * coordinators, and ends the attempts and uploads that are silent or too large. Progress and silence are soft state, so
 * a new leader counts anew. Owned by the event loop.
 */
public final class OperationLeader {
    public static final long MAX_UPLOAD_SILENCE_NANOS = 600_000 * MILLISECOND;

    private static final Logger LOGGER = LoggerFactory.getLogger(OperationLeader.class);
    private static final long MAX_COORDINATOR_SILENCE_NANOS = 5000 * MILLISECOND;

    /** Times the attempt's number. With the period of the supervision, a first attempt's fence ends within 2 s of its coordinator. */
    private static final long MAX_FENCED_SILENCE_NANOS = 1500 * MILLISECOND;

    private static final long RETRY_PAUSE_NANOS = 250 * MILLISECOND;
    private static final long MAX_RETRY_PAUSE_NANOS = 5000 * MILLISECOND;
    private static final long MAX_CLOCK_STEP_NANOS = 2000 * MILLISECOND;
    private static final int MAX_PENDING_CHANGES = 4096;

    /** Changes no table, so its commit only shows that this leader is current. */
    private static final OperationChange BARRIER = new OperationChange.Fail(0, "");

    /** A logged change. caller is null if it is this leader's own. */
    private record Pending(@Nullable Caller caller, OperationRequest request) {}

    /** The soft state of one upload, or of one attempt with one coordinator. */
    private static final class Activity {
        final State state;
        final Attempt attempt;
        final long startNanos;
        final Map<Long, UploadVolume> volumes = new HashMap<>();
        long heardNanos;

        @Nullable
        OperationProgress progress;

        Activity(OperationRecord record, long nowNanos) {
            state = record.state();
            attempt = record.attempt();
            startNanos = nowNanos;
            heardNanos = nowNanos;
        }

        UploadVolume sumVolumes() {
            var sum = new UploadVolume();
            volumes.values().forEach(sum::addVolume);
            return sum;
        }
    }

    private final ServerContext context;
    private final Supplier<OperationTable> table;
    private final Supplier<RemovalTable> removals;
    private final Supplier<Settings> settings;
    private final Consumer<OperationChange> log;
    private final ArrayDeque<Pending> pendingChanges = new ArrayDeque<>();
    private final Map<Long, Activity> activities = new HashMap<>();
    private long seenRevision;
    private long clockNanos;
    private long activeNanos;

    /** table, removals and settings return the applied state, and log appends a change after the earlier ones. */
    public OperationLeader(
            ServerContext context,
            Supplier<OperationTable> table,
            Supplier<RemovalTable> removals,
            Supplier<Settings> settings,
            Consumer<OperationChange> log) {
        this.settings = settings;
        this.removals = removals;
        this.context = context;
        this.table = table;
        this.log = log;
        clockNanos = context.getNanoTime();
        seenRevision = table.get().revision();
    }

    public void handleCall(Caller caller, OperationRequest request) {
        switch (request) {
            // The record would evict another standby's.
            case OperationChange.RecordStandby record
            when exceedsStandbyLimit(record) -> logChange(caller, request, BARRIER);
            case OperationChange change -> logChange(caller, request, change);
            // A deposed leader would deny a new operation, or show an ended one as running.
            case OperationRequest.ReadStatuses _ -> logChange(caller, request, BARRIER);
            case OperationRequest.ReadTable _ -> {
                var writer = new ByteWriter();
                table.get().encode(writer);
                caller.sendResult(0, Bytes.wrap(writer));
            }
            case OperationRequest.ReadBlocks _, OperationRequest.ReadRemovals _, OperationRequest.Fenced _ ->
                throw new IllegalArgumentException("request=" + request + " is for the root's state");
            case OperationRequest.CheckCapacity check ->
                sendRefusal(
                        caller,
                        LoadCapacity.findRefusal(
                                context, check.newNodeCount(), (double) check.newKeyBytes(), check.newLabelCount(), 0));
            case OperationRequest.CheckRuleCapacity check ->
                sendRefusal(caller, RuleCapacity.findRefusal(context.view(), check));
            case OperationRequest.ReportProgress report -> {
                Activity activity = findActivity(report.id());
                if (activity != null && table.get().isCurrent(report.id(), report.attemptNumber())) {
                    activity.heardNanos = readActiveNanos();
                    activity.progress = report.progress();
                }
                caller.sendResult(0, Bytes.EMPTY);
            }
            case OperationRequest.ReportUpload report -> {
                Activity activity = findActivity(report.id());
                if (activity != null && activity.state == State.UPLOADING) {
                    activity.heardNanos = report.isActive() ? readActiveNanos() : activity.heardNanos;
                    activity.volumes.put(report.token(), report.volume());
                }
                caller.sendResult(0, Bytes.EMPTY);
            }
        }
    }

    /**
     * Called after each entry of this term, with the number of changes in it.
     *
     * @return true if the table is new
     */
    public boolean handleApplied(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            Pending pending = pendingChanges.removeFirst();
            if (pending.caller() != null) {
                answerCall(pending.caller(), pending.request());
            }
        }
        boolean isNew = table.get().revision() != seenRevision;
        seenRevision = table.get().revision();
        return isNew;
    }

    /** Logs change, unless an earlier one of this leader's own is in flight. The caller repeats it until the table has it. */
    public void logOwnChange(OperationChange change) {
        if (pendingChanges.stream().noneMatch(pending -> pending.caller() == null)) {
            logChange(null, change, change);
        }
    }

    /** Returns true if a load or a removal is unfinished, or its start is logged and not yet applied. */
    public boolean hasWriter() {
        Stream<OperationRecord.Definition> started = table.get().records().stream()
                .filter(record -> !record.isEnded())
                .map(OperationRecord::definition);
        Stream<OperationRecord.Definition> starting = pendingChanges.stream()
                .flatMap(pending -> switch (pending.request()) {
                    case OperationChange.Start start -> Stream.of(start.definition());
                    case OperationChange.StartRemoval start -> Stream.of(start.definition());
                    default -> Stream.empty();
                });
        return Stream.concat(started, starting)
                .map(OperationRecord.Definition::kind)
                .anyMatch(kind -> kind == OperationKind.LOAD || kind == OperationKind.REMOVAL);
    }

    /** Returns true if a write that bypasses the reports has been accepted or is being logged, and may still take effect. */
    public boolean hasAcceptedWrite() {
        return table.get().records().stream()
                        .filter(record -> !record.isEnded())
                        .anyMatch(record -> record.getKind() == OperationKind.REMOVAL
                                || record.parts().stream().anyMatch(LoadPart::isFinished))
                || pendingChanges.stream()
                        .map(Pending::request)
                        .anyMatch(request -> request instanceof OperationChange.StartRemoval
                                || request instanceof OperationChange.FinishPart
                                || request instanceof OperationChange.ChangeBlocks);
    }

    /** Returns true, and logs a change towards its failure, while a removal is unfinished or its start is being logged. */
    public boolean cancelRemovals(String reason) {
        List<OperationChange> changes = table.get().records().stream()
                .filter(record -> record.getKind() == OperationKind.REMOVAL && !record.isEnded())
                .<OperationChange>map(record -> new OperationChange.Fail(record.id(), reason))
                .collect(Collectors.toCollection(ArrayList::new));
        if (pendingChanges.stream().anyMatch(pending -> pending.request() instanceof OperationChange.StartRemoval)) {
            changes.add(BARRIER);
        }
        for (OperationChange change : changes) {
            if (change.equals(BARRIER)
                    || pendingChanges.stream().noneMatch(pending -> change.equals(pending.request()))) {
                logChange(null, change, change);
            }
        }
        return !changes.isEmpty();
    }

    /** For an operation without a coordinator. */
    public void setProgress(OperationRecord record, OperationProgress progress) {
        getActivity(record).progress = progress;
    }

    /** Called about twice a second, and after each change of the table. hasFence is true while a stage fences keys. */
    public void superviseOperations(boolean hasFence) {
        List<OperationRecord> unfinished = table.get().records().stream()
                .filter(record -> !record.isEnded())
                .toList();
        activities
                .keySet()
                .retainAll(unfinished.stream().map(OperationRecord::id).toList());
        // One change of its own at a time, so that each assignment follows from the earlier ones.
        if (pendingChanges.stream().anyMatch(pending -> pending.caller() == null)) {
            return;
        }
        for (OperationRecord record : unfinished) {
            OperationChange change = record.state() == State.UPLOADING
                    ? superviseUpload(record)
                    : superviseAttempt(record, unfinished, hasFence);
            if (change != null) {
                LOGGER.info("{} {}: {}", record.getKind(), record.formatPublicId(), change);
                logChange(null, change, change);
                return;
            }
        }
    }

    private boolean exceedsStandbyLimit(OperationChange.RecordStandby record) {
        Set<String> keys =
                new HashSet<>(removals.get().retention().standbyVersions().keySet());
        Stream.concat(pendingChanges.stream().map(Pending::request), Stream.of(record))
                .forEach(request -> {
                    if (request instanceof OperationChange.RecordStandby(String key, long version) && version > 0) {
                        keys.add(key);
                    }
                });
        return record.version() > 0
                && keys.size() > RetentionState.MAX_STANDBY_COUNT
                && !removals.get().retention().standbyVersions().containsKey(record.clusterId());
    }

    private static void sendRefusal(Caller caller, @Nullable String refusal) {
        caller.sendResult(0, refusal == null ? Bytes.EMPTY : Bytes.wrap(new ByteWriter().writeString(refusal)));
    }

    private @Nullable OperationChange superviseUpload(OperationRecord load) {
        Activity activity = getActivity(load);
        if (readActiveNanos() - activity.heardNanos > MAX_UPLOAD_SILENCE_NANOS) {
            return new OperationChange.Fail(
                    load.id(),
                    "the loaders were silent for 10 minutes, with %d of %d parts finished%s"
                            .formatted(
                                    load.parts().stream()
                                            .filter(LoadPart::isFinished)
                                            .count(),
                                    load.definition().partCount(),
                                    load.areAllPartsFinished() ? " and bans pending" : ""));
        }
        String refusal = LoadCapacity.findRefusal(context, load, activity.sumVolumes());
        return refusal == null ? null : new OperationChange.Fail(load.id(), refusal);
    }

    private @Nullable OperationChange superviseAttempt(
            OperationRecord record, List<OperationRecord> unfinished, boolean hasFence) {
        if (record.getKind() == OperationKind.RETENTION) {
            return null; // It has no job.
        }
        Attempt attempt = record.attempt();
        long silentNanos = readActiveNanos() - getActivity(record).heardNanos;
        if (attempt.coordinatorId() != Attempt.NO_COORDINATOR) {
            OperationProgress progress = getActivity(record).progress;
            long ageNanos = progress == null ? 0 : progress.elapsedMillis() * MILLISECOND;
            long timeoutNanos = context.getTimeouts().extendTimeout(MAX_COORDINATOR_SILENCE_NANOS)
                    + JobTimeouts.computeExtensionNanos(ageNanos);
            if (hasFence && record.getKind() == OperationKind.REMOVAL) {
                timeoutNanos = Math.min(
                        timeoutNanos, context.getTimeouts().extendTimeout(attempt.number() * MAX_FENCED_SILENCE_NANOS));
            }
            return silentNanos <= timeoutNanos
                    ? null
                    : new OperationChange.Retry(
                            record.id(),
                            attempt.number(),
                            "its coordinator, server " + attempt.coordinatorId() + ", was silent");
        }
        long pauseNanos = Math.min((attempt.number() - 1) * RETRY_PAUSE_NANOS, MAX_RETRY_PAUSE_NANOS);
        List<Integer> busyIds = unfinished.stream()
                .filter(OperationRecord::hasCoordinator)
                .map(other -> other.attempt().coordinatorId())
                .toList();
        if (silentNanos < pauseNanos || !(busyIds.isEmpty() || canRunBesideAudit(record, unfinished))) {
            return null;
        }
        int coordinatorId = chooseCoordinator(busyIds);
        // A server coordinates one operation at a time.
        return busyIds.contains(coordinatorId)
                ? null
                : new OperationChange.Assign(record.id(), attempt.number(), coordinatorId);
    }

    /**
     * An audit reads one version, and can take minutes. A removal passes nothing else. Its coordinator waits for the audit if it needs
     * workers, which that of release 0.6.0 would not do.
     */
    private boolean canRunBesideAudit(OperationRecord record, List<OperationRecord> unfinished) {
        return record.getKind() == OperationKind.REMOVAL
                && context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070
                && unfinished.stream()
                        .filter(other -> other.getKind() != OperationKind.AUDIT && other.state() == State.RUNNING)
                        .noneMatch(other -> other.hasCoordinator()
                                || (other.id() < record.id()
                                        && !removals.get().retention().hasStarted(other)));
    }

    /** Prefers a server that hosts shards, and is neither avoided, nor the root's leader, nor among busyIds. */
    private int chooseCoordinator(List<Integer> busyIds) {
        List<Integer> candidateIds = context.view().getPlacement().shards().stream()
                .flatMap(shard -> shard.target().stream())
                .distinct()
                .filter(id -> id != context.serverId()
                        && !busyIds.contains(id)
                        && !context.view().getAvoidedIds().contains(id))
                .toList();
        return candidateIds.isEmpty()
                ? context.serverId()
                : candidateIds.get(context.platform().random().nextInt(candidateIds.size()));
    }

    private void logChange(@Nullable Caller caller, OperationRequest request, OperationChange change) {
        if (caller != null && pendingChanges.stream().anyMatch(pending -> caller.equals(pending.caller()))) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (caller != null && pendingChanges.size() >= MAX_PENDING_CHANGES) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        } else {
            pendingChanges.addLast(new Pending(caller, request));
            log.accept(change);
        }
    }

    /** The answer is a list with the status of each operation that request concerns. */
    private void answerCall(Caller caller, OperationRequest request) {
        if (request instanceof OperationChange.ReplaceSettings) {
            var writer = new ByteWriter();
            settings.get().encode(writer);
            caller.sendResult(0, Bytes.wrap(writer));
            return;
        }
        if (request instanceof OperationChange.RecordStandby) {
            caller.sendResult(0, Bytes.wrap(removals.get().retention().encodeStandbys(new ByteWriter())));
            return;
        }
        OperationTable current = table.get();
        OperationRecord record = switch (request) {
            case OperationChange.Start start -> current.findByName(start.definition());
            case OperationChange.StartRemoval start -> current.findByName(start.definition());
            case OperationChange.ChangeBlocks change -> current.findByName(change.definition());
            case OperationChange.FinishPart finish -> current.findRecord(finish.id());
            case OperationChange.Fail fail -> current.findRecord(fail.id());
            case OperationRequest.ReadStatuses read -> current.findByPublicId(read.publicId());
            default -> null;
        };
        record = record != null ? record : removals.get().findEnded(request);
        if (record != null && record.state() == State.UPLOADING && request instanceof OperationChange) {
            getActivity(record).heardNanos = readActiveNanos();
            String refusal = LoadCapacity.findRefusal(
                    context, record, getActivity(record).sumVolumes());
            if (refusal != null) {
                // Answered after the failure, so that the loader sends nothing.
                var fail = new OperationChange.Fail(record.id(), refusal);
                pendingChanges.addLast(new Pending(caller, fail));
                log.accept(fail);
                return;
            }
        }
        boolean isListing = request instanceof OperationRequest.ReadStatuses(String publicId) && publicId.isEmpty();
        List<OperationRecord> records = isListing ? current.records() : record == null ? List.of() : List.of(record);
        List<OperationStatus> statuses = records.stream()
                .map(each -> new OperationStatus(each, getProgress(each)))
                .toList();
        caller.sendResult(0, Bytes.wrap(new ByteWriter().writeList(statuses, OperationStatus::encode)));
    }

    private OperationProgress getProgress(OperationRecord record) {
        if (record.isEnded()) {
            return new OperationProgress("ended", 1, 0);
        }
        Activity activity = getActivity(record);
        if (record.state() == State.UPLOADING && record.areAllPartsFinished()) {
            return new OperationProgress("waiting for bans", 0, 0);
        }
        if (record.state() == State.UPLOADING) {
            long totalBytes = LoadCapacity.estimateByteCount(record);
            return new OperationProgress(
                    "uploading",
                    totalBytes == 0
                            ? 0
                            : Math.min(0.99, (double) activity.sumVolumes().getByteCount() / totalBytes),
                    (readActiveNanos() - activity.startNanos) / MILLISECOND);
        }
        return activity.progress != null ? activity.progress : new OperationProgress("waiting", 0, 0);
    }

    /** Returns the time for which this leader has run. It could hear nobody while its process was suspended. */
    private long readActiveNanos() {
        long nowNanos = context.getNanoTime();
        activeNanos += Math.min(nowNanos - clockNanos, MAX_CLOCK_STEP_NANOS);
        clockNanos = nowNanos;
        return activeNanos;
    }

    private @Nullable Activity findActivity(long id) {
        OperationRecord record = table.get().findRecord(id);
        return record == null || record.isEnded() ? null : getActivity(record);
    }

    private Activity getActivity(OperationRecord record) {
        return activities.compute(
                record.id(),
                (_, known) -> known != null && known.state == record.state() && known.attempt.equals(record.attempt())
                        ? known
                        : new Activity(record, readActiveNanos()));
    }
}
