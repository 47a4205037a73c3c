package io.stitchgraph.storage.snapshot;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.storage.file.ReadBuffer;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotFormat.Frame;
import io.stitchgraph.storage.snapshot.SnapshotFormat.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a label snapshot ({@link SnapshotFormat}). Calls block, and throw {@link CorruptDataException} at damage. */
public final class SnapshotReader {
    public static final String FILE_NAME = "snapshot";

    /** The result of {@link #verifyFrames} after the last frame. */
    public static final long END = -1;

    /** A history that has yet to {@link DeltaHistory#recover recover}, and the newest of its blocks that the index has. */
    public record Restored(DeltaHistory history, DeltaBlock lastBlock) {}

    private final ReadBuffer buffer;
    private final SnapshotFormat format;
    private final long fileBytes;

    private SnapshotReader(DiskFile file, long binding) {
        fileBytes = file.getSize();
        buffer = new ReadBuffer(file, fileBytes, 0);
        format = SnapshotFormat.readHeader(buffer, binding);
    }

    /** Removes an unfinished snapshot, and returns whether there is a complete one. */
    public static boolean findSnapshot(Directory directory) {
        directory.deleteEntry(SnapshotWriter.TEMPORARY_FILE_NAME);
        return directory.listNames().contains(FILE_NAME);
    }

    /**
     * Loads the snapshot into a new index, which must be discarded after an exception. Returns null, and leaves the index
     * empty, if the history in directory is not the one that the snapshot continues: it is older, or damaged at its end.
     */
    public static @Nullable Restored restoreIndex(Directory directory, long binding, LabelIndex index) {
        try (DiskFile file = directory.openFile(FILE_NAME)) {
            return new SnapshotReader(file, binding).readSnapshot(directory, binding, index);
        }
    }

    /** Verifies about maxBytes as the device has them, from 0 or an earlier result. Returns the next position, or END. */
    public static long verifyFrames(Directory directory, long binding, long startPosition, int maxBytes) {
        try (DiskFile file = directory.openLogFile(FILE_NAME)) {
            var reader = new SnapshotReader(file, binding);
            long position = Math.max(startPosition, SnapshotFormat.HEADER_BYTES);
            while (position - startPosition < maxBytes) {
                Frame frame = reader.readFrame(position);
                if (frame.kind() == Kind.HISTORY) {
                    reader.readHistoryState();
                    return END;
                }
                position = frame.endPosition();
            }
            return position;
        }
    }

    private @Nullable Restored readSnapshot(Directory directory, long binding, LabelIndex index) {
        Frame fields = readFrame(SnapshotFormat.HEADER_BYTES);
        long version = fields.payload().readVarint();
        int checksum = fields.payload().readInt();
        var image = new ImageReader(new ByteReader(fields.payload().readBytes()));
        DeltaHistory history = DeltaHistory.resume(directory, binding, readHistoryState());
        if (history == null) {
            return null;
        }
        try {
            List<DeltaBlock> blocks = history.readBlocksAfter(version - 1, 0);
            history.requireNoReadError();
            if (blocks.isEmpty()
                    || blocks.getFirst().version() != version
                    || blocks.getFirst().computeChecksum() != checksum) {
                history.close();
                return null;
            }
            index.loadImage(image);
            readPages(image, fields.endPosition());
            return new Restored(history, blocks.getFirst());
        } catch (RuntimeException failure) {
            history.close();
            throw failure;
        }
    }

    private ByteReader readHistoryState() {
        Frame frame =
                readFrame(buffer.readRange(fileBytes - Long.BYTES, Long.BYTES).readLong());
        if (frame.kind() != Kind.HISTORY) {
            throw new CorruptDataException("the last frame has kind=" + frame.kind());
        }
        return frame.payload();
    }

    private void readPages(ImageReader image, long startPosition) {
        var undoPositions = new LongArrayList();
        Iterator<MemorySegment> pages = image.getPages().iterator();
        MemorySegment unfilled = MemorySegment.NULL;
        long position = startPosition;
        for (Frame frame = readFrame(position); frame.kind() != Kind.HISTORY; frame = readFrame(position)) {
            ByteReader payload = frame.payload();
            if (frame.kind() == Kind.UNDO) {
                undoPositions.add(position);
            }
            while (frame.kind() == Kind.PAGES && payload.hasRemaining()) {
                unfilled = unfilled.byteSize() > 0 ? unfilled : pages.next();
                int count = (int) Math.min(unfilled.byteSize(), payload.getRemaining());
                Segments.writeBytes(unfilled, 0, payload.getArray(), payload.skipBytes(count), count);
                unfilled = unfilled.asSlice(count);
            }
            position = frame.endPosition();
        }
        while (!undoPositions.isEmpty()) {
            image.applyUndoLog(readFrame(undoPositions.popLong()).payload());
        }
    }

    private Frame readFrame(long position) {
        return format.readFrame(buffer, position);
    }
}
