package io.stitchgraph.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard's part of a page. Only a null nextPosition ends a listing: items may be empty before that. */
public record Slice<T>(List<T> items, byte @Nullable [] nextPosition) {}
