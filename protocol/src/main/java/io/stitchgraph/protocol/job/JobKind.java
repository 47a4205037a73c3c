package io.stitchgraph.protocol.job;

/** Selects the {@link JobProgram} of a job. The ordinals are part of the wire format. */
public enum JobKind {
    AUDIT,
    REPLICA_DIGEST,
    LOAD
}
