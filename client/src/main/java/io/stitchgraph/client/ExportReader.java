package io.stitchgraph.client;

import java.io.InputStream;

/** The edges, ban changes and bare nodes of an export. */
public final class ExportReader extends ExportIterator<ExportRecord> {
    ExportReader(InputStream stream) {
        super(stream, "edge");
    }

    /** Declared here because programs compiled against release 0.3.0 link to this return type. */
    @Override
    public ExportRecord next() {
        return super.next();
    }

    /** Returns the number of edges read so far. */
    public long getEdgeCount() {
        return getItemCount();
    }

    @Override
    ExportRecord decodeRecord(JsonObject line) {
        return ResponseDecoder.decodeExportRecord(line);
    }

    @Override
    boolean isCounted(ExportRecord record) {
        return record instanceof VersionedEdge;
    }
}
