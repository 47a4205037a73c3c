package io.stitchgraph.client;

import java.util.Arrays;

/** Why a call failed. */
public enum ErrorCode {
    /** HTTP 400. Nothing was stored. */
    INVALID_ARGUMENT,
    /** HTTP 401. Nothing was stored. */
    UNAUTHENTICATED,
    /** HTTP 403. Nothing was stored. */
    PERMISSION_DENIED,
    /** HTTP 413. Nothing was stored. */
    PAYLOAD_TOO_LARGE,
    /** HTTP 429, or the client's limit of pending calls was reached. */
    RESOURCE_EXHAUSTED,
    /** HTTP 503: a needed shard or the root group has no reachable majority. */
    UNAVAILABLE,
    /** HTTP 504, or no server answered within the timeout. */
    DEADLINE_EXCEEDED,
    /** A connection could not be opened, led to another cluster, or closed before the response was complete. */
    CONNECTION_FAILED,
    /** The response has an unexpected HTTP status or body. */
    INVALID_RESPONSE,
    /** An export ended without its last line, or with a wrong edge count. */
    INCOMPLETE_EXPORT,
    /** The client was closed or the calling thread was interrupted. */
    CANCELLED,
    /** A ban change skipped nodes. See {@link SkippedNodesException}. */
    CONFLICT,
    /** HTTP 404: the server knows no such operation or path. */
    NOT_FOUND,
    /** HTTP 422: a search has reached more than its maxVisited nodes. */
    LIMIT_EXCEEDED,
    /** HTTP 410: retention has passed the version or the cursor of a read. */
    VERSION_EXPIRED,
    /** HTTP 409: the cluster's state excludes the request, as a standby's does a write. */
    FAILED_PRECONDITION;

    static ErrorCode fromName(String name) {
        return Arrays.stream(values())
                .filter(candidate -> candidate.name().equals(name))
                .findAny()
                .orElse(INVALID_RESPONSE);
    }

    static ErrorCode fromHttpStatus(int status) {
        return switch (status) {
            case 400 -> INVALID_ARGUMENT;
            case 401 -> UNAUTHENTICATED;
            case 403 -> PERMISSION_DENIED;
            case 410 -> VERSION_EXPIRED;
            case 409 -> FAILED_PRECONDITION;
            case 413 -> PAYLOAD_TOO_LARGE;
            case 422 -> LIMIT_EXCEEDED;
            case 429 -> RESOURCE_EXHAUSTED;
            case 502, 503 -> UNAVAILABLE;
            case 408, 504 -> DEADLINE_EXCEEDED;
            default -> INVALID_RESPONSE;
        };
    }

    /** Returns true if the same call may succeed later or on another server. */
    public boolean isTransient() {
        return this == RESOURCE_EXHAUSTED
                || this == UNAVAILABLE
                || this == DEADLINE_EXCEEDED
                || this == CONNECTION_FAILED;
    }

    /** Returns true if the server rejected the request as a whole, so that a write stored nothing. */
    public boolean isRejection() {
        return this == INVALID_ARGUMENT
                || this == UNAUTHENTICATED
                || this == PERMISSION_DENIED
                || this == FAILED_PRECONDITION
                || this == VERSION_EXPIRED
                || this == PAYLOAD_TOO_LARGE;
    }
}
