package io.stitchgraph.client;

/**
 * A write failed after it was sent, so any subset of it may be stored. It can be sent again. A ban change may still take
 * effect later, but never after a newer request for the opposite state.
 */
public final class UnknownOutcomeException extends StitchgraphException {
    private static final String SUFFIX = " (the write may have taken effect)";

    public UnknownOutcomeException(StitchgraphException cause) {
        super(cause.getCode(), cause.getDetail() + (cause.getDetail().endsWith(SUFFIX) ? "" : SUFFIX), cause);
    }
}
