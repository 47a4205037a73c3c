package io.stitchgraph.protocol.operation;

/** What an operation does. The ordinals are part of the root's log and checkpoint, so add kinds at the end. */
public enum OperationKind {
    LOAD,
    AUDIT,
    UNBLOCK,
    /** Adds the blocks of an export. */
    BLOCK,
    REMOVAL,
    RETENTION
}
