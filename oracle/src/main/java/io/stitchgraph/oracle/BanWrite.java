package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A request to ban or unban keys, and its result.
 *
 * @param idempotencyKey the same in the copies of one request, or empty
 * @param abandonTime a time by which its client may have given up, or Long.MAX_VALUE. It must not take effect after an
 *     opposite request that began later.
 * @param origin null for a request with a connection of its own
 */
public record BanWrite(
        List<String> keys,
        boolean banned,
        OptionalLong basedOnVersion,
        List<String> skippedKeys,
        Outcome outcome,
        String idempotencyKey,
        long abandonTime,
        @Nullable Origin origin) {
    /** The position of a request in the pipeline of its connection. */
    public record Origin(long connectionId, long sequenceNumber) {}

    /** Creates a request without copies, whose client waited for the outcome. */
    public BanWrite(
            List<String> keys, boolean banned, OptionalLong basedOnVersion, List<String> skippedKeys, Outcome outcome) {
        this(keys, banned, basedOnVersion, skippedKeys, outcome, "", Long.MAX_VALUE, null);
    }

    /** Returns true if this request was sent before other on one connection, whatever their start times say. */
    boolean isPredecessorOf(BanWrite other) {
        return origin != null
                && other.origin != null
                && origin.connectionId == other.origin.connectionId
                && origin.sequenceNumber < other.origin.sequenceNumber;
    }
}
