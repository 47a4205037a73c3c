package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;

/**
 * A request to ban or unban keys, and its result.
 *
 * @param idempotencyKey the same in the copies of one request, or empty
 * @param hasBlockedKeys the request had further keys, which keys and skippedKeys omit
 */
public record BanWrite(
        List<String> keys,
        boolean banned,
        OptionalLong basedOnVersion,
        List<String> skippedKeys,
        Outcome outcome,
        String idempotencyKey,
        boolean hasBlockedKeys) {
    /** Creates a request without copies. */
    public BanWrite(
            List<String> keys, boolean banned, OptionalLong basedOnVersion, List<String> skippedKeys, Outcome outcome) {
        this(keys, banned, basedOnVersion, skippedKeys, outcome, "", false);
    }
}
