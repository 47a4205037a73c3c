package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The append-only file of one shard replica's delta blocks. Calls block and come from one serial worker.
 *
 * <p>The file is a sequence of frames, which are the unit of checksumming and of truncation:
 *
 * <pre>
 * frame   = formatVersion:byte payloadBytes:int checksum payload
 * payload = previousVersion:varint (versionIncrement:varint deltas:bytes)+ checksum
 * </pre>
 *
 * previousVersion is the last version of the preceding frame, so the readable frames are always a gap-free prefix.
 */
public final class DeltaHistory implements AutoCloseable {
    static final String FILE_NAME = "deltas";
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES + Checksums.BYTES;
    /** A frame ends with the block that reaches this size. It is also the minimum distance of index entries. */
    private static final int FRAME_BYTES = 64 << 10;

    private static final int REPLAY_BUFFER_BYTES = 1 << 20;

    private final DiskFile file;
    /** The previousVersion of the frame at the same index of indexedPositions. */
    private final LongArrayList indexedVersions = LongArrayList.of(0);

    private final LongArrayList indexedPositions = LongArrayList.of(0);
    private long fileBytes;
    private long lastVersion;

    private record Frame(List<DeltaBlock> blocks, long endPosition) {
        long getLastVersion() {
            return blocks.getLast().version();
        }
    }

    private DeltaHistory(DiskFile file) {
        this.file = file;
    }

    /**
     * Passes the blocks to replay in order, and truncates the file at the first damaged or incomplete frame. The
     * replayed blocks are durable on return.
     *
     * @throws IllegalStateException if an intact frame has another format version
     */
    public static DeltaHistory open(Directory directory, Consumer<DeltaBlock> replay) {
        var history = new DeltaHistory(directory.openFile(FILE_NAME));
        try {
            history.recoverFile(replay);
            directory.sync();
        } catch (RuntimeException failure) {
            history.close();
            throw failure;
        }
        return history;
    }

    /** Returns the version of the last block, or 0 if there is none. */
    public long getLastVersion() {
        return lastVersion;
    }

    public long getDiskBytes() {
        return fileBytes;
    }

    /** Appends blocks, whose versions must increase from {@link #getLastVersion}. They are durable on return. */
    public void appendBlocks(List<DeltaBlock> blocks) {
        long previousVersion = lastVersion;
        for (DeltaBlock block : blocks) {
            if (block.version() <= previousVersion) {
                throw new IllegalArgumentException(
                        "version=%d must exceed previousVersion=%d".formatted(block.version(), previousVersion));
            }
            previousVersion = block.version();
        }
        var payload = new ByteWriter();
        for (int index = 0; index < blocks.size(); ) {
            long version = lastVersion;
            payload.truncate(0);
            payload.writeVarint(version);
            while (index < blocks.size() && payload.getLength() < FRAME_BYTES) {
                DeltaBlock block = blocks.get(index++);
                payload.writeVarint(block.version() - version).writeBytes(block.deltas());
                version = block.version();
            }
            writeFrame(payload, version);
        }
        if (!blocks.isEmpty()) {
            file.sync();
        }
    }

    /**
     * Returns the consecutive blocks that follow version and fit in maxBytes as {@link DeltaBlock#encode} writes them,
     * and at least one if any follows.
     *
     * @throws CorruptDataException if a frame that this call reads is damaged
     */
    public List<DeltaBlock> readBlocksAfter(long version, int maxBytes) {
        List<DeltaBlock> blocks = new ArrayList<>();
        if (version >= lastVersion) {
            return blocks;
        }
        int match = Arrays.binarySearch(indexedVersions.elements(), 0, indexedVersions.size(), version);
        int entryIndex = match >= 0 ? match : Math.max(0, -match - 2);
        long position = indexedPositions.getLong(entryIndex);
        long previousVersion = indexedVersions.getLong(entryIndex);
        var buffer = new ReadBuffer(file, fileBytes, 2 * FRAME_BYTES);
        long totalBytes = 0;
        while (position < fileBytes) {
            Frame frame = readFrame(buffer, position, previousVersion);
            for (DeltaBlock block : frame.blocks()) {
                if (block.version() > version) {
                    int length = block.deltas().length;
                    totalBytes += countVarintBytes(block.version()) + countVarintBytes(length) + (long) length;
                    if (totalBytes > maxBytes && !blocks.isEmpty()) {
                        return blocks;
                    }
                    blocks.add(block);
                }
            }
            position = frame.endPosition();
            previousVersion = frame.getLastVersion();
        }
        return blocks;
    }

    @Override
    public void close() {
        file.close();
    }

    private void recoverFile(Consumer<DeltaBlock> replay) {
        long storedBytes = file.getSize();
        var buffer = new ReadBuffer(file, storedBytes, REPLAY_BUFFER_BYTES);
        while (fileBytes < storedBytes) {
            Frame frame;
            try {
                frame = readFrame(buffer, fileBytes, lastVersion);
            } catch (CorruptDataException damage) {
                file.truncate(fileBytes);
                break;
            }
            frame.blocks().forEach(replay);
            recordFrame(frame.endPosition(), frame.getLastVersion());
        }
        // After a process crash, frames can be readable from the page cache without being durable.
        file.sync();
    }

    private void writeFrame(ByteWriter payload, long frameLastVersion) {
        Checksums.appendChecksum(payload, 0, fileBytes);
        var frame = new ByteWriter(HEADER_BYTES + payload.getLength());
        frame.writeByte(FORMAT_VERSION).writeInt(payload.getLength());
        Checksums.appendChecksum(frame, 0, fileBytes);
        frame.writeRaw(payload.getArray(), 0, payload.getLength());
        file.write(fileBytes, ByteBuffer.wrap(frame.getArray(), 0, frame.getLength()));
        recordFrame(fileBytes + frame.getLength(), frameLastVersion);
    }

    private void recordFrame(long endPosition, long frameLastVersion) {
        fileBytes = endPosition;
        lastVersion = frameLastVersion;
        if (fileBytes - indexedPositions.topLong() >= FRAME_BYTES) {
            indexedPositions.add(fileBytes);
            indexedVersions.add(lastVersion);
        }
    }

    private static Frame readFrame(ReadBuffer buffer, long position, long previousVersion) {
        ByteReader header = Checksums.verifyChecksum(buffer.readRange(position, HEADER_BYTES), position);
        int formatVersion = header.readByte();
        int payloadBytes = header.readInt();
        ByteReader payload =
                Checksums.verifyChecksum(buffer.readRange(position + HEADER_BYTES, payloadBytes), position);
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "file %s has formatVersion=%d, expected %d".formatted(FILE_NAME, formatVersion, FORMAT_VERSION));
        }
        long version = payload.readVarint();
        if (version != previousVersion) {
            throw new CorruptDataException("the frame at position=%d follows version=%d, expected %d"
                    .formatted(position, version, previousVersion));
        }
        List<DeltaBlock> blocks = new ArrayList<>();
        do {
            version += payload.readVarint();
            blocks.add(new DeltaBlock(version, payload.readBytes()));
        } while (payload.hasRemaining());
        return new Frame(blocks, position + HEADER_BYTES + payloadBytes);
    }

    private static int countVarintBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }
}
