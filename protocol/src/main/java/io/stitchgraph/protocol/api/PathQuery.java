package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for a shortest path from any of keys to target, or to a banned node if target is null. */
public record PathQuery(List<byte[]> keys, byte @Nullable [] target, SearchLimits limits) {}
