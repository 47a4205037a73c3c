package io.stitchgraph.storage;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import org.jspecify.annotations.Nullable;

/**
 * An open run file: blocks, then the {@link RunIndex}, each with a checksum that is bound to the file's name and the
 * position. Its format version is that of the checkpoint manifest which lists it. Thread-safe.
 */
final class FileRun implements Run {
    private static final int VERIFY_BUFFER_BYTES = 256 << 10;

    private final Descriptor descriptor;
    private final DiskFile file;
    private final RunIndex index;
    private final Partitioner partitioner;
    private final @Nullable FileChecksums writtenChecksums;

    /** Null until the filter of a restored run has been built. */
    private volatile @Nullable EdgeFilter edgeFilter;

    /** A run file's entry in the checkpoint manifest. */
    record Descriptor(String name, long indexPosition, long fileBytes) {
        void encode(ByteWriter writer) {
            writer.writeString(name).writeVarint(indexPosition).writeVarint(fileBytes);
        }

        static Descriptor decode(ByteReader reader) {
            return new Descriptor(reader.readString(), reader.readVarint(), reader.readVarint());
        }
    }

    FileRun(
            Descriptor descriptor,
            DiskFile file,
            RunIndex index,
            Partitioner partitioner,
            @Nullable FileChecksums writtenChecksums) {
        this.writtenChecksums = writtenChecksums;
        this.descriptor = descriptor;
        this.file = file;
        this.index = index;
        this.partitioner = partitioner;
    }

    /** Takes ownership of file, and verifies its size and index but not its blocks. */
    static FileRun openRun(Descriptor descriptor, DiskFile file, Partitioner partitioner) {
        try {
            return new FileRun(descriptor, file, RunIndex.decode(readIndex(descriptor, file)), partitioner, null);
        } catch (RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    static long getChecksumAddress(String name, long position) {
        return name.hashCode() + position;
    }

    Descriptor getDescriptor() {
        return descriptor;
    }

    /** Returns the checksums of what was written, or null if the run comes from a checkpoint. */
    @Nullable
    FileChecksums getWrittenChecksums() {
        return writtenChecksums;
    }

    void setEdgeFilter(EdgeFilter filter) {
        edgeFilter = filter;
    }

    /** Returns false while the run has no filter. */
    boolean mayContainEdge(long sortKey) {
        EdgeFilter filter = edgeFilter;
        return filter != null && filter.mayContainEdge(sortKey);
    }

    long getFileBytes() {
        return descriptor.fileBytes();
    }

    int getBlockCount() {
        return index.getBlockCount();
    }

    @Override
    public RunSummary getSummary() {
        return index.summary();
    }

    @Override
    public SourceFilter getFilter() {
        return index.filter();
    }

    @Override
    public RunCursor openCursor(int readAheadBytes) {
        return new FileCursor(this, index, new ReadBuffer(file, getFileBytes(), readAheadBytes), partitioner);
    }

    /** Returns the verified content of a block. */
    ByteReader readBlock(ReadBuffer buffer, int blockIndex) {
        long[] positions = index.positions();
        return readVerifiedRange(descriptor.name(), buffer, positions[blockIndex], positions[blockIndex + 1]);
    }

    /**
     * Verifies about maxBytes of blocks from startBlockIndex, and returns the index of the next block. Verifies the
     * stored index after the last block.
     */
    int verifyBlocks(int startBlockIndex, long maxBytes) {
        var buffer = new ReadBuffer(file, getFileBytes(), VERIFY_BUFFER_BYTES);
        long[] positions = index.positions();
        int blockIndex = startBlockIndex;
        while (blockIndex < getBlockCount() && positions[blockIndex] - positions[startBlockIndex] < maxBytes) {
            readBlock(buffer, blockIndex++);
        }
        if (blockIndex == getBlockCount()) {
            readIndex(descriptor, file);
        }
        return blockIndex;
    }

    void closeFile() {
        file.close();
    }

    private static ByteReader readIndex(Descriptor descriptor, DiskFile file) {
        if (file.getSize() != descriptor.fileBytes()) {
            throw new CorruptDataException("file %s has %d bytes, expected %d"
                    .formatted(descriptor.name(), file.getSize(), descriptor.fileBytes()));
        }
        var buffer = new ReadBuffer(file, descriptor.fileBytes(), 0);
        return readVerifiedRange(descriptor.name(), buffer, descriptor.indexPosition(), descriptor.fileBytes());
    }

    private static ByteReader readVerifiedRange(String name, ReadBuffer buffer, long start, long end) {
        try {
            return Checksums.verifyChecksum(
                    buffer.readRange(start, Math.toIntExact(end - start)), getChecksumAddress(name, start));
        } catch (CorruptDataException damage) {
            throw new CorruptDataException(
                    "file %s is damaged at position=%d: %s".formatted(name, start, damage.getMessage()));
        }
    }
}
