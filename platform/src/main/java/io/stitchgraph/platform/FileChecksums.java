package io.stitchgraph.platform;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * The size of an immutable file and the CRC-32 of each of its chunks, which verify any format. Immutable.
 *
 * <p>The polynomial must differ from that of the formats' own checksums, CRC32C. Data that is followed by its own CRC
 * always has the same CRC of that kind, so any two intact files of one size would match.
 */
public final class FileChecksums {
    public static final int CHUNK_BYTES = 256 << 10;

    private final long size;
    private final int[] checksums;

    private FileChecksums(long size, int[] checksums) {
        this.size = size;
        this.checksums = checksums;
    }

    /** Reads the whole file. Blocks. */
    public static FileChecksums computeChecksums(DiskFile file) {
        var builder = new Builder();
        long size = file.getSize();
        byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, size)];
        for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
            int length = (int) Math.min(CHUNK_BYTES, size - offset);
            file.read(offset, ByteBuffer.wrap(chunk, 0, length));
            builder.addBytes(chunk, 0, length);
        }
        return builder.build();
    }

    public static FileChecksums decode(ByteReader reader) {
        long size = reader.readVarint();
        int[] checksums = new int[reader.readLength()];
        if (size < 0 || checksums.length != Math.ceilDiv(size, CHUNK_BYTES)) {
            throw new CorruptDataException("size=%d does not match chunkCount=%d".formatted(size, checksums.length));
        }
        Arrays.setAll(checksums, _ -> reader.readInt());
        return new FileChecksums(size, checksums);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(size).writeVarint(checksums.length);
        Arrays.stream(checksums).forEach(writer::writeInt);
    }

    public long getSize() {
        return size;
    }

    /** Returns the length of the chunk that starts at offset. */
    public int getChunkLength(long offset) {
        return (int) Math.min(CHUNK_BYTES, size - offset);
    }

    /** Returns whether bytes is the chunk that starts at offset. */
    public boolean matchesChunk(long offset, byte[] bytes) {
        return offset % CHUNK_BYTES == 0
                && bytes.length == getChunkLength(offset)
                && (size == 0 || computeSyndrome(offset, bytes) == 0);
    }

    /** Returns whether bytes matches the chunk at offset, if need be after {@link CrcPolynomial#correctBit}. */
    private boolean correctChunk(long offset, byte[] bytes) {
        int syndrome = computeSyndrome(offset, bytes);
        return syndrome == 0 || CrcPolynomial.CRC32.correctBit(bytes, bytes.length, syndrome);
    }

    /**
     * Writes each chunk of source to target after {@link #correctChunk}, and syncs it. Returns false at the first chunk
     * that does not match. A correction can be wrong, so the file's own checksum must confirm it. Blocks.
     */
    public boolean copyCorrectedChunks(DiskFile source, DiskFile target) {
        for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
            byte[] chunk = new byte[getChunkLength(offset)];
            source.readWithZeroFill(offset, chunk, chunk.length);
            if (!correctChunk(offset, chunk)) {
                return false;
            }
            target.write(offset, ByteBuffer.wrap(chunk));
            // A sync of the write-ahead log must not queue behind a whole file.
            target.sync();
        }
        return true;
    }

    private int computeSyndrome(long offset, byte[] bytes) {
        var checksum = new CRC32();
        checksum.update(bytes);
        return checksums[(int) (offset / CHUNK_BYTES)] ^ (int) checksum.getValue();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FileChecksums that && size == that.size && Arrays.equals(checksums, that.checksums);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(checksums);
    }

    /** Receives the bytes of a file in order, for example as they are written. Builds once. */
    public static final class Builder {
        private final IntStream.Builder checksums = IntStream.builder();
        private final CRC32 chunkChecksum = new CRC32();
        private long size;

        public Builder addBytes(byte[] bytes, int offset, int length) {
            for (int addedCount = 0; addedCount < length; ) {
                int count = (int) Math.min(length - addedCount, CHUNK_BYTES - size % CHUNK_BYTES);
                chunkChecksum.update(bytes, offset + addedCount, count);
                addedCount += count;
                size += count;
                if (size % CHUNK_BYTES == 0) {
                    finishChunk();
                }
            }
            return this;
        }

        public FileChecksums build() {
            if (size % CHUNK_BYTES != 0) {
                finishChunk();
            }
            return new FileChecksums(size, checksums.build().toArray());
        }

        private void finishChunk() {
            checksums.add((int) chunkChecksum.getValue());
            chunkChecksum.reset();
        }
    }
}
