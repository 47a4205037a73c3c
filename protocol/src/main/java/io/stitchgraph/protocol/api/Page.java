package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing. componentId is null if the node does not exist. */
public record Page<T>(
        @Nullable String componentId,
        long size,
        List<T> items,
        @Nullable String nextCursor,
        ReadStamp stamp) {
    /** A page ends with the scan that takes its encoded items to this size, even if it has fewer than limit. */
    public static final int TARGET_BYTES = 4 << 20;
}
