package io.stitchgraph.protocol.api;

/** Why a request failed. After any code but INVALID_ARGUMENT, any subset of a write may be stored. */
public enum ErrorCode {
    INVALID_ARGUMENT,
    RESOURCE_EXHAUSTED,
    UNAVAILABLE,
    DEADLINE_EXCEEDED,
    /** The cluster's state excludes the request, as a standby's does a write. */
    FAILED_PRECONDITION,
    /** A search has reached more than its maxVisited nodes. */
    LIMIT_EXCEEDED,
    /** Retention has passed the version of a read. */
    VERSION_EXPIRED
}
