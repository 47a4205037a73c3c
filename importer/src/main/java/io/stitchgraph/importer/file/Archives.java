package io.stitchgraph.importer.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.sevenz.SevenZArchiveEntry;
import org.apache.commons.compress.archivers.sevenz.SevenZFile;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.UnixStat;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.EndianUtils;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads compressed streams and archives with Commons Compress. Each member is read to its end and verified, even if its
 * visitor stops early. No member is extracted under its own name.
 */
final class Archives {
    /** Receives each file of an archive. */
    interface MemberVisitor {
        void visitMember(String path, InputStream content) throws IOException;
    }

    private static final int TAR_RECORD_SIZE = TarConstants.DEFAULT_RCDSIZE;
    private static final int SEVEN_ZIP_OFFSET_POSITION = 12;
    private static final int SEVEN_ZIP_HEADER_SIZE = 32;
    private static final int WINDOWS_REPARSE_POINT = 0x400;

    private static final int ZIP_END_SIGNATURE = 0x06054b50;
    private static final int ZIP_END_SIZE = 22;
    private static final int ZIP_MAX_COMMENT_SIZE = 0xffff;
    private static final int ZIP64_LOCATOR_SIGNATURE = 0x07064b50;
    private static final int ZIP64_LOCATOR_SIZE = 20;
    private static final int ZIP64_LOCATOR_OFFSET_POSITION = 8;

    private Archives() {}

    /** The returned stream reads concatenated frames, and fails at trailing bytes that are not a frame. */
    static InputStream openDecompressor(FileSignature signature, InputStream stream) throws IOException {
        if (signature == FileSignature.ZLIB) {
            return new ZlibStreams(stream);
        }
        String algorithm = switch (signature) {
            case GZIP -> CompressorStreamFactory.GZIP;
            case BZIP2 -> CompressorStreamFactory.BZIP2;
            case XZ -> CompressorStreamFactory.XZ;
            case ZSTD -> CompressorStreamFactory.ZSTANDARD;
            case LZ4 -> CompressorStreamFactory.LZ4_FRAMED;
            case SNAPPY -> CompressorStreamFactory.SNAPPY_FRAMED;
            default -> throw new IllegalArgumentException("signature=" + signature + " is not a compression");
        };
        return new CompressorStreamFactory(true)
                .createCompressorInputStream(
                        algorithm, signature == FileSignature.ZSTD ? new LastByteSplitter(stream) : stream);
    }

    static void visitTar(String name, InputStream stream, MemberVisitor visitor) throws IOException {
        var tar = new TarStream(stream);
        var markers = new CommitMarkers();
        for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
            markers.addFile(entry.getName(), () -> CloseShieldInputStream.wrap(tar));
            if (!entry.isDirectory()) {
                checkNotLink(name, entry.getName(), entry.isSymbolicLink() || entry.isLink());
                visitor.visitMember(entry.getName(), tar);
            }
            tar.transferTo(OutputStream.nullOutputStream());
        }
        markers.checkDataFiles();
        // The library takes the end of the stream for the end of the archive, and ignores what follows the end marker.
        if (!tar.hasEndMarker) {
            throw new IOException("the tar archive is truncated: its end marker is missing");
        }
        for (int value = stream.read(); value >= 0; value = stream.read()) {
            if (value != 0) {
                throw new IOException("data follows the end marker of the tar archive");
            }
        }
    }

    static void visitZip(String name, Path file, MemberVisitor visitor) throws IOException {
        try (ZipFile zip = ZipFile.builder().setPath(file).get()) {
            // The library reads only the last of several concatenated archives.
            if (zip.getFirstLocalFileHeaderOffset() > 0) {
                throw new IOException("data precedes the zip archive; pass each archive as an argument of its own");
            }
            checkZipEnd(file);
            List<ZipArchiveEntry> entries = Collections.list(zip.getEntries());
            entries.sort(Comparator.comparing(ZipArchiveEntry::getName, PartNames.ORDER));
            var markers = new CommitMarkers();
            for (ZipArchiveEntry entry : entries) {
                markers.addFile(entry.getName(), () -> zip.getInputStream(entry));
            }
            markers.checkDataFiles();
            for (ZipArchiveEntry entry : entries) {
                if (!entry.isDirectory()) {
                    checkNotLink(name, entry.getName(), entry.isUnixSymlink());
                    try (CheckedInputStream content = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                        visitor.visitMember(entry.getName(), content);
                        content.transferTo(OutputStream.nullOutputStream());
                        if (content.getChecksum().getValue() != entry.getCrc()) {
                            throw new IOException("the member " + entry.getName() + " has a wrong checksum");
                        }
                    }
                }
            }
        }
    }

    static void visitSevenZip(String name, Path file, MemberVisitor visitor) throws IOException {
        checkSevenZipEnd(file);
        try (SevenZFile archive = SevenZFile.builder().setPath(file).get()) {
            var markers = new CommitMarkers();
            for (SevenZArchiveEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                String path = entry.getName() == null ? "(unnamed)" : entry.getName();
                SevenZArchiveEntry member = entry;
                markers.addFile(path, () -> CloseShieldInputStream.wrap(archive.getInputStream(member)));
                if (!entry.isDirectory()) {
                    checkNotLink(name, path, isLink(entry));
                    InputStream content = archive.getInputStream(entry);
                    visitor.visitMember(path, content);
                    content.transferTo(OutputStream.nullOutputStream());
                }
            }
            markers.checkDataFiles();
        }
    }

    /** The content of a link is its target's path. The high 16 bits of the attributes are the Unix mode. */
    private static boolean isLink(SevenZArchiveEntry entry) {
        int attributes = entry.getHasWindowsAttributes() ? entry.getWindowsAttributes() : 0;
        return (attributes & WINDOWS_REPARSE_POINT) != 0
                || ((attributes >>> Short.SIZE) & UnixStat.FILE_TYPE_FLAG) == UnixStat.LINK_FLAG;
    }

    /**
     * The library ignores what follows the last end record, and a zip64 locator can lead it to an earlier archive. Some
     * writers pad an archive with zeros.
     */
    private static void checkZipEnd(Path file) throws IOException {
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            byte[] tail =
                    new byte[(int) Math.min(input.length(), ZIP64_LOCATOR_SIZE + ZIP_END_SIZE + ZIP_MAX_COMMENT_SIZE)];
            long tailOffset = input.length() - tail.length;
            input.seek(tailOffset);
            input.readFully(tail);
            int start = tail.length - ZIP_END_SIZE;
            while (start > 0 && EndianUtils.readSwappedInteger(tail, start) != ZIP_END_SIGNATURE) {
                start--;
            }
            int commentSize = EndianUtils.readSwappedUnsignedShort(tail, start + ZIP_END_SIZE - Short.BYTES);
            boolean hasOtherData = IntStream.range(start + ZIP_END_SIZE + commentSize, tail.length)
                    .anyMatch(index -> tail[index] != 0);
            int locator = start - ZIP64_LOCATOR_SIZE;
            if (locator >= 0 && EndianUtils.readSwappedInteger(tail, locator) == ZIP64_LOCATOR_SIGNATURE) {
                // The zip64 end record has a signature and its remaining size, and ends where its locator starts.
                input.seek(EndianUtils.readSwappedLong(tail, locator + ZIP64_LOCATOR_OFFSET_POSITION) + Integer.BYTES);
                long remainingSize = Long.reverseBytes(input.readLong());
                hasOtherData |= input.getFilePointer() + remainingSize != tailOffset + locator;
            }
            if (hasOtherData) {
                throw new IOException("data follows the zip archive; pass each archive as an argument of its own");
            }
        }
    }

    /** The library ignores what follows the archive. The start header has the offset and the size of the last part. */
    private static void checkSevenZipEnd(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            stream.skipNBytes(SEVEN_ZIP_OFFSET_POSITION);
            long end =
                    SEVEN_ZIP_HEADER_SIZE + EndianUtils.readSwappedLong(stream) + EndianUtils.readSwappedLong(stream);
            if (end < Files.size(file)) {
                throw new IOException("data follows the 7z archive; pass each archive as an argument of its own");
            }
        }
    }

    private static void checkNotLink(String name, String path, boolean isLink) throws IOException {
        if (isLink && PartNames.isData(name, path)) {
            throw new IOException("the member " + path + " is a link; extract the archive and import its directory");
        }
    }

    private static final class TarStream extends TarArchiveInputStream {
        private boolean hasEndMarker;

        TarStream(InputStream stream) {
            super(stream, TAR_RECORD_SIZE);
        }

        /** record is null at the end of the stream. */
        @Override
        protected boolean isEOFRecord(byte @Nullable [] record) {
            boolean isEnd = super.isEOFRecord(record);
            hasEndMarker |= isEnd && record != null;
            return isEnd;
        }
    }

    /**
     * Returns the last byte in a read of its own. zstd-jni does not report a truncated frame that starts in the same
     * read as the end of the frame before it.
     */
    private static final class LastByteSplitter extends PushbackInputStream {
        LastByteSplitter(InputStream stream) {
            super(stream);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            if (count > 1) {
                unread(buffer[offset + --count]);
            }
            return count;
        }
    }
}
