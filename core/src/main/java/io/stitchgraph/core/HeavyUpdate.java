package io.stitchgraph.core;

/** The totals of a live component. */
public record HeavyUpdate(long label, long size, long bannedCount) {}
