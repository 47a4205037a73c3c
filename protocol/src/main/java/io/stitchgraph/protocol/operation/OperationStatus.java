package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** An operation with its progress, as the root's leader knows them. */
public record OperationStatus(OperationRecord record, OperationProgress progress) {
    public static OperationStatus decode(ByteReader reader) {
        return new OperationStatus(
                OperationRecord.decode(reader, OperationTable.FORMAT_VERSION), OperationProgress.decode(reader));
    }

    public void encode(ByteWriter writer) {
        record.encode(writer);
        progress.encode(writer);
    }
}
