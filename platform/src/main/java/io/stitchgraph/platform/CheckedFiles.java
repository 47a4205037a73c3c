package io.stitchgraph.platform;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Files that are written and read whole: a format version, the content and a CRC32C of both. Calls block. */
public final class CheckedFiles {
    private CheckedFiles() {}

    public static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Creates or replaces the file atomically and durably. */
    public static void writeFile(Directory directory, String name, int formatVersion, byte[] content) {
        var writer = new ByteWriter(content.length + 16).writeInt(formatVersion).writeBytes(content);
        writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getLength()));
        String temporaryName = name + ".tmp";
        directory.deleteEntry(temporaryName);
        try (DiskFile file = directory.openFile(temporaryName)) {
            file.write(0, ByteBuffer.wrap(writer.getArray(), 0, writer.getLength()));
            file.sync();
        }
        directory.renameEntry(temporaryName, name);
        directory.sync();
    }

    /**
     * Returns the content.
     *
     * @throws CorruptDataException if the file is missing or damaged
     * @throws IllegalStateException if the file is intact and has another format version
     */
    public static ByteReader readFile(Directory directory, String name, int formatVersion) {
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
        if (storedVersion != formatVersion) {
            throw new IllegalStateException(
                    "file %s has formatVersion=%d, expected %d".formatted(name, storedVersion, formatVersion));
        }
        return content;
    }
}
