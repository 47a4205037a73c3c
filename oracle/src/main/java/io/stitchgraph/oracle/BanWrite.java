package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;

/**
 * A request to ban or unban keys, and its result.
 *
 * @param idempotencyKey the same in the copies of one request, or empty
 */
public record BanWrite(
        List<String> keys,
        boolean banned,
        OptionalLong basedOnVersion,
        List<String> skippedKeys,
        Outcome outcome,
        String idempotencyKey) {
    /** Creates a request without copies. */
    public BanWrite(
            List<String> keys, boolean banned, OptionalLong basedOnVersion, List<String> skippedKeys, Outcome outcome) {
        this(keys, banned, basedOnVersion, skippedKeys, outcome, "");
    }
}
