package io.stitchgraph.storage.snapshot;

import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotFormat.Kind;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes a label snapshot in steps ({@link SnapshotFormat}). The previous snapshot stays until {@link #commit} replaces it
 * atomically. Created by the owner of the image; the other calls block and come from one serial worker.
 */
public final class SnapshotWriter {
    static final String TEMPORARY_FILE_NAME = SnapshotReader.FILE_NAME + ".tmp";

    private final Directory directory;
    private final SnapshotFormat format;
    private final List<MemorySegment> pages;
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter copies = new ByteWriter();
    private long fileBytes;
    private int pageIndex;
    private long pageOffset;

    /** lastBlock is the newest block that the image holds. */
    public SnapshotWriter(Directory directory, long binding, long nonce, ImageWriter image, DeltaBlock lastBlock) {
        this.directory = directory;
        format = SnapshotFormat.writeHeader(output, binding, nonce);
        pages = List.copyOf(image.getPages());
        var fields = new ByteWriter().writeVarint(lastBlock.version()).writeInt(lastBlock.computeChecksum());
        fields.writeBytes(image.getFields().getArray(), 0, image.getFields().getLength());
        format.writeFrame(output, 0, Kind.FIELDS, fields);
    }

    /** Writes the next part of the undo log, and copies up to maxBytes of pages. Returns true once all are copied. */
    public boolean writeStep(ByteWriter undoLog, int maxBytes) {
        copies.truncate(0);
        while (pageIndex < pages.size() && copies.getLength() < maxBytes) {
            MemorySegment page = pages.get(pageIndex);
            int length = copies.getLength();
            int count = (int) Math.min(page.byteSize() - pageOffset, maxBytes - length);
            MemorySegment.copy(page, Segments.BYTE, pageOffset, copies.reserveBytes(count), length, count);
            copies.truncate(length + count);
            pageOffset += count;
            if (pageOffset == page.byteSize()) {
                pageIndex++;
                pageOffset = 0;
            }
        }
        format.writeFrame(output, fileBytes, Kind.UNDO, undoLog);
        format.writeFrame(output, fileBytes, Kind.PAGES, copies);
        flushOutput();
        return pageIndex == pages.size();
    }

    /**
     * Completes the snapshot.
     *
     * @param undoLog the rest of the undo log, taken after the last step
     * @param history must hold the image's last block
     */
    public void commit(ByteWriter undoLog, DeltaHistory history) {
        format.writeFrame(output, fileBytes, Kind.UNDO, undoLog);
        long historyPosition = fileBytes + output.getLength();
        format.writeFrame(output, fileBytes, Kind.HISTORY, history.encodeState());
        output.writeLong(historyPosition);
        flushOutput();
        directory.replaceFile(TEMPORARY_FILE_NAME, SnapshotReader.FILE_NAME);
    }

    public void abort() {
        directory.deleteEntry(TEMPORARY_FILE_NAME);
    }

    /** Syncs each step, so that the log's fdatasync never queues behind more than one. */
    private void flushOutput() {
        try (DiskFile file = directory.openFile(TEMPORARY_FILE_NAME)) {
            file.write(fileBytes, ByteBuffer.wrap(output.getArray(), 0, output.getLength()));
            file.sync();
        }
        fileBytes += output.getLength();
        output.truncate(0);
    }
}
