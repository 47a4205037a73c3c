package io.stitchgraph.example;

/** The result of the fraud check of one payment. */
public enum Decision {
    APPROVE,
    /** A ban is three or four hops away, such as that of someone who shares a device with the user's housemate. */
    REVIEW,
    /** The user, its card or its device is banned, or a banned user shares one of them. */
    DECLINE,
    /** The check or its search failed or timed out, or the user is blocked or has no valid edge. The payment's edges may be missing, so review it later: a repeat is harmless. */
    UNCHECKED
}
