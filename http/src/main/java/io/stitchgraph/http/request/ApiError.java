package io.stitchgraph.http.request;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.stitchgraph.protocol.api.ErrorCode;

/** The error codes of the API and their HTTP statuses. */
public enum ApiError {
    INVALID_ARGUMENT(400),
    UNAUTHENTICATED(401),
    PERMISSION_DENIED(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    VERSION_EXPIRED(410),
    FAILED_PRECONDITION(409),
    PAYLOAD_TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    MISDIRECTED_REQUEST(421),
    LIMIT_EXCEEDED(422),
    RESOURCE_EXHAUSTED(429),
    INTERNAL(500),
    UNAVAILABLE(503),
    DEADLINE_EXCEEDED(504);

    private final int statusCode;

    ApiError(int statusCode) {
        this.statusCode = statusCode;
    }

    public static ApiError fromErrorCode(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> INVALID_ARGUMENT;
            case RESOURCE_EXHAUSTED -> RESOURCE_EXHAUSTED;
            case UNAVAILABLE -> UNAVAILABLE;
            case DEADLINE_EXCEEDED -> DEADLINE_EXCEEDED;
            case FAILED_PRECONDITION -> FAILED_PRECONDITION;
            case LIMIT_EXCEEDED -> LIMIT_EXCEEDED;
            case VERSION_EXPIRED -> VERSION_EXPIRED;
        };
    }

    public HttpResponseStatus getStatus() {
        return HttpResponseStatus.valueOf(statusCode);
    }
}
