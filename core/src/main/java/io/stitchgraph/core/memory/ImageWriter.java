package io.stitchgraph.core.memory;

import io.stitchgraph.platform.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The image of some paged structures at one moment, captured without copying their pages. Another thread copies those
 * while the owner keeps writing, and an undo log holds the previous content of every byte that the owner overwrites. The
 * copies and the undo log together yield the captured state ({@link ImageReader}). Used by the structures' owner thread.
 *
 * <pre>
 * undo log = (pageIndex:varint offset:varint previousContent:bytes)*
 * </pre>
 */
public final class ImageWriter {
    /** Bounds the undo log between two calls of {@link #takeUndoLog}. */
    private static final int MAX_UNDO_BYTES = 16 << 20;

    private final ByteWriter fields = new ByteWriter();
    private final List<MemorySegment> pages = new ArrayList<>();
    private ByteWriter undoLog = new ByteWriter();
    private boolean isRecording = true;

    /** Returns the writer of the state that is not in pages. */
    public ByteWriter getFields() {
        return fields;
    }

    /** Adds the next page. Its owner must report each later write to it, or never write to it again. */
    public void addPage(MemorySegment page) {
        pages.add(page);
    }

    public List<MemorySegment> getPages() {
        return pages;
    }

    /** Returns false after {@link #close}, and after an overflow of the undo log, which makes the image unusable. */
    public boolean isRecording() {
        return isRecording;
    }

    /** Returns the undo log since the last call. A call after all pages have been copied completes the image. */
    public ByteWriter takeUndoLog() {
        ByteWriter taken = undoLog;
        undoLog = new ByteWriter();
        return taken;
    }

    public void close() {
        isRecording = false;
        pages.clear();
        undoLog = new ByteWriter();
    }

    /** Logs the captured part of a range that is about to be overwritten. */
    void recordWrite(int pageIndex, long offset, int byteCount) {
        MemorySegment page = pages.get(pageIndex);
        int capturedCount = (int) Math.min(byteCount, page.byteSize() - offset);
        if (capturedCount > 0) {
            undoLog.writeVarint(pageIndex).writeVarint(offset).writeVarint(capturedCount);
            int arrayOffset = undoLog.getLength();
            MemorySegment.copy(
                    page, Segments.BYTE, offset, undoLog.reserveBytes(capturedCount), arrayOffset, capturedCount);
            undoLog.truncate(arrayOffset + capturedCount);
        }
        if (undoLog.getLength() > MAX_UNDO_BYTES) {
            close();
        }
    }
}
