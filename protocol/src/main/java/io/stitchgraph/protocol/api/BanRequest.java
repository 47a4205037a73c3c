package io.stitchgraph.protocol.api;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A request to ban or unban keys.
 *
 * @param basedOnVersion if present, each key for which a request for the opposite state took effect after it is skipped
 * @param idempotencyKey empty for none. Requests with the same one, state and basedOnVersion are copies of one request,
 *     which takes effect once for each key.
 * @param sender orders a request without basedOnVersion
 * @param export null for a user's decision. An export's state has basedOnVersion 0, and replaces only the states of
 *     exports that it supersedes.
 */
public record BanRequest(
        List<byte[]> keys,
        boolean banned,
        OptionalLong basedOnVersion,
        String idempotencyKey,
        Sender sender,
        @Nullable SourceExport export) {
    /**
     * A request without basedOnVersion never takes effect after an opposite one that began this long after it reached its
     * server. Two that began closer together count as concurrent, unless the first one's sender had cancelled it.
     */
    public static final long CONCURRENCY_WINDOW_MILLIS = 250;

    /** What a server can prove about the client of a request. Its methods and callbacks run on the event loop. */
    public interface Sender {
        /** Returns an upper bound of the time since the request reached this server's socket. */
        long getMaxAgeNanos();

        RequestOrigin getOrigin();

        /**
         * Succeeds if the client had neither cancelled the request nor reached its timeout when this was called. callback may never run, so the
         * request's timeout must end the wait.
         */
        void confirmWaiting(Callback<Boolean> callback);
    }
}
