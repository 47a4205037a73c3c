package io.stitchgraph.client;

/** A ban, or the removal of one, that took effect at version. */
public record BanChange(String node, boolean banned, long version) implements ExportRecord {}
