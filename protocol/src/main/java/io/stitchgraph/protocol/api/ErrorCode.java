package io.stitchgraph.protocol.api;

/** Why a request failed. Unless it {@linkplain #isRejection is a rejection}, any subset of a write may be stored. */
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
    VERSION_EXPIRED;

    /** Returns true if a write that fails with this code has stored nothing. */
    public boolean isRejection() {
        return this == INVALID_ARGUMENT || this == FAILED_PRECONDITION || this == VERSION_EXPIRED;
    }
}
