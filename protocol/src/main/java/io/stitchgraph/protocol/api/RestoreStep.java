package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that changes the restore of exports into this cluster. Repeating one changes nothing. */
public sealed interface RestoreStep {
    /** Stands for the other shards' files, if exports of release 0.3.0 do not show that they have every shard. */
    long OTHER_SHARDS_FILE_ID = (1L << 53) - 1;

    /**
     * Precedes the first edge of an export. It begins a restore if the cluster has no node, or if the export is foreign and
     * no restore has ended in this cluster.
     *
     * @param clusterId empty if it is unknown; the id of another cluster makes the export foreign
     * @param isForeign true if the loader has found that the export is not from this cluster's history
     */
    record BeginFile(long fileId, String clusterId, boolean isForeign) implements RestoreStep {
        public BeginFile(long fileId) {
            this(fileId, "", false);
        }
    }

    /** Precedes the first ban state from an export, so that no older export ends the restore. It begins no restore. */
    record BeginBans(long exportVersion) implements RestoreStep {}

    /** States that every record of files is stored. It has no effect unless the restore restoreId is in progress. */
    record FinishFiles(long restoreId, List<LoadedFile> files) implements RestoreStep {}

    /** Ends the restore, whatever is missing. */
    record End() implements RestoreStep {}

    /**
     * What an export's last line says.
     *
     * @param clusterId empty for an export of release 0.3.0, whose shardCount is taken as 1, and for a file that the
     *     export at version contains
     * @param shardId null if the export has all shards
     */
    record LoadedFile(
            long fileId,
            String clusterId,
            long version,
            @Nullable Integer shardId,
            int shardCount) {}
}
