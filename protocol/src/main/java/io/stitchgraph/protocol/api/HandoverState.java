package io.stitchgraph.protocol.api;

/** How far a draining server is in passing its work to others. */
public enum HandoverState {
    /** It leads a group that another voter can take over, or that group is electing a leader. */
    IN_PROGRESS,
    COMPLETE,
    /** No other server is able to take its work, so waiting gains nothing. */
    NO_SUCCESSOR
}
