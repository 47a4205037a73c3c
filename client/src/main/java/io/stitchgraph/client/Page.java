package io.stitchgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a component's members or edges, or of one member's edges, at version.
 *
 * @param componentId null if the node does not exist
 * @param size the component's node count
 * @param nextCursor null on the last page; an empty page does not end a listing
 * @param lagMillis 0 unless the read was stale
 */
public record Page<T>(
        @Nullable String componentId,
        long size,
        List<T> items,
        @Nullable String nextCursor,
        long version,
        long lagMillis) {}
