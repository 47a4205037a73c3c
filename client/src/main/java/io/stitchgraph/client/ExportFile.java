package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * One export that a restore has loaded, as its last line describes it.
 *
 * @param origin null for an export of release 0.3.0, which counts as having all shards
 */
public record ExportFile(long version, @Nullable ExportOrigin origin) {}
