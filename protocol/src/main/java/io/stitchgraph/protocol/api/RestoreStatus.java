package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * A restore in progress.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 * @param clusterIds the clusters whose files have been begun; with more than one, the restore cannot complete
 * @param fileIds the files that are unfinished or from release 0.3.0, which a newer export may have to contain
 * @param newestVersion the version of the newest export of which a file has been loaded or ban states have been begun
 */
public record RestoreStatus(
        long id,
        String description,
        List<Long> exportVersions,
        List<String> clusterIds,
        List<Long> fileIds,
        long newestVersion) {
    public RestoreStatus(long id, String description, List<Long> exportVersions) {
        this(
                id,
                description,
                exportVersions,
                List.of(),
                List.of(),
                exportVersions.stream().reduce(0L, Math::max));
    }
}
