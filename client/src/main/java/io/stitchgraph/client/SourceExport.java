package io.stitchgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The export from which ban states are copied.
 *
 * @param clusterId null if it is unknown
 * @param isExact false if the input may lack ban changes, so that it replaces no state
 * @param isRestore true if the export is part of a restore, in which an unknown clusterId matches every cluster
 * @param historyId that of {@link ExportOrigin}
 * @param epochEndVersion the last version before the first gap of historyId that follows the nodes' last changes, and at
 *     most version; ignored without historyId
 * @param changeVersions for each node of the call, a lower bound of the version of its last change; empty if they are unknown
 * @param keepsLaterUnbans true if a ban must skip each node with a later unban from a file without historyId, such as a salvage
 */
public record SourceExport(
        @Nullable String clusterId,
        long version,
        boolean isExact,
        boolean isRestore,
        @Nullable String historyId,
        long epochEndVersion,
        List<Long> changeVersions,
        boolean keepsLaterUnbans) {
    public SourceExport(@Nullable String clusterId, long version, boolean isExact, boolean isRestore) {
        this(clusterId, version, isExact, isRestore, null, 0, List.of(), false);
    }
}
