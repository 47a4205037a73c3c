package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a series of large responses on one server while it is healthy. With many servers in turn, each would pay for a
 * handshake, for TCP's slow start and for a server that has not yet compiled the code of large pages
 * (journal/listings.md). Thread-safe.
 */
final class ServerAffinity {
    /** The server of the latest attempt. */
    volatile @Nullable Endpoint endpoint;
}
