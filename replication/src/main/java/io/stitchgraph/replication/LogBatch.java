package io.stitchgraph.replication;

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
 * <p>The header holds the segment's salt, the format version, the sequence number, the records' length, their checksum
 * and its own checksum. The random salt tells a batch from the earlier content of a recycled segment.
 *
 * @param sequence the batch's number: consecutive across segments and restarts
 */
record LogBatch(long sequence, ByteReader records) {
    static final int HEADER_BYTES = 32;
    private static final int FORMAT_VERSION = 2;
    private static final byte[] ZEROS = new byte[Directory.BLOCK_SIZE];

    /** Empties writer and reserves the header. */
    static void begin(ByteWriter writer) {
        writer.truncate(0);
        writer.writeRaw(ZEROS, 0, HEADER_BYTES);
    }

    static int getPaddedLength(int length) {
        return Math.ceilDiv(length, Directory.BLOCK_SIZE) * Directory.BLOCK_SIZE;
    }

    /** Fills in the header and the padding, and returns the bytes to write. */
    static ByteBuffer seal(ByteWriter writer, long salt, long sequence) {
        int recordBytes = writer.getLength() - HEADER_BYTES;
        var header = new ByteWriter().writeLong(salt).writeInt(FORMAT_VERSION).writeLong(sequence);
        header.writeInt(recordBytes)
                .writeInt(CheckedFiles.computeChecksum(writer.getArray(), HEADER_BYTES, recordBytes));
        header.writeInt(CheckedFiles.computeChecksum(header.getArray(), 0, header.getLength()));
        writer.writeRaw(ZEROS, 0, getPaddedLength(writer.getLength()) - writer.getLength());
        System.arraycopy(header.getArray(), 0, writer.getArray(), 0, HEADER_BYTES);
        return ByteBuffer.wrap(writer.getArray(), 0, writer.getLength());
    }

    /** Returns every intact batch of a segment, including those that follow a damaged one. */
    static List<LogBatch> findBatches(byte[] segment, long salt) {
        List<LogBatch> batches = new ArrayList<>();
        int offset = 0;
        while (offset + HEADER_BYTES <= segment.length) {
            LogBatch batch = decode(segment, offset, salt);
            if (batch == null) {
                offset += Directory.BLOCK_SIZE;
            } else {
                batches.add(batch);
                offset += getPaddedLength(HEADER_BYTES + batch.records.getRemaining());
            }
        }
        return batches;
    }

    private static @Nullable LogBatch decode(byte[] segment, int offset, long salt) {
        var reader = new ByteReader(segment, offset, segment.length - offset);
        if (reader.readLong() != salt) {
            return null;
        }
        int formatVersion = reader.readInt();
        long sequence = reader.readLong();
        int recordBytes = reader.readInt();
        int recordChecksum = reader.readInt();
        if (reader.readInt() != CheckedFiles.computeChecksum(segment, offset, HEADER_BYTES - Integer.BYTES)) {
            return null;
        }
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the Raft log has formatVersion=%d, expected 1 to %d".formatted(formatVersion, FORMAT_VERSION));
        }
        boolean isIntact = recordBytes >= 0
                && recordBytes <= reader.getRemaining()
                && recordChecksum == CheckedFiles.computeChecksum(segment, reader.getPosition(), recordBytes);
        return isIntact ? new LogBatch(sequence, new ByteReader(segment, reader.getPosition(), recordBytes)) : null;
    }
}
