package io.stitchgraph.storage.history;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.storage.file.Checksums;
import io.stitchgraph.storage.file.ReadBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The unit of checksumming in a {@link DeltaHistory}: all blocks of a shard from after previousVersion to the last one.
 *
 * <pre>
 * batch   = formatVersion:byte payloadBytes:int checksum payload
 * payload = (content | contentBytes:varint deflate(content)) checksum
 * content = previousVersion:varint (versionIncrement:varint deltas:bytes)+
 * </pre>
 *
 * Both checksums are bound to the batch's position, and from format version 2 to the cluster and the shard. Format
 * version 3 is version 2 with deflated content, and a file may have batches of both.
 */
record HistoryBatch(long previousVersion, List<DeltaBlock> blocks, long position, long endPosition) {
    /** A batch ends with the block that reaches this size. */
    static final int BATCH_BYTES = 16 << 10;

    static final int HEADER_BYTES = 1 + Integer.BYTES + Checksums.BYTES;
    private static final int DEFLATED_FORMAT_VERSION = 3;

    /**
     * Only a batch of many small blocks is deflated. Those are mostly the similar summaries of a heavy component, and the
     * rate of versions bounds their bytes, so compression never slows a bulk load.
     */
    private static final int MIN_DEFLATED_BLOCK_COUNT = 16;

    private static final int MAX_DEFLATED_BYTES_PER_BLOCK = 32;

    /** Two varints, or the previous version and the checksum. */
    private static final int MAX_BLOCK_OVERHEAD_BYTES = 16;

    static long countBlockBytes(DeltaBlock block) {
        return block.deltas().length + 1L;
    }

    boolean isFull() {
        return blocks.stream().mapToLong(HistoryBatch::countBlockBytes).sum() >= BATCH_BYTES;
    }

    long getLastVersion() {
        return blocks.getLast().version();
    }

    private static ByteWriter deflateContent(ByteWriter content) {
        var output = new ByteWriter().writeVarint(content.getLength());
        try (var deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
            deflater.setInput(content.getArray(), 0, content.getLength());
            deflater.finish();
            while (!deflater.finished()) {
                int length = output.getLength();
                byte[] array = output.reserveBytes(content.getLength());
                output.truncate(length + deflater.deflate(array, length, content.getLength()));
            }
        }
        return output;
    }

    private static ByteReader inflateContent(ByteReader payload) {
        byte[] content = new byte[payload.readVarint32()];
        try (var inflater = new Inflater(/* nowrap= */ true)) {
            inflater.setInput(payload.getArray(), payload.getPosition(), payload.getRemaining());
            return new ByteReader(content, 0, inflater.inflate(content));
        } catch (DataFormatException failure) {
            throw new CorruptDataException("a batch cannot be inflated: " + failure.getMessage());
        }
    }

    /** Encodes and decodes the batches of one format version and binding. */
    record Codec(int formatVersion, long binding) {
        static final Codec UNBOUND = new Codec(1, 0);

        static Codec createBound(long binding) {
            return new Codec(2, binding);
        }

        /** Appends the batch to output, whose first byte is at outputPosition in the file. */
        HistoryBatch encodeBatch(
                long previousVersion, List<DeltaBlock> blocks, ByteWriter output, long outputPosition) {
            int start = output.getLength();
            long position = outputPosition + start;
            int capacity = MAX_BLOCK_OVERHEAD_BYTES;
            for (DeltaBlock block : blocks) {
                capacity += MAX_BLOCK_OVERHEAD_BYTES + block.deltas().length;
            }
            var payload = new ByteWriter(capacity).writeVarint(previousVersion);
            long version = previousVersion;
            for (DeltaBlock block : blocks) {
                payload.writeVarint(block.version() - version).writeBytes(block.deltas());
                version = block.version();
            }
            boolean isDeflated = blocks.size() >= MIN_DEFLATED_BLOCK_COUNT
                    && payload.getLength() <= MAX_DEFLATED_BYTES_PER_BLOCK * blocks.size()
                    && !equals(UNBOUND);
            payload = isDeflated ? deflateContent(payload) : payload;
            Checksums.appendChecksum(payload, 0, position + binding);
            output.writeByte(isDeflated ? DEFLATED_FORMAT_VERSION : formatVersion)
                    .writeInt(payload.getLength());
            Checksums.appendChecksum(output, start, position + binding);
            output.writeRaw(payload.getArray(), 0, payload.getLength());
            return new HistoryBatch(previousVersion, blocks, position, outputPosition + output.getLength());
        }

        /**
         * Returns the batch at position.
         *
         * @throws CorruptDataException if it is damaged
         * @throws IllegalStateException if it is intact and has another format version
         */
        HistoryBatch readBatch(ReadBuffer buffer, long position) {
            return readBatch(buffer, position, Checksums::verifyChecksum);
        }

        /** Like {@link #readBatch(ReadBuffer, long)}, with another function in place of {@link Checksums#verifyChecksum}. */
        HistoryBatch readBatch(ReadBuffer buffer, long position, BiFunction<ByteReader, Long, ByteReader> verifier) {
            ByteReader header = verifier.apply(buffer.readRange(position, HEADER_BYTES), position + binding);
            int storedVersion = header.readByte();
            int payloadBytes = header.readInt();
            ByteReader payload =
                    verifier.apply(buffer.readRange(position + HEADER_BYTES, payloadBytes), position + binding);
            if (storedVersion == DEFLATED_FORMAT_VERSION) {
                payload = inflateContent(payload);
            } else if (storedVersion != formatVersion) {
                throw new IllegalStateException(
                        "a delta history has formatVersion=%d, expected %d".formatted(storedVersion, formatVersion));
            }
            long previousVersion = payload.readVarint();
            long version = previousVersion;
            List<DeltaBlock> blocks = new ArrayList<>();
            do {
                version += payload.readVarint();
                blocks.add(new DeltaBlock(version, payload.readBytes()));
            } while (payload.hasRemaining());
            return new HistoryBatch(previousVersion, blocks, position, position + HEADER_BYTES + payloadBytes);
        }

        /** Returns the end of the batch at position according to its header, or -1 if that is damaged. */
        long readEndPosition(ReadBuffer buffer, long position) {
            return Checksums.hasValidChecksum(buffer.readRange(position, HEADER_BYTES), position + binding)
                    ? position
                            + HEADER_BYTES
                            + buffer.readRange(position + 1, Integer.BYTES).readInt()
                    : -1;
        }

        /** Passes every intact batch from startPosition to endPosition, including those that follow damage. */
        void scanBatches(ReadBuffer buffer, long startPosition, long endPosition, Consumer<HistoryBatch> visitor) {
            for (long position = startPosition; position + HEADER_BYTES < endPosition; ) {
                if (!Checksums.hasValidChecksum(buffer.readRange(position, HEADER_BYTES), position + binding)) {
                    position++;
                    continue;
                }
                HistoryBatch batch;
                try {
                    batch = readBatch(buffer, position);
                } catch (CorruptDataException _) {
                    position++;
                    continue;
                }
                visitor.accept(batch);
                position = batch.endPosition();
            }
        }
    }
}
