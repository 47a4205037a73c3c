package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/** A call that has no answer. The client reports every refusal with this exception, never with a default value. */
public sealed class StitchgraphException extends RuntimeException
        permits SkippedNodesException, UnknownOutcomeException {
    private final ErrorCode code;

    public StitchgraphException(ErrorCode code, String message) {
        this(code, message, null);
    }

    StitchgraphException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return code + ": " + super.getMessage();
    }

    /** Returns the message without the code. */
    public String getDetail() {
        return String.valueOf(super.getMessage());
    }
}
