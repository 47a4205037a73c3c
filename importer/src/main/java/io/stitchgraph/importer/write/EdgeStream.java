package io.stitchgraph.importer.write;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;

/**
 * Passes on the edges of an input that is read only once, and refuses every other record: its ban would come after edges
 * that are already served.
 *
 * @param allowsExportLines true if edges in the form of an export's are another program's
 */
public record EdgeStream(RecordSink.EdgeConsumer consumer, boolean allowsExportLines)
        implements RecordSink.EdgeConsumer {
    @Override
    public void acceptEdge(Edge edge) throws IOException {
        consumer.acceptEdge(edge);
    }

    @Override
    public void beginNodeRecord() throws IOException {
        throw new IOException("--stream takes only edges, but the input has a ban or a node; import bans without it");
    }

    @Override
    public void beginExport() throws IOException {
        if (!allowsExportLines) {
            throw new IOException("--stream takes no export; omit it, or pass --allow-incomplete-export if these lines"
                    + " with a version are no export");
        }
    }
}
