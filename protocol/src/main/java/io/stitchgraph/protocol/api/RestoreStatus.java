package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * A restore in progress.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 * @param clusterId the cluster of the first export that named one, or empty
 * @param hadNodes true if the cluster had a node when the restore began
 */
public record RestoreStatus(
        long id, String description, List<Long> exportVersions, String clusterId, boolean hadNodes) {}
