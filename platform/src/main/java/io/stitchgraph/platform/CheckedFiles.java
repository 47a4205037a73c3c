package io.stitchgraph.platform;

import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/** Files that are written and read whole: a format version, the content and a CRC32C of both. Calls block. */
public final class CheckedFiles {
    private static final int WRITE_BYTES = 64 << 10;

    /** A verified file. */
    public record Content(int formatVersion, ByteReader reader) {}

    private CheckedFiles() {}

    public static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Creates or replaces the file atomically and durably. */
    public static void writeFile(Directory directory, String name, int formatVersion, byte[] content) {
        writeParts(directory, name, formatVersion, 1, (writer, _) -> writer.writeRaw(content, 0, content.length));
    }

    /**
     * Like {@link #writeFile}, for content that is too large for one array: copying that would delay safepoints.
     *
     * @param encoder appends the part with the given index. It is called twice for each, first to learn the length.
     * @return the checksums of the file, computed from the bytes in memory
     */
    public static FileChecksums writeParts(
            Directory directory, String name, int formatVersion, int partCount, ObjIntConsumer<ByteWriter> encoder) {
        var buffer = new ByteWriter();
        int contentLength = 0;
        for (int index = 0; index < partCount; index++) {
            encoder.accept(buffer, index);
            contentLength = Math.addExact(contentLength, buffer.getLength());
            buffer.truncate(0);
        }
        String temporaryName = name + ".tmp";
        directory.deleteEntry(temporaryName);
        var writtenChecksums = new FileChecksums.Builder();
        try (DiskFile file = directory.openFile(temporaryName)) {
            var checksum = new CRC32C();
            long position = 0;
            buffer.writeInt(formatVersion).writeVarint(contentLength);
            for (int index = 0; index < partCount; index++) {
                if (buffer.getLength() >= WRITE_BYTES) {
                    checksum.update(buffer.getArray(), 0, buffer.getLength());
                    file.write(position, ByteBuffer.wrap(buffer.getArray(), 0, buffer.getLength()));
                    writtenChecksums.addBytes(buffer.getArray(), 0, buffer.getLength());
                    position += buffer.getLength();
                    buffer.truncate(0);
                }
                encoder.accept(buffer, index);
            }
            checksum.update(buffer.getArray(), 0, buffer.getLength());
            buffer.writeInt((int) checksum.getValue());
            file.write(position, ByteBuffer.wrap(buffer.getArray(), 0, buffer.getLength()));
            writtenChecksums.addBytes(buffer.getArray(), 0, buffer.getLength());
            file.sync();
        }
        directory.renameEntry(temporaryName, name);
        directory.sync();
        return writtenChecksums.build();
    }

    /**
     * Returns the content.
     *
     * @throws CorruptDataException if the file is missing or damaged
     * @throws IllegalStateException if the file is intact and has another format version
     */
    public static ByteReader readFile(Directory directory, String name, int formatVersion) {
        return readFile(directory, name, formatVersion, formatVersion).reader();
    }

    /** Like {@link #readFile(Directory, String, int)}, for a file whose older formats are still read. */
    public static Content readFile(Directory directory, String name, int minFormatVersion, int formatVersion) {
        return readFile(directory, name, minFormatVersion, formatVersion, IllegalStateException::new);
    }

    /**
     * Reads a file that no later release can have written, because this process has written it or has accepted the file
     * that refers to it. Another format version then means that it was overwritten with another file.
     *
     * @throws CorruptDataException if the file is missing, is damaged or has another format version
     */
    public static Content readKnownFile(Directory directory, String name, int minFormatVersion, int formatVersion) {
        return readFile(directory, name, minFormatVersion, formatVersion, CorruptDataException::new);
    }

    private static Content readFile(
            Directory directory,
            String name,
            int minFormatVersion,
            int formatVersion,
            Function<String, RuntimeException> createVersionError) {
        if (!directory.listNames().contains(name)) {
            throw new CorruptDataException("file " + name + " is missing");
        }
        byte[] bytes;
        try (DiskFile file = directory.openFile(name)) {
            bytes = new byte[Math.toIntExact(file.getSize())];
            file.read(0, ByteBuffer.wrap(bytes));
        }
        var reader = new ByteReader(bytes);
        int storedVersion = reader.readInt();
        ByteReader content = reader.readSlice();
        if (computeChecksum(bytes, 0, reader.getPosition()) != reader.readInt()) {
            throw new CorruptDataException("file " + name + " fails its checksum");
        }
        if (storedVersion < minFormatVersion || storedVersion > formatVersion) {
            throw createVersionError.apply(
                    "file %s has formatVersion=%d, expected %d".formatted(name, storedVersion, formatVersion));
        }
        return new Content(storedVersion, content);
    }
}
