package io.stitchgraph.client;

import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** The edges, ban changes and bare nodes of an export. */
public final class ExportReader extends ExportIterator<ExportRecord> {
    private long banChangeCount;
    private long undatedBanChangeCount;
    private long blockCount;
    private IncrementRecord.@Nullable Start increment;

    ExportReader(InputStream stream) {
        this(stream, /* isFile= */ false);
    }

    private ExportReader(InputStream stream, boolean isFile) {
        super(stream, "edge", isFile);
    }

    /** Reads one export or increment that was stored uncompressed in stream. */
    public static ExportReader openFile(InputStream stream) {
        return new ExportReader(stream, /* isFile= */ true);
    }

    /** Returns the first line of an increment once it has been read, or else null. */
    public IncrementRecord.@Nullable Start getIncrement() {
        return increment;
    }

    /** Returns the number of edges read so far. */
    public long getEdgeCount() {
        return getItemCount();
    }

    /** Returns the number of ban changes read so far. */
    public long getBanChangeCount() {
        return banChangeCount;
    }

    /** Returns how many of those have no time. A pinned export omits the times while the root is unavailable. */
    public long getUndatedBanChangeCount() {
        return undatedBanChangeCount;
    }

    /** Returns the number of blocks that have been read so far. */
    public long getBlockCount() {
        return blockCount;
    }

    @Override
    ExportRecord decodeRecord(JsonObject line) {
        ExportRecord record = ResponseDecoder.decodeExportRecord(line);
        increment = record instanceof IncrementRecord.Start start ? start : increment;
        banChangeCount += record instanceof BanChange ? 1 : 0;
        undatedBanChangeCount += record instanceof BanChange change && change.time() == null ? 1 : 0;
        blockCount += record instanceof Block ? 1 : 0;
        return record;
    }

    @Override
    boolean isCounted(ExportRecord record) {
        return record instanceof VersionedEdge;
    }
}
