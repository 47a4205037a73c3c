package io.stitchgraph.client;

import java.io.InputStream;

/** The edges, ban changes and bare nodes of an export. */
public final class ExportReader extends ExportIterator<ExportRecord> {
    private long banChangeCount;
    private long blockCount;

    ExportReader(InputStream stream) {
        super(stream, "edge");
    }

    /** Returns the number of edges read so far. */
    public long getEdgeCount() {
        return getItemCount();
    }

    /** Returns the number of ban changes read so far. */
    public long getBanChangeCount() {
        return banChangeCount;
    }

    /** Returns the number of blocks that have been read so far. */
    public long getBlockCount() {
        return blockCount;
    }

    @Override
    ExportRecord decodeRecord(JsonObject line) {
        ExportRecord record = ResponseDecoder.decodeExportRecord(line);
        banChangeCount += record instanceof BanChange ? 1 : 0;
        blockCount += record instanceof Block ? 1 : 0;
        return record;
    }

    @Override
    boolean isCounted(ExportRecord record) {
        return record instanceof VersionedEdge;
    }
}
