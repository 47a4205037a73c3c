package io.stitchgraph.core.memory;

import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores what an {@link ImageWriter} captured, in three steps. The structures read their fields and add empty pages, in
 * the order of the capture. The caller fills those pages with the copies, and then applies the undo log.
 */
public final class ImageReader {
    private final ByteReader fields;
    private final List<MemorySegment> pages = new ArrayList<>();

    public ImageReader(ByteReader fields) {
        this.fields = fields;
    }

    public ByteReader getFields() {
        return fields;
    }

    public void addPage(MemorySegment page) {
        pages.add(page);
    }

    public List<MemorySegment> getPages() {
        return pages;
    }

    /** Applies one result of {@link ImageWriter#takeUndoLog}. The caller must pass the newest one first. */
    public void applyUndoLog(ByteReader undoLog) {
        var positions = new IntArrayList();
        while (undoLog.hasRemaining()) {
            positions.add(undoLog.getPosition());
            undoLog.readVarint();
            undoLog.readVarint();
            undoLog.skipBytes(undoLog.readLength());
        }
        byte[] array = undoLog.getArray();
        while (!positions.isEmpty()) {
            int position = positions.popInt();
            var record = new ByteReader(array, position, undoLog.getPosition() - position);
            MemorySegment page = pages.get(record.readVarint32());
            long offset = record.readVarint();
            int length = record.readLength();
            Segments.writeBytes(page, offset, array, record.getPosition(), length);
        }
    }
}
