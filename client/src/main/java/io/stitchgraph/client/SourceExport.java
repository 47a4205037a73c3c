package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * The export from which ban states are copied.
 *
 * @param clusterId null if it is unknown
 * @param isExact false if the input may lack ban changes, so that it replaces no state
 * @param isRestore true if the export is part of a restore, in which an unknown clusterId matches every cluster
 */
public record SourceExport(@Nullable String clusterId, long version, boolean isExact, boolean isRestore) {}
