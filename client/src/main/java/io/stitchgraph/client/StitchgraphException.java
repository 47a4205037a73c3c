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

    /** Has no stack trace, which would cost more than all else that a call does when it is refused unsent. */
    private StitchgraphException(String message) {
        super(message, null, false, false);
        code = ErrorCode.RESOURCE_EXHAUSTED;
    }

    /** The result is immutable, so calls can share it. */
    static StitchgraphException createSharedRefusal(String message) {
        return new StitchgraphException(message);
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
