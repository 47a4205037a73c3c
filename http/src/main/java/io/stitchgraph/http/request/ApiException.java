package io.stitchgraph.http.request;

/** A refusal. Its message goes to the client and is never logged. It has no stack trace, so overload stays cheap. */
public final class ApiException extends RuntimeException {
    private static final int MAX_QUOTED_LENGTH = 64;

    private final ApiError error;

    public ApiException(ApiError error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    public static ApiException createInvalidArgument(String message) {
        return new ApiException(ApiError.INVALID_ARGUMENT, message);
    }

    public static ApiException createNotFound(String path) {
        return new ApiException(ApiError.NOT_FOUND, "no such path: " + abbreviateText(path));
    }

    /** Shortens a client's text for use in a message. */
    public static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    public ApiError getError() {
        return error;
    }
}
