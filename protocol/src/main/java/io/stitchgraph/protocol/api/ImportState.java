package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which version of another cluster, the <em>source</em>, this one is a copy of. It is part of the root's replicated state, and
 * every server has a copy. {@link #isReadOnly} changes only with a gap in the versions. Immutable.
 *
 * @param applied the last increment or export that is completely stored
 * @param pending the increment that may be stored in part, or {@link Point#NONE}. Only that increment can follow.
 * @param importId what the writes of pending must name, or {@link #NO_IMPORT}
 * @param fenceVersion this cluster's version of the last step. The root expires each write that was resolved before it.
 * @param sourceOldestVersion the source's oldest version when this cluster last followed its retention
 */
public record ImportState(
        Mode mode,
        String clusterId,
        Point applied,
        Point pending,
        long importId,
        long fenceVersion,
        long sourceOldestVersion) {
    public static final long NO_IMPORT = 0;
    public static final ImportState NONE = new ImportState(Mode.NONE, "", Point.NONE, Point.NONE, NO_IMPORT, 0, 0);

    /** The ordinals are stored. */
    public enum Mode {
        /** The cluster is no copy. If it has an applied version, a restore has stored that beside other writes. */
        NONE,
        /** It equals the applied version, and takes any call. */
        RESTORED,
        /** It is read-only until the last increment of a run is stored. */
        IMPORTING,
        /** It is read-only until its promotion. */
        STANDBY,
        /** It was RESTORED, and has taken another write. */
        DIVERGED,
        PROMOTED
    }

    /**
     * A version of the source, which has every write that was acknowledged before timeMillis. That is 0 if it is unknown. It is
     * a served time in the root's state and its copies, and a wall-clock time in a {@link Status}.
     */
    public record Point(long version, long timeMillis) {
        public static final Point NONE = new Point(0, 0);
    }

    /** The state as of this cluster's version, and the cluster's time. */
    public record Status(ImportState state, long version, long timeMillis) {}

    public static ImportState decode(ByteReader reader) {
        return new ImportState(
                Mode.values()[reader.readVarintBelow(Mode.values().length)],
                reader.readString(),
                new Point(reader.readVarint(), reader.readVarint()),
                new Point(reader.readVarint(), reader.readVarint()),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeVarint(mode.ordinal())
                .writeString(clusterId)
                .writeVarint(applied.version())
                .writeVarint(applied.timeMillis())
                .writeVarint(pending.version())
                .writeVarint(pending.timeMillis())
                .writeVarint(importId)
                .writeVarint(fenceVersion)
                .writeVarint(sourceOldestVersion);
    }

    public boolean isReadOnly() {
        return mode == Mode.STANDBY || mode == Mode.IMPORTING;
    }

    /** Returns how far a standby is behind at nowMillis. During its first increment, that counts from the increment's start. */
    public long computeLagMillis(long nowMillis) {
        long timeMillis = applied.timeMillis() != 0 ? applied.timeMillis() : pending.timeMillis();
        return isReadOnly() && timeMillis != 0 ? Math.max(0, nowMillis - timeMillis) : 0;
    }

    public ImportState withTimes(long appliedMillis, long pendingMillis) {
        return new ImportState(
                mode,
                clusterId,
                new Point(applied.version(), appliedMillis),
                new Point(pending.version(), pendingMillis),
                importId,
                fenceVersion,
                sourceOldestVersion);
    }

    /** Returns the state after a write, a load, a removal or a change of the blocks. */
    public ImportState recordWrite() {
        return mode == Mode.RESTORED
                ? new ImportState(
                        Mode.DIVERGED, clusterId, applied, pending, importId, fenceVersion, sourceOldestVersion)
                : this;
    }

    /** Returns why step cannot apply, or null. isEmpty is true if the cluster has no node and no block. */
    public @Nullable String findRefusal(ImportStep step, boolean isEmpty) {
        return switch (step) {
            case ImportStep.Begin begin -> findBeginRefusal(begin, isEmpty);
            case ImportStep.Finish finish ->
                finish.importId() == importId ? null : describeWriteRefusal(finish.importId());
            case ImportStep.Promote promote ->
                isReadOnly() && applied.version() == 0 && !promote.isForced()
                        ? "the first copy of cluster %s is incomplete, so edges and bans may be missing; let it finish, or force the promotion"
                                .formatted(clusterId)
                        : null;
            case ImportStep.RecordRestore _ -> null;
        };
    }

    /** Returns the state after step, which has version. A step that {@link #findRefusal} refuses changes nothing. */
    public ImportState applyStep(ImportStep step, long version, boolean isEmpty) {
        if (findRefusal(step, isEmpty) != null) {
            return this;
        }
        return switch (step) {
            case ImportStep.Begin begin when begin.importId() == importId -> this;
            case ImportStep.Begin begin ->
                new ImportState(
                        begin.isStandby() || mode == Mode.STANDBY ? Mode.STANDBY : Mode.IMPORTING,
                        begin.clusterId(),
                        mode == Mode.NONE ? Point.NONE : applied,
                        new Point(begin.version(), Math.max(begin.readTimeMillis(), pending.timeMillis())),
                        begin.importId(),
                        version,
                        sourceOldestVersion);
            case ImportStep.Finish finish ->
                new ImportState(
                        mode == Mode.IMPORTING && !finish.continues() ? Mode.RESTORED : mode,
                        clusterId,
                        new Point(pending.version(), Math.max(pending.timeMillis(), applied.timeMillis())),
                        Point.NONE,
                        NO_IMPORT,
                        version,
                        Math.max(sourceOldestVersion, finish.sourceOldestVersion()));
            case ImportStep.Promote _ ->
                isReadOnly()
                        ? new ImportState(
                                Mode.PROMOTED, clusterId, applied, pending, NO_IMPORT, version, sourceOldestVersion)
                        : this;
            case ImportStep.RecordRestore restore ->
                isReadOnly() || (!restore.isExact() && mode != Mode.NONE)
                        ? this
                        : new ImportState(
                                restore.isExact() ? Mode.RESTORED : Mode.NONE,
                                restore.clusterId(),
                                new Point(restore.version(), 0),
                                Point.NONE,
                                NO_IMPORT,
                                fenceVersion,
                                0);
        };
    }

    /** Returns why a write that names writeImportId is refused, which must differ from importId unless this is read-only. */
    public String describeWriteRefusal(long writeImportId) {
        if (writeImportId == NO_IMPORT) {
            return describeReadOnly() + ", and takes no other write";
        }
        return mode == Mode.PROMOTED
                ? describePromotion()
                : "importId=" + writeImportId + " has ended, or another import has replaced it";
    }

    public String describeReadOnly() {
        return mode == Mode.STANDBY
                ? "this cluster is a standby of cluster " + clusterId + " until 'stitchgraph cluster promote'"
                : "this cluster imports an increment of cluster " + clusterId
                        + " until that import is complete or 'stitchgraph cluster promote' ends it";
    }

    private String describePromotion() {
        return "this cluster has been promoted, and takes no more increments of cluster " + clusterId;
    }

    private @Nullable String findBeginRefusal(ImportStep.Begin begin, boolean isEmpty) {
        if (mode == Mode.NONE) {
            return isEmpty && begin.afterVersion() == 0
                    ? null
                    : "this cluster %s, and is no restore of one export of cluster %s%s without any other write; a restore by the import of release 0.6.0 does not count"
                            .formatted(
                                    isEmpty ? "is empty" : "has nodes or blocks",
                                    begin.clusterId(),
                                    begin.afterVersion() == 0 ? "" : " at afterVersion=" + begin.afterVersion());
        }
        if (mode == Mode.PROMOTED) {
            return describePromotion();
        }
        if (!clusterId.equals(begin.clusterId())) {
            return "this cluster is a copy of cluster %s, and not of cluster %s"
                    .formatted(clusterId, begin.clusterId());
        }
        if (mode == Mode.DIVERGED) {
            return "this cluster has taken another write since its import of version " + applied.version();
        }
        if (begin.afterVersion() != applied.version()) {
            return "the increment has afterVersion=%d, but this cluster's last import ended at version %d"
                    .formatted(begin.afterVersion(), applied.version());
        }
        return pending.version() <= applied.version() || pending.version() == begin.version()
                ? null
                : "the increment up to version %d is stored in part, and must be imported again before one up to version %d"
                        .formatted(pending.version(), begin.version());
    }
}
