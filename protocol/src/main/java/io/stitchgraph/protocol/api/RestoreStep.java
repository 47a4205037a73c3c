package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that changes the restore of exports into this cluster. Repeating one changes nothing. */
public sealed interface RestoreStep {
    /**
     * Precedes the first write of an export. It joins the restore in progress, or begins one if the cluster has no node.
     *
     * @param basedOnVersion a version that the loader has read. The step begins no restore if one has ended since, so a
     *     late copy of it cannot close the cluster again.
     * @param clusterId the export's cluster, or empty if it is unknown
     * @param exportVersion the cluster's versions continue above it
     * @param isForced true if it also begins a restore in a cluster with nodes, and makes a restore of another cluster's
     *     export wait for a whole export of clusterId too
     */
    record Begin(long basedOnVersion, String clusterId, long exportVersion, boolean isForced) implements RestoreStep {}

    /** States that every record of files is stored. It has no effect unless the restore restoreId is in progress. */
    record FinishFiles(long restoreId, List<LoadedFile> files) implements RestoreStep {}

    /** Ends the restore, whatever is missing. */
    record End() implements RestoreStep {}

    /**
     * What an export's last line says.
     *
     * @param clusterId empty for a whole export of release 0.3.0, whose shardCount is taken as 1
     * @param shardId null if the export has all shards
     */
    record LoadedFile(
            String clusterId, long version, @Nullable Integer shardId, int shardCount) {}
}
