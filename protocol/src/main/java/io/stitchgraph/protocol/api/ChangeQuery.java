package io.stitchgraph.protocol.api;

import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the change feed. It starts after afterVersion, at cursor, or without either at a fresh version.
 *
 * @param waitMillis how long to wait for an event if there is none yet
 */
public record ChangeQuery(
        @Nullable Long afterVersion, @Nullable String cursor, int limit, long waitMillis) {
    public static final int DEFAULT_LIMIT = 1_000;
    public static final int MAX_LIMIT = 100_000;
    public static final int MAX_WAIT_MILLIS = 60_000;
}
