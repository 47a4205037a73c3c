package io.stitchgraph.replication.archive;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.replication.message.LogFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with a replica's stripes of the entries after afterIndex, up to lastIndex. It holds frames, their
 * table, and the table's length and CRC32C. The table has the format version, the binding of the file's name, and each
 * frame's indexes, lengths and CRC32C. Calls that take a directory block.
 */
record ArchiveFile(int groupId, long afterIndex, long lastIndex, long size) {
    private static final int FORMAT_VERSION = 1;
    private static final int FOOTER_BYTES = 2 * Integer.BYTES;
    private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})-(\\d{1,18})-(\\d{1,18})");

    private record TableRow(long afterIndex, int entryCount, int rawLength, int length, int checksum) {
        static TableRow decode(ByteReader reader) {
            return new TableRow(
                    reader.readVarint(),
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readInt());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(afterIndex).writeVarint(entryCount).writeVarint(rawLength);
            writer.writeVarint(length).writeInt(checksum);
        }
    }

    /** Returns null unless name is that of a complete file. */
    static @Nullable ArchiveFile openFile(Directory directory, String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        try (DiskFile file = directory.openFile(name)) {
            return new ArchiveFile(
                    Integer.parseInt(matcher.group(1)),
                    Long.parseLong(matcher.group(2)),
                    Long.parseLong(matcher.group(3)),
                    file.getSize());
        }
    }

    static String getNamePrefix(int groupId) {
        return "group-" + groupId + "-";
    }

    String getName() {
        return getNamePrefix(groupId) + afterIndex + "-" + lastIndex;
    }

    /**
     * Returns the frames that have entries after index, until maxRawBytes is reached.
     *
     * @throws CorruptDataException if the file is damaged, or was not written with binding
     */
    List<LogFrame> readFrames(Directory directory, long binding, long index, long maxRawBytes) {
        List<LogFrame> frames = new ArrayList<>();
        try (DiskFile file = directory.openFile(getName())) {
            long offset = 0;
            long rawBytes = 0;
            for (TableRow row : readTable(file, binding)) {
                if (row.afterIndex() + row.entryCount() > index && rawBytes < maxRawBytes) {
                    frames.add(LogFrame.decode(readBlock(file, offset, row.length(), row.checksum())));
                    rawBytes += row.rawLength();
                }
                offset += row.length();
            }
        }
        return frames;
    }

    private List<TableRow> readTable(DiskFile file, long binding) {
        var footer = new ByteReader(readBytes(file, size - FOOTER_BYTES, FOOTER_BYTES));
        int length = footer.readInt();
        ByteReader table = readBlock(file, size - FOOTER_BYTES - length, length, footer.readInt());
        if (table.readVarint() != FORMAT_VERSION || table.readLong() != binding) {
            throw new CorruptDataException("it has another format, or belongs to another cluster, group or range");
        }
        return table.readList(TableRow::decode);
    }

    private static ByteReader readBlock(DiskFile file, long offset, int length, int checksum) {
        byte[] bytes = readBytes(file, offset, length);
        if (CheckedFiles.computeChecksum(bytes, 0, length) != checksum) {
            throw new CorruptDataException("the block at offset=" + offset + " fails its checksum");
        }
        return new ByteReader(bytes);
    }

    private static byte[] readBytes(DiskFile file, long offset, int length) {
        if (offset < 0 || length < 0) {
            throw new CorruptDataException("offset=%d or length=%d is negative".formatted(offset, length));
        }
        byte[] bytes = new byte[length];
        file.read(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }

    /** Writes one file under a temporary name. Used on one worker. */
    static final class Writer {
        private final Directory directory;
        private final ArchiveFile target;
        private final List<TableRow> rows = new ArrayList<>();
        private long size;

        Writer(Directory directory, ArchiveFile target) {
            this.directory = directory;
            this.target = target;
        }

        void appendRanges(List<EntryRange> ranges) {
            var writer = new ByteWriter();
            for (EntryRange range : ranges) {
                LogFrame frame = range.compressEntries();
                int start = writer.getLength();
                frame.encode(writer);
                int length = writer.getLength() - start;
                int checksum = CheckedFiles.computeChecksum(writer.getArray(), start, length);
                rows.add(new TableRow(
                        frame.previous().index(), frame.entryCount(), frame.rawLength(), length, checksum));
            }
            appendBytes(writer);
        }

        /** Makes the file durable under its final name. */
        ArchiveFile finishFile(long binding) {
            ByteWriter table = new ByteWriter().writeVarint(FORMAT_VERSION).writeLong(binding);
            int length = table.writeList(rows, TableRow::encode).getLength();
            int checksum = CheckedFiles.computeChecksum(table.getArray(), 0, length);
            appendBytes(table.writeInt(length).writeInt(checksum));
            directory.renameEntry(getTemporaryName(), target.getName());
            directory.sync();
            return new ArchiveFile(target.groupId(), target.afterIndex(), target.lastIndex(), size);
        }

        private void appendBytes(ByteWriter writer) {
            try (DiskFile file = directory.openFile(getTemporaryName())) {
                file.write(size, ByteBuffer.wrap(writer.getArray(), 0, writer.getLength()));
                file.sync();
            }
            size += writer.getLength();
        }

        private String getTemporaryName() {
            return target.getName() + ".tmp";
        }
    }
}
