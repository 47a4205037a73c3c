package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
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
 */
public record SourceExport(
        String clusterId,
        long version,
        boolean isExact,
        boolean isRestore,
        @Nullable HistoryId historyId,
        long epochEndVersion) {
    private static final int RESTORE_FLAG = 1;
    private static final int HISTORY_FLAG = 2;

    public SourceExport(String clusterId, long version, boolean isExact, boolean isRestore) {
        this(clusterId, version, isExact, isRestore, null, 0);
    }

    public static SourceExport decode(ByteReader reader) {
        String clusterId = reader.readString();
        long version = reader.readVarint();
        boolean isExact = reader.readBoolean();
        int flags = reader.readVarintBelow(2 * HISTORY_FLAG);
        boolean isRestore = (flags & RESTORE_FLAG) != 0;
        return (flags & HISTORY_FLAG) == 0
                ? new SourceExport(clusterId, version, isExact, isRestore)
                : new SourceExport(
                        clusterId, version, isExact, isRestore, HistoryId.decode(reader), reader.readVarint());
    }

    public ByteWriter encode(ByteWriter writer) {
        writer.writeString(clusterId)
                .writeVarint(version)
                .writeBoolean(isExact)
                .writeVarint((isRestore ? RESTORE_FLAG : 0) | (historyId == null ? 0 : HISTORY_FLAG));
        return historyId == null ? writer : historyId.encode(writer).writeVarint(epochEndVersion);
    }

    /** Returns what a shard stores for each node. {@link #supersedesExport} needs no gaps. */
    public SourceExport withoutGaps() {
        return historyId == null
                ? this
                : new SourceExport(
                        clusterId,
                        version,
                        isExact,
                        isRestore,
                        new HistoryId(historyId.tag(), List.of()),
                        epochEndVersion);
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
     * Returns whether the state {@code banned} of this export replaces the opposite state of other. The versions of two
     * clusters have no order.
     */
    public boolean supersedesExport(SourceExport other, boolean banned) {
        boolean isSameCluster =
                (clusterId.isEmpty() || other.clusterId.isEmpty()) ? isRestore : clusterId.equals(other.clusterId);
        if (!isSameCluster || !isExact) {
            return false;
        }
        if (!other.isExact) {
            return version >= other.version;
        }
        return banned ? !other.hasUnbanAfter(this) : hasUnbanAfter(other);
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
