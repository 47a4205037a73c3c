package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The export from which a ban request copies its state.
 *
 * @param clusterId empty if it is unknown
 * @param isExact false if the loader's input may lack ban changes
 * @param isRestore true if the export is part of a restore, which takes the files of only one cluster
 * @param historyId null for a salvage, an incomplete file and an export of release 0.4.0 or earlier
 * @param epochEndVersion with historyId, the last version before the gap that follows the state's last change, and at
 *     most version; otherwise 0
 * @param changeVersions for each key of the request, batch or record that has this export, a lower bound of the version of
 *     its last change; empty if they are unknown
 * @param keepsLaterUnbans true if a ban must not replace the later unban of a file without historyId; it is not stored
 */
public record SourceExport(
        String clusterId,
        long version,
        boolean isExact,
        boolean isRestore,
        @Nullable HistoryId historyId,
        long epochEndVersion,
        List<Long> changeVersions,
        boolean keepsLaterUnbans) {
    private static final int RESTORE_FLAG = 1;
    private static final int HISTORY_FLAG = 2;
    private static final int CHANGE_VERSIONS_FLAG = 4;
    private static final int KEEPS_LATER_UNBANS_FLAG = 8;

    public SourceExport(String clusterId, long version, boolean isExact, boolean isRestore) {
        this(clusterId, version, isExact, isRestore, null, 0, List.of());
    }

    public SourceExport(
            String clusterId,
            long version,
            boolean isExact,
            boolean isRestore,
            @Nullable HistoryId historyId,
            long epochEndVersion,
            List<Long> changeVersions) {
        this(clusterId, version, isExact, isRestore, historyId, epochEndVersion, changeVersions, false);
    }

    public static SourceExport decode(ByteReader reader) {
        String clusterId = reader.readString();
        long version = reader.readVarint();
        boolean isExact = reader.readBoolean();
        int flags = reader.readVarintBelow(2 * KEEPS_LATER_UNBANS_FLAG);
        boolean hasHistory = (flags & HISTORY_FLAG) != 0;
        return new SourceExport(
                clusterId,
                version,
                isExact,
                (flags & RESTORE_FLAG) != 0,
                hasHistory ? HistoryId.decode(reader) : null,
                hasHistory ? reader.readVarint() : 0,
                (flags & CHANGE_VERSIONS_FLAG) == 0 ? List.of() : reader.readList(ByteReader::readVarint),
                (flags & KEEPS_LATER_UNBANS_FLAG) != 0);
    }

    public ByteWriter encode(ByteWriter writer) {
        writer.writeString(clusterId)
                .writeVarint(version)
                .writeBoolean(isExact)
                .writeVarint((isRestore ? RESTORE_FLAG : 0)
                        | (historyId == null ? 0 : HISTORY_FLAG)
                        | (changeVersions.isEmpty() ? 0 : CHANGE_VERSIONS_FLAG)
                        | (keepsLaterUnbans ? KEEPS_LATER_UNBANS_FLAG : 0));
        if (historyId != null) {
            historyId.encode(writer).writeVarint(epochEndVersion);
        }
        return changeVersions.isEmpty()
                ? writer
                : writer.writeList(changeVersions, (changeVersion, out) -> out.writeVarint(changeVersion));
    }

    /** Returns this export for the keys at keyIndexes. */
    public SourceExport selectKeys(IntStream keyIndexes) {
        return changeVersions.isEmpty()
                ? this
                : new SourceExport(
                        clusterId,
                        version,
                        isExact,
                        isRestore,
                        historyId,
                        epochEndVersion,
                        keyIndexes.mapToObj(changeVersions::get).toList(),
                        keepsLaterUnbans);
    }

    /** Returns true if the last change of the only key is known to follow otherVersion. */
    public boolean hasChangeAfter(long otherVersion) {
        return !changeVersions.isEmpty() && changeVersions.getFirst() > otherVersion;
    }

    /** Returns what a shard stores for each node. {@link #supersedesExport} needs no gaps. */
    public SourceExport withoutGaps() {
        return new SourceExport(
                clusterId,
                version,
                isExact,
                isRestore,
                historyId == null ? null : new HistoryId(historyId.tag(), List.of()),
                epochEndVersion,
                changeVersions);
    }

    /**
     * Returns the version at which the history of clusterHistoryId has branched from this export's, or 0 if nothing proves
     * that. The export's states then follow every request up to that version.
     * A request at a withheld version was in its shard's log before the branch, but a new leader of the root may have
     * given it a version after the export's. So only a ban replaces such a request.
     */
    public long findBranchVersion(@Nullable HistoryId clusterHistoryId, boolean banned) {
        if (!isExact
                || historyId == null
                || clusterHistoryId == null
                || historyId.findLastCommonVersion(clusterHistoryId, false) >= version) {
            return 0;
        }
        return Math.min(version, historyId.findLastCommonVersion(clusterHistoryId, banned));
    }

    /**
     * Returns whether the state {@code banned} of this export replaces the opposite state of other. Both are for one key. The versions of two
     * clusters have no order.
     */
    public boolean supersedesExport(SourceExport other, boolean banned) {
        boolean isSameCluster =
                (clusterId.isEmpty() || other.clusterId.isEmpty()) ? isRestore : clusterId.equals(other.clusterId);
        if (!isSameCluster || !isExact) {
            return false;
        }
        if (banned ? hasLaterChange(other) : other.hasLaterChange(this)) {
            return banned;
        }
        if (banned
                && keepsLaterUnbans
                && other.historyId == null
                && !changeVersions.isEmpty()
                && other.hasChangeAfter(changeVersions.getFirst())) {
            return false;
        }
        if (!other.isExact) {
            return version >= other.version;
        }
        return banned ? !other.hasUnbanAfter(this) : hasUnbanAfter(other);
    }

    /**
     * An unban never lifts a later ban, whichever export is newer: the unban's may be from a branch that has lost the ban,
     * and the version of a salvage is only a lower bound. For that reason, equal versions count as later.
     */
    private boolean hasLaterChange(SourceExport unbanExport) {
        return !changeVersions.isEmpty()
                && !unbanExport.changeVersions.isEmpty()
                && !unbanExport.hasChangeAfter(changeVersions.getFirst());
    }

    /**
     * A ban counts until the version of banExport, because a repeated request leaves no change. An unban from before a gap
     * counts only until the gap's beginning, because banExport may have the changes that the gap has lost.
     */
    private boolean hasUnbanAfter(SourceExport banExport) {
        boolean usesGaps =
                historyId != null && (banExport.historyId == null || historyId.tag() == banExport.historyId.tag());
        return (usesGaps ? epochEndVersion : version) > banExport.version;
    }
}
