package io.stitchgraph.protocol.job.model;

/** Selects the {@code JobProgram} of a job. The ordinals are part of the wire format. */
public enum JobKind {
    AUDIT,
    REPLICA_DIGEST,
    LOAD,
    REMOVAL
}
