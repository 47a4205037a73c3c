package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.operation.OperationRecord.Attempt;
import io.stitchgraph.protocol.operation.OperationRecord.Definition;
import io.stitchgraph.protocol.operation.OperationRecord.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The root's table of operations: a deterministic function of its log, which every server copies. Immutable.
 *
 * <p>Only committed tables leave the root, and no change is undone without a recovery, whose revision exceeds every lost
 * one. So a copy may be old, but an end that it shows is final until then. journal/operations.md has the design.
 *
 * @param revision grows with each change, and is at least the root's version at that change. An operation's id is the
 *     revision that added it, so a gap in the versions also skips the ids of a lost history.
 * @param forgottenVersion no operation that has left the table made a later version
 * @param forgottenLoads the loads that were done when they left the table, which a salvage includes and a removal can undo
 * @param records by id
 */
public record OperationTable(
        long revision, long forgottenVersion, List<ForgottenLoad> forgottenLoads, List<OperationRecord> records) {
    public static final OperationTable EMPTY = new OperationTable(0, 0, List.of(), List.of());
    /** Of each kind but removals. */
    public static final int MAX_UNFINISHED_COUNT = 16;

    /** Removals that wait share a switch, so a longer queue takes no longer. */
    private static final int MAX_UNFINISHED_REMOVAL_COUNT = 64;

    public static final int MAX_ENDED_COUNT = 100;

    /**
     * 0.4.0 wrote version 1, which lacks changeRevision, and each part's digest, banState and finishVersion. Versions 1 and
     * 2 lack forgottenLoads, and version 3 has only their ids.
     */
    static final int FORMAT_VERSION = 4;

    /** A load that has left the table. Its version is 0 if a release before 0.6.0 dropped its record. */
    public record ForgottenLoad(long id, int tag, long version) {
        static ForgottenLoad decode(ByteReader reader, int formatVersion) {
            return formatVersion < 4
                    ? new ForgottenLoad(reader.readVarint(), 0, 0)
                    : new ForgottenLoad(reader.readVarint(), reader.readInt(), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(id).writeInt(tag).writeVarint(version);
        }
    }

    /** What a table knows about something that an operation or one of its attempts has staged. */
    public enum Fate {
        /** It may still take effect, or it is newer than this table. Keep it. */
        UNDECIDED,
        /** It has taken effect. */
        DONE,
        /** It will never take effect. */
        DEAD,
        /** The operation ended long ago. It is dead unless it took effect in a version up to forgottenVersion. */
        FORGOTTEN
    }

    public static OperationTable decode(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException("the operation table has formatVersion=%d, expected 1 to %d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        return new OperationTable(
                reader.readVarint(),
                reader.readVarint(),
                formatVersion < 3 ? List.of() : reader.readList(in -> ForgottenLoad.decode(in, formatVersion)),
                reader.readList(in -> OperationRecord.decode(in, formatVersion)));
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION).writeVarint(revision).writeVarint(forgottenVersion);
        writer.writeList(forgottenLoads, ForgottenLoad::encode);
        writer.writeList(records, OperationRecord::encode);
    }

    public static int getMaxUnfinishedCount(OperationKind kind) {
        return kind == OperationKind.REMOVAL ? MAX_UNFINISHED_REMOVAL_COUNT : MAX_UNFINISHED_COUNT;
    }

    public @Nullable OperationRecord findRecord(long id) {
        return records.stream().filter(record -> record.id() == id).findAny().orElse(null);
    }

    public @Nullable OperationRecord findByPublicId(String publicId) {
        return records.stream()
                .filter(record -> record.formatPublicId().equals(publicId))
                .findAny()
                .orElse(null);
    }

    /** Returns the newest operation that has the kind and the name of definition. */
    public @Nullable OperationRecord findByName(Definition definition) {
        return records.reversed().stream()
                .filter(record -> record.getKind() == definition.kind()
                        && record.definition().name().equals(definition.name()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the fate of what belongs to the whole operation, such as its staged edges. */
    public Fate getFate(long id) {
        OperationRecord record = findRecord(id);
        if (record == null) {
            return id > revision ? Fate.UNDECIDED : Fate.FORGOTTEN;
        }
        return switch (record.state()) {
            case UPLOADING, RUNNING -> Fate.UNDECIDED;
            case DONE -> Fate.DONE;
            case FAILED -> Fate.DEAD;
        };
    }

    /** Returns whether the load has taken effect, however long ago. */
    public boolean isLoadDone(long id) {
        return getFate(id) == Fate.DONE || forgottenLoads.stream().anyMatch(load -> load.id() == id);
    }

    /** Returns the version of a load for which {@link #isLoadDone} is true, or 0 if a release before 0.6.0 has dropped it. */
    public long getLoadVersion(long id) {
        OperationRecord record = findRecord(id);
        return record != null && record.result() != null
                ? record.result().version()
                : forgottenLoads.stream()
                        .filter(load -> load.id() == id)
                        .mapToLong(ForgottenLoad::version)
                        .findAny()
                        .orElse(0);
    }

    /** Returns the version of the load with publicId if it has taken effect, however long ago. */
    public OptionalLong findLoadVersion(String publicId) {
        OperationRecord record = findByPublicId(publicId);
        if (record != null) {
            return record.getKind() == OperationKind.LOAD && record.result() != null
                    ? OptionalLong.of(record.result().version())
                    : OptionalLong.empty();
        }
        return forgottenLoads.stream()
                .filter(load ->
                        OperationRecord.formatPublicId(load.id(), load.tag()).equals(publicId))
                .mapToLong(ForgottenLoad::version)
                .findAny();
    }

    /** Returns the fate of what belongs to one attempt, such as its staged labels. */
    public Fate getFate(long id, int attemptNumber) {
        OperationRecord record = findRecord(id);
        if (record == null || attemptNumber == record.attempt().number()) {
            return getFate(id);
        }
        return record.isEnded() || attemptNumber < record.attempt().number() ? Fate.DEAD : Fate.UNDECIDED;
    }

    /** Returns whether the operation is RUNNING in that attempt. */
    public boolean isCurrent(long id, int attemptNumber) {
        OperationRecord record = findRecord(id);
        return record != null
                && record.state() == State.RUNNING
                && record.attempt().number() == attemptNumber;
    }

    /** Returns whether the attempt is current, and is not one that a recovery has lost and whose number is used again. */
    public boolean isCurrent(long id, int attemptNumber, long recoveryRevision) {
        return isCurrent(id, attemptNumber)
                && Objects.requireNonNull(findRecord(id)).recoveryRevision() == recoveryRevision;
    }

    /** Returns the table after change, which is this one if change is outdated or a repeat. */
    public OperationTable applyChange(OperationChange change, long rootVersion) {
        OperationRecord changed = switch (change) {
            case OperationChange.Start start -> applyStart(start, computeNextRevision(rootVersion));
            case OperationChange.StartRemoval start ->
                applyStart(new OperationChange.Start(start.definition(), null), computeNextRevision(rootVersion));
            case OperationChange.FinishPart finish -> applyFinishPart(finish, rootVersion);
            case OperationChange.Fail fail -> applyFail(fail);
            case OperationChange.ChangeBlocks _ -> null; // It makes a version, and so needs addDoneOperation.
            case OperationChange.ReplaceSettings _, OperationChange.RecordStandby _ -> null;
            case OperationChange.AttemptChange step -> applyAttemptChange(step);
        };
        return changed == null
                ? this
                : withRecord(changed.withChangeRevision(computeNextRevision(rootVersion)), rootVersion);
    }

    /**
     * Ends every attempt, because the root's log may have lost entries. A load continues only if its seal shows that no
     * shard has lost or dropped any of its edges.
     *
     * @param lastReadableVersion the last version before the gap that ends at rootVersion
     */
    public OperationTable applyRecovery(long lastReadableVersion, long rootVersion) {
        long newRevision = computeNextRevision(rootVersion);
        List<OperationRecord> newRecords = new ArrayList<>(records);
        newRecords.replaceAll(record -> {
            if (record.isEnded()) {
                return record;
            }
            long version = record.definition().version();
            OperationRecord recovered = version > lastReadableVersion
                    ? record.withFailure("the root group has lost version=" + version + " in a recovery")
                    : record.withRecovery(newRevision);
            return recovered.withChangeRevision(newRevision);
        });
        return new OperationTable(newRevision, forgottenVersion, forgottenLoads, List.copyOf(newRecords));
    }

    /** Returns whether the retention with id may start: no job runs, and no earlier operation is running, except for started retentions. An upload counts only while it has pending bans, which are based on an earlier version. */
    public boolean canStartRetention(long id, RetentionState retention) {
        List<OperationRecord> waiting = records.stream()
                .filter(record -> !record.isEnded() && !retention.hasStarted(record))
                .filter(record -> record.state() == State.RUNNING
                        || record.parts().stream().anyMatch(part -> part.banState() == LoadPart.BanState.PENDING))
                .toList();
        return !waiting.isEmpty()
                && waiting.getFirst().id() == id
                && waiting.getFirst().getKind() == OperationKind.RETENTION
                && waiting.stream().noneMatch(OperationRecord::hasCoordinator);
    }

    /** Drops the texts that may name a key of a version before oldestVersion. */
    public OperationTable withoutKeys(long oldestVersion, long rootVersion) {
        return new OperationTable(
                computeNextRevision(rootVersion),
                forgottenVersion,
                forgottenLoads,
                records.stream()
                        .map(record -> record.withoutKeys(oldestVersion))
                        .toList());
    }

    /** Fails the unfinished audits of versions before oldestVersion. */
    public OperationTable failExpiredAudits(long oldestVersion, long rootVersion) {
        OperationTable table = this;
        for (OperationRecord record : records) {
            if (record.getKind() == OperationKind.AUDIT
                    && !record.isEnded()
                    && record.definition().version() < oldestVersion) {
                table = table.applyChange(
                        new OperationChange.Fail(record.id(), "retention has deleted the version of this audit"),
                        rootVersion);
            }
        }
        return table;
    }

    /** Adds an operation that has begun and ended in the version of result. */
    public OperationTable addDoneOperation(Definition definition, OperationResult result) {
        long id = computeNextRevision(result.version());
        return withRecord(
                new OperationRecord(
                        id,
                        definition,
                        State.DONE,
                        Attempt.createUnassigned(1),
                        List.of(),
                        0,
                        LoadReceipts.EMPTY,
                        result,
                        "",
                        id),
                result.version());
    }

    private long computeNextRevision(long rootVersion) {
        return Math.max(revision + 1, rootVersion);
    }

    private @Nullable OperationRecord applyStart(OperationChange.Start start, long newId) {
        Definition definition = start.definition();
        LoadPart part = start.part();
        OperationRecord record = findByName(definition);
        // The name of a failed load is free, so that the same command can be run again.
        if (record == null || (record.state() == State.FAILED && definition.kind() == OperationKind.LOAD)) {
            if (records.stream()
                            .filter(other -> !other.isEnded() && other.getKind() == definition.kind())
                            .count()
                    >= getMaxUnfinishedCount(definition.kind())) {
                return null;
            }
            return new OperationRecord(
                    newId,
                    definition,
                    part == null ? State.RUNNING : State.UPLOADING,
                    Attempt.createUnassigned(1),
                    part == null ? List.of() : List.of(part),
                    0,
                    LoadReceipts.EMPTY,
                    null,
                    "",
                    start.isEvictedByEnd() ? newId : 0);
        }
        boolean isNewPart = part != null
                && record.state() == State.UPLOADING
                && record.definition().partCount() == definition.partCount()
                && record.findPart(part.number()) == null;
        return isNewPart ? record.withPart(Objects.requireNonNull(part)) : null;
    }

    private @Nullable OperationRecord applyFinishPart(OperationChange.FinishPart finish, long rootVersion) {
        PartEnd end = finish.end();
        OperationRecord record = findRecord(finish.id());
        LoadPart part = record == null ? null : record.findPart(end.partNumber());
        if (record == null || record.state() != State.UPLOADING || part == null) {
            return null;
        }
        if (part.isFinished()) {
            boolean confirmsBans =
                    part.banState() == LoadPart.BanState.PENDING && !end.hasPendingBans() && !part.differsFrom(end);
            return confirmsBans ? record.withPart(part.withWrittenBans()) : null;
        }
        OperationRecord finished = record.withPart(part.withFinish(end, finish.recordsVersion() ? rootVersion : 0));
        if (record.recoveryRevision() == 0) {
            // The root's cut has every acknowledged batch, and no shard continues without its cut.
            return finished;
        }
        if (end.receipts() == null) {
            return record.withFailure(
                    "the root group has recovered during the upload, and part=%d has no receipts that show its edges to be complete; start the load again"
                            .formatted(part.number()));
        }
        LoadReceipts receipts = record.receipts().mergeWith(end.receipts());
        return receipts.counts().size() > LoadReceipts.MAX_COUNT
                ? record.withFailure("the parts have more than " + LoadReceipts.MAX_COUNT + " different receipts")
                : finished.withReceipts(receipts);
    }

    private @Nullable OperationRecord applyFail(OperationChange.Fail fail) {
        OperationRecord record = findRecord(fail.id());
        return record == null || record.isEnded() ? null : record.withFailure(fail.reason());
    }

    private @Nullable OperationRecord applyAttemptChange(OperationChange.AttemptChange change) {
        if (!isCurrent(change.id(), change.attemptNumber())) {
            return null;
        }
        OperationRecord record = Objects.requireNonNull(findRecord(change.id()));
        Attempt attempt = record.attempt();
        return switch (change) {
            case OperationChange.Assign assign ->
                attempt.coordinatorId() != Attempt.NO_COORDINATOR
                        ? null
                        : record.withAttempt(
                                new Attempt(attempt.number(), assign.coordinatorId(), Attempt.UNCLAIMED),
                                record.error());
            case OperationChange.Claim claim ->
                attempt.coordinatorId() != claim.coordinatorId() || attempt.token() != Attempt.UNCLAIMED
                        ? null
                        : record.withAttempt(
                                new Attempt(attempt.number(), claim.coordinatorId(), claim.token()), record.error());
            case OperationChange.Retry retry ->
                record.withAttempt(Attempt.createUnassigned(attempt.number() + 1), retry.reason());
            case OperationChange.Complete complete -> record.withResult(complete.result());
        };
    }

    private OperationTable withRecord(OperationRecord changed, long rootVersion) {
        List<OperationRecord> newRecords = new ArrayList<>(records);
        newRecords.replaceAll(record -> record.id() == changed.id() ? changed : record);
        if (findRecord(changed.id()) == null) {
            newRecords.add(changed);
        }
        long newForgottenVersion = forgottenVersion;
        List<ForgottenLoad> newLoads = new ArrayList<>(forgottenLoads);
        // The most recently ended records stay, however early they started, because their clients are about to read
        // them.
        List<OperationRecord> ended = newRecords.stream()
                .filter(record -> record.isEnded() && record.id() != changed.id())
                .sorted(Comparator.comparingLong(record -> Math.max(record.id(), record.changeRevision())))
                .toList();
        for (OperationRecord forgotten : ended.subList(0, Math.max(0, ended.size() - MAX_ENDED_COUNT))) {
            newRecords.remove(forgotten);
            OperationResult result = forgotten.result();
            newForgottenVersion = Math.max(newForgottenVersion, result == null ? 0 : result.version());
            if (result != null && forgotten.getKind() == OperationKind.LOAD) {
                newLoads.add(
                        new ForgottenLoad(forgotten.id(), forgotten.definition().tag(), result.version()));
            }
        }
        return new OperationTable(
                computeNextRevision(rootVersion), newForgottenVersion, List.copyOf(newLoads), List.copyOf(newRecords));
    }
}
