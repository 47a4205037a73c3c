package io.stitchgraph.client;

/**
 * A write failed after it was sent, so any subset of it may be stored. Edges can be written again. A ban change may
 * still take effect after a later one, so the client leaves the decision to repeat it to the caller.
 */
public final class UnknownOutcomeException extends StitchgraphException {
    UnknownOutcomeException(StitchgraphException cause) {
        super(cause.getCode(), cause.getDetail() + " (the write may have taken effect)", cause);
    }
}
