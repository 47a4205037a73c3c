package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.file.Checksums;
import io.stitchgraph.storage.file.ReadBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An open file with one range of a run: blocks, the {@link KeyFilter}s and the {@link RunIndex}, each with a checksum that
 * is bound to the file's name and the position. A file of release 0.3.0 is a whole run, without filters. Thread-safe.
 */
final class RunFile {
    static final int LEGACY_FORMAT_VERSION = 1;
    static final int FORMAT_VERSION = 3;

    private static final int VERIFY_BUFFER_BYTES = 256 << 10;

    final Descriptor descriptor;
    final RunIndex index;
    final long minVersion;
    final long maxVersion;

    private final DiskFile file;
    private final @Nullable FileChecksums writtenChecksums;

    /** Each is null unless the {@link FilterCache} holds it. */
    private volatile @Nullable KeyFilter sortKeyFilter;

    private volatile @Nullable KeyFilter sourceFilter;

    /** A file's entry in the checkpoint manifest. */
    record Descriptor(int formatVersion, String name, long indexPosition, long fileBytes) {
        void encode(ByteWriter writer) {
            writer.writeVarint(formatVersion).writeString(name);
            writer.writeVarint(indexPosition).writeVarint(fileBytes);
        }

        static Descriptor decode(ByteReader reader) {
            return decodeFields(reader.readVarintBelow(FORMAT_VERSION + 1), reader);
        }

        static Descriptor decodeFields(int formatVersion, ByteReader reader) {
            return new Descriptor(formatVersion, reader.readString(), reader.readVarint(), reader.readVarint());
        }
    }

    RunFile(Descriptor descriptor, DiskFile file, RunIndex index, @Nullable FileChecksums writtenChecksums) {
        this.descriptor = descriptor;
        this.file = file;
        this.index = index;
        this.writtenChecksums = writtenChecksums;
        minVersion = IntStream.range(0, index.getBlockCount())
                .mapToLong(index::getMinVersion)
                .min()
                .orElseThrow();
        maxVersion = IntStream.range(0, index.getBlockCount())
                .mapToLong(index::getMaxVersion)
                .max()
                .orElseThrow();
    }

    /** Takes ownership of file, and verifies its size and index but not its blocks. */
    static RunFile openFile(Descriptor descriptor, DiskFile file, Memory memory) {
        try {
            RunIndex index = RunIndex.decode(readIndex(descriptor, file), descriptor.formatVersion(), memory);
            return new RunFile(descriptor, file, index, null);
        } catch (RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    static long getChecksumAddress(String name, long position) {
        return name.hashCode() + position;
    }

    boolean isLegacy() {
        return descriptor.formatVersion() == LEGACY_FORMAT_VERSION;
    }

    /** Returns the checksums of what was written, or null if the file comes from a checkpoint. */
    @Nullable
    FileChecksums getWrittenChecksums() {
        return writtenChecksums;
    }

    long getFileBytes() {
        return descriptor.fileBytes();
    }

    @Nullable
    KeyFilter getFilter(KeyFilter.Kind kind) {
        return kind == KeyFilter.Kind.SORT_KEYS ? sortKeyFilter : sourceFilter;
    }

    void setFilter(KeyFilter.Kind kind, @Nullable KeyFilter filter) {
        if (kind == KeyFilter.Kind.SORT_KEYS) {
            sortKeyFilter = filter;
        } else {
            sourceFilter = filter;
        }
    }

    /** Blocks. A file of release 0.3.0 has none. */
    KeyFilter readFilter(KeyFilter.Kind kind, Memory memory) {
        ByteReader reader = readFilters();
        if (kind == KeyFilter.Kind.SOURCE_HASHES) {
            KeyFilter.skipFilter(reader);
        }
        return KeyFilter.decode(reader, memory);
    }

    ReadBuffer createBuffer(int readAheadBytes) {
        return new ReadBuffer(file, getFileBytes(), readAheadBytes);
    }

    /** Returns the verified content of a block. */
    ByteReader readBlock(ReadBuffer buffer, int blockIndex) {
        return readVerifiedRange(
                descriptor.name(), buffer, index.getPosition(blockIndex), index.getPosition(blockIndex + 1));
    }

    /**
     * Verifies about maxBytes of blocks from startBlockIndex, and returns the index of the next block. Verifies the
     * rest of the file after the last block.
     */
    int verifyBlocks(int startBlockIndex, long maxBytes) {
        ReadBuffer buffer = createBuffer(VERIFY_BUFFER_BYTES);
        int blockIndex = startBlockIndex;
        while (blockIndex < index.getBlockCount()
                && index.getPosition(blockIndex) - index.getPosition(startBlockIndex) < maxBytes) {
            readBlock(buffer, blockIndex++);
        }
        if (blockIndex == index.getBlockCount()) {
            if (!isLegacy()) {
                readFilters();
            }
            readIndex(descriptor, file);
        }
        return blockIndex;
    }

    void closeFile() {
        file.close();
    }

    private ByteReader readFilters() {
        long start = index.getPosition(index.getBlockCount());
        return readVerifiedRange(descriptor.name(), createBuffer(0), start, descriptor.indexPosition());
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
