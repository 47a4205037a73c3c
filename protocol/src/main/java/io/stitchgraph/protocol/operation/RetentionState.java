package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The root's replicated state about retention. Retentions start in the order of their ids.
 *
 * @param oldestVersion the first version that can be read, or 0
 * @param startVersion the version in which the last retention has started, which has a delta block on every shard
 * @param operationId that retention
 * @param lastChangeVersion the last version before startVersion that is not the start of a retention
 */
public record RetentionState(long oldestVersion, long startVersion, long operationId, long lastChangeVersion) {
    public static final RetentionState NONE = new RetentionState(0, 0, 0, 0);

    static RetentionState decode(ByteReader reader) {
        return new RetentionState(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(oldestVersion)
                .writeVarint(startVersion)
                .writeVarint(operationId)
                .writeVarint(lastChangeVersion);
    }

    /** Returns true if record is a retention that has raised the oldest version, which cannot be undone. */
    public boolean hasStarted(OperationRecord record) {
        return record.getKind() == OperationKind.RETENTION && record.id() <= operationId;
    }

    /** Returns the state after record has started in version. */
    public RetentionState withStart(OperationRecord record, long version) {
        return new RetentionState(
                Math.max(oldestVersion, record.definition().version()),
                version,
                record.id(),
                version == startVersion + 1 ? lastChangeVersion : version - 1);
    }
}
