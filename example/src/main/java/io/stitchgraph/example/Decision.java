package io.stitchgraph.example;

/** The result of the fraud check of one payment. */
public enum Decision {
    APPROVE,
    /** The user is connected to a banned node. */
    DECLINE,
    /** The check failed or timed out. The payment's edges may be missing, so review it later: a repeat is harmless. */
    UNCHECKED
}
