package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;

/**
 * A request to ban or unban keys, and its result.
 *
 * @param idempotencyKey the same in the copies of one request, or empty
 * @param abandonTime a time by which its client may have given up, or Long.MAX_VALUE. It must not take effect after an
 *     opposite request that began later.
 */
public record BanWrite(
        List<String> keys,
        boolean banned,
        OptionalLong basedOnVersion,
        List<String> skippedKeys,
        Outcome outcome,
        String idempotencyKey,
        long abandonTime) {
    /** Creates a request without copies, whose client waited for the outcome. */
    public BanWrite(
            List<String> keys, boolean banned, OptionalLong basedOnVersion, List<String> skippedKeys, Outcome outcome) {
        this(keys, banned, basedOnVersion, skippedKeys, outcome, "", Long.MAX_VALUE);
    }
}
