package io.stitchgraph.protocol.api;

import java.util.List;

/**
 * A restore in progress.
 *
 * @param description what is missing, and how to end the restore
 * @param exportVersions the version of each export of which a file has been loaded
 */
public record RestoreStatus(long id, String description, List<Long> exportVersions) {}
