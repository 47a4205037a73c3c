package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.file.Checksums;
import io.stitchgraph.storage.file.ReadBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open file with one range of a run: blocks, the {@link Filters} and the {@link RunIndex}, each with a checksum that
 * is bound to the file's name and the position. A file of release 0.3.0 is a whole run, without filters. Thread-safe.
 */
final class RunFile {
    static final int LEGACY_FORMAT_VERSION = 1;
    static final int FORMAT_VERSION = 2;

    private static final int VERIFY_BUFFER_BYTES = 256 << 10;

    final Descriptor descriptor;
    final RunIndex index;
    final long minVersion;

    private final DiskFile file;
    private final @Nullable FileChecksums writtenChecksums;

    /** Null until the filters of a restored file have been loaded. */
    private volatile @Nullable Filters filters;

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

    record Filters(KeyFilter sortKeys, KeyFilter sourceHashes) {}

    RunFile(
            Descriptor descriptor,
            DiskFile file,
            RunIndex index,
            @Nullable Filters filters,
            @Nullable FileChecksums writtenChecksums) {
        this.descriptor = descriptor;
        this.file = file;
        this.index = index;
        this.filters = filters;
        this.writtenChecksums = writtenChecksums;
        minVersion = Arrays.stream(index.minVersions()).min().orElseThrow();
    }

    /** Takes ownership of file, and verifies its size and index but not its blocks. */
    static RunFile openFile(Descriptor descriptor, DiskFile file) {
        try {
            ByteReader reader = readIndex(descriptor, file);
            RunIndex index = descriptor.formatVersion() == LEGACY_FORMAT_VERSION
                    ? RunIndex.decodeLegacy(reader)
                    : RunIndex.decode(reader);
            return new RunFile(descriptor, file, index, null, null);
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

    /** Returns false while the filters are not loaded. */
    boolean mayContainEdge(long sortKey) {
        Filters loaded = filters;
        return loaded != null && loaded.sortKeys().mayContainKey(sortKey);
    }

    /** Returns true while the filters are not loaded. */
    boolean mayContainSource(int sourceHash) {
        Filters loaded = filters;
        return loaded == null || loaded.sourceHashes().mayContainKey(sourceHash);
    }

    void loadFilters(Memory memory) {
        if (!isLegacy()) {
            ByteReader reader = readFilters();
            filters = new Filters(KeyFilter.decode(reader, memory), KeyFilter.decode(reader, memory));
        }
    }

    ReadBuffer createBuffer(int readAheadBytes) {
        return new ReadBuffer(file, getFileBytes(), readAheadBytes);
    }

    /** Returns the verified content of a block. */
    ByteReader readBlock(ReadBuffer buffer, int blockIndex) {
        long[] positions = index.positions();
        return readVerifiedRange(descriptor.name(), buffer, positions[blockIndex], positions[blockIndex + 1]);
    }

    /**
     * Verifies about maxBytes of blocks from startBlockIndex, and returns the index of the next block. Verifies the
     * rest of the file after the last block.
     */
    int verifyBlocks(int startBlockIndex, long maxBytes) {
        ReadBuffer buffer = createBuffer(VERIFY_BUFFER_BYTES);
        long[] positions = index.positions();
        int blockIndex = startBlockIndex;
        while (blockIndex < index.getBlockCount() && positions[blockIndex] - positions[startBlockIndex] < maxBytes) {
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
        long start = index.positions()[index.getBlockCount()];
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
