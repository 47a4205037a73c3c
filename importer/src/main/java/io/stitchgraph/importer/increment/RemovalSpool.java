package io.stitchgraph.importer.increment;

import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.importer.file.PipeCopy;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Holds the removals of a streamed increment until its head has arrived. Applying them can take longer than the source waits for a
 * reader, and a new stream would scan the source again. One thread may use it.
 */
final class RemovalSpool implements Closeable {
    private final PipeCopy bytes = new PipeCopy();
    private final DataOutputStream output = new DataOutputStream(new BufferedOutputStream(bytes));
    private long recordCount;

    /** Returns false, and adds nothing, if record is no removal. */
    boolean addRecord(ExportRecord record) throws IOException {
        if (record instanceof IncrementRecord.RemovedNode removed) {
            output.writeBoolean(true);
            output.writeUTF(removed.node());
        } else if (record instanceof IncrementRecord.RemovedEdge removed) {
            output.writeBoolean(false);
            output.writeUTF(removed.edge().source());
            output.writeUTF(removed.edge().target());
            output.writeUTF(removed.edge().type());
        } else {
            return false;
        }
        recordCount++;
        return true;
    }

    /** Passes the records to consumer in their order. version is that of their increment. */
    void readRecords(long version, Consumer<ExportRecord> consumer) throws IOException {
        output.flush();
        try (var input = new DataInputStream(new BufferedInputStream(bytes.openStream()))) {
            for (long index = 0; index < recordCount; index++) {
                consumer.accept(
                        input.readBoolean()
                                ? new IncrementRecord.RemovedNode(input.readUTF(), version)
                                : new IncrementRecord.RemovedEdge(
                                        new Edge(input.readUTF(), input.readUTF(), input.readUTF()), version));
            }
        }
    }

    @Override
    public void close() throws IOException {
        bytes.close();
    }
}
