package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of writing in a log segment: a header, records and zeros up to a block boundary. A block is written once
 * per use of its segment, so a torn write cannot damage an earlier batch.
 *
 * <p>The header holds a salt, the format version, the sequence number, the records' length, their checksum, the
 * server's binding (from version 3) and its own checksum. The salt is the random one in the segment's name XOR the
 * binding. It tells a batch from the earlier content of a recycled segment, and from the batches of any other log.
 *
 * @param sequence the batch's number: consecutive across segments and restarts
 */
record LogBatch(long sequence, ByteReader records, int paddedBytes) {
    static final int HEADER_BYTES = 40;
    private static final int FORMAT_VERSION = 4;
    private static final int FIRST_BOUND_VERSION = 3;
    private static final byte[] ZEROS = new byte[Directory.BLOCK_SIZE];

    /** An intact header, which takes headerBytes. binding is null in the formats that have none. */
    record Header(
            long salt,
            int formatVersion,
            long sequence,
            int recordBytes,
            int recordChecksum,
            @Nullable Long binding,
            int headerBytes) {
        static @Nullable Header decode(byte[] segment, int offset) {
            if (segment.length - offset < HEADER_BYTES) {
                return null;
            }
            var reader = new ByteReader(segment, offset, HEADER_BYTES);
            long salt = reader.readLong();
            int formatVersion = reader.readInt();
            var header = new Header(
                    salt,
                    formatVersion,
                    reader.readLong(),
                    reader.readInt(),
                    reader.readInt(),
                    formatVersion >= FIRST_BOUND_VERSION ? reader.readLong() : null,
                    reader.getPosition() + Integer.BYTES - offset);
            int checksum = CheckedFiles.computeChecksum(segment, offset, reader.getPosition() - offset);
            return reader.readInt() == checksum && header.recordBytes >= 0 ? header : null;
        }
    }

    /** Empties writer and reserves the header. */
    static void begin(ByteWriter writer) {
        writer.truncate(0);
        writer.writeRaw(ZEROS, 0, HEADER_BYTES);
    }

    static int getPaddedLength(int length) {
        return Math.ceilDiv(length, Directory.BLOCK_SIZE) * Directory.BLOCK_SIZE;
    }

    /** Fills in the header and the padding, and returns the bytes to write. */
    static ByteBuffer seal(ByteWriter writer, long salt, long binding, long sequence) {
        int recordBytes = writer.getLength() - HEADER_BYTES;
        var header = new ByteWriter().writeLong(salt).writeInt(FORMAT_VERSION).writeLong(sequence);
        header.writeInt(recordBytes)
                .writeInt(CheckedFiles.computeChecksum(writer.getArray(), HEADER_BYTES, recordBytes))
                .writeLong(binding);
        header.writeInt(CheckedFiles.computeChecksum(header.getArray(), 0, header.getLength()));
        writer.writeRaw(ZEROS, 0, getPaddedLength(writer.getLength()) - writer.getLength());
        System.arraycopy(header.getArray(), 0, writer.getArray(), 0, HEADER_BYTES);
        return ByteBuffer.wrap(writer.getArray(), 0, writer.getLength());
    }

    /** Returns the length of the batch at the start of bytes, or 0 if no intact header is there. */
    static int readPaddedLength(byte[] bytes) {
        Header header = Header.decode(bytes, 0);
        return header == null ? 0 : getPaddedLength(header.headerBytes() + header.recordBytes());
    }

    /** Returns every intact batch of a segment, including those that follow a damaged one. */
    static List<LogBatch> findBatches(byte[] segment, long salt) {
        List<LogBatch> batches = new ArrayList<>();
        int offset = 0;
        while (offset < segment.length) {
            LogBatch batch = decode(segment, offset, salt);
            if (batch == null) {
                offset += Directory.BLOCK_SIZE;
            } else {
                batches.add(batch);
                offset += batch.paddedBytes;
            }
        }
        return batches;
    }

    /** Returns the batch at offset, or null unless it is intact and has this salt. */
    static @Nullable LogBatch decode(byte[] segment, int offset, long salt) {
        Header header = Header.decode(segment, offset);
        if (header == null || header.salt() != salt) {
            return null;
        }
        if (header.formatVersion() < 1 || header.formatVersion() > FORMAT_VERSION) {
            throw new IllegalStateException("the Raft log has formatVersion=%d, expected 1 to %d"
                    .formatted(header.formatVersion(), FORMAT_VERSION));
        }
        int start = offset + header.headerBytes();
        int recordBytes = header.recordBytes();
        if (recordBytes > segment.length - start
                || header.recordChecksum() != CheckedFiles.computeChecksum(segment, start, recordBytes)) {
            return null;
        }
        return new LogBatch(
                header.sequence(),
                new ByteReader(segment, start, recordBytes),
                getPaddedLength(header.headerBytes() + recordBytes));
    }
}
