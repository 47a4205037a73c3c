package io.stitchgraph.protocol.api;

import io.stitchgraph.core.BanNote;
import java.util.List;
import java.util.OptionalLong;

/**
 * A request to ban or unban keys.
 *
 * @param basedOnVersion each key for which a request for the opposite state took effect after it is skipped. An unban
 *     needs it, so that no delay lets it lift a newer ban. A ban without it always applies.
 * @param idempotencyKey empty for none. Requests with the same one, state and basedOnVersion are copies of one request,
 *     which takes effect once for each key.
 */
public record BanRequest(
        List<byte[]> keys, boolean banned, OptionalLong basedOnVersion, String idempotencyKey, BanNote note) {
    public BanRequest(List<byte[]> keys, boolean banned, OptionalLong basedOnVersion, String idempotencyKey) {
        this(keys, banned, basedOnVersion, idempotencyKey, BanNote.NONE);
    }

    public BanRequest {
        if (!banned && basedOnVersion.isEmpty()) {
            throw new IllegalArgumentException("basedOnVersion is required if banned=false");
        }
    }
}
