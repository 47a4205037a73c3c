package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run file that a restore loads. The arrays are never modified.
 *
 * @param dictionary null in a file of release 0.3.0
 * @param firstKeys the sort key of each block's first edge
 * @param lastKey an upper bound of the sort keys
 * @param positions the file position of each block, and then the end of the last one
 * @param minVersions a lower bound of each block's versions
 */
record RunIndex(
        RunSummary summary,
        @Nullable BlockDictionary dictionary,
        long[] firstKeys,
        long lastKey,
        long[] positions,
        long[] minVersions) {
    int getBlockCount() {
        return firstKeys.length;
    }

    BlockReader createBlockReader(Partitioner partitioner) {
        return dictionary == null
                ? new LegacyBlockReader(minVersions[0], partitioner)
                : new PackedBlockReader(dictionary, partitioner);
    }

    void encode(ByteWriter writer) {
        summary.encode(writer);
        Objects.requireNonNull(dictionary).encode(writer);
        writer.writeLong(lastKey).writeVarint(firstKeys.length);
        for (int index = 0; index < firstKeys.length; index++) {
            writer.writeLong(firstKeys[index])
                    .writeVarint(positions[index + 1] - positions[index])
                    .writeVarint(minVersions[index]);
        }
    }

    static RunIndex decode(ByteReader reader) {
        RunSummary summary = RunSummary.decode(reader);
        BlockDictionary dictionary = BlockDictionary.decode(reader);
        RunIndex result = createEmpty(summary, dictionary, reader.readLong(), reader.readLength());
        for (int index = 0; index < result.getBlockCount(); index++) {
            result.readBlockEntry(reader, index);
            result.minVersions[index] = reader.readVarint();
        }
        return result;
    }

    /** Decodes the index of release 0.3.0, without its sketch and its source filter. */
    static RunIndex decodeLegacy(ByteReader reader) {
        var summary = new RunSummary(
                reader.readVarint(), reader.readVarint(), RunSummary.createSketch(), RunSummary.createSketch());
        long baseVersion = reader.readVarint();
        reader.skipBytes(reader.readLength());
        reader.skipBytes(reader.readLength() * Long.BYTES);
        RunIndex result = createEmpty(summary, null, Long.MAX_VALUE, reader.readLength());
        for (int index = 0; index < result.getBlockCount(); index++) {
            result.readBlockEntry(reader, index);
        }
        Arrays.fill(result.minVersions, baseVersion);
        return result;
    }

    private static RunIndex createEmpty(
            RunSummary summary, @Nullable BlockDictionary dictionary, long lastKey, int blockCount) {
        return new RunIndex(
                summary, dictionary, new long[blockCount], lastKey, new long[blockCount + 1], new long[blockCount]);
    }

    private void readBlockEntry(ByteReader reader, int index) {
        firstKeys[index] = reader.readLong();
        positions[index + 1] = positions[index] + reader.readVarint();
    }
}
