package io.stitchgraph.storage.edge;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run file that a restore loads. Its table of blocks grows with the graph, and so is outside the heap.
 *
 * <pre>
 * index = summary dictionary lastKey:long blockCount:varint
 *         (firstKey:long length:varint minVersion:varint maxVersion-minVersion:varint)*
 * </pre>
 *
 * A file of format 2 has no maxVersion.
 *
 * @param dictionary null in a file of release 0.3.0
 * @param lastKey an upper bound of the sort keys
 * @param blocks a row of four longs for every block
 */
record RunIndex(RunSummary summary, @Nullable BlockDictionary dictionary, long lastKey, MemorySegment blocks) {
    private static final int FIRST_KEY = 0;
    private static final int END_POSITION = 1;
    private static final int MIN_VERSION = 2;
    private static final int MAX_VERSION = 3;
    private static final int COLUMN_COUNT = 4;
    private static final int ROW_BYTES = COLUMN_COUNT * Long.BYTES;

    /** Sort keys are nearly uniform, so each such probe saves several cache misses. A hub makes bisection necessary. */
    private static final int INTERPOLATED_PROBE_COUNT = 6;

    /** Collects the blocks of a new file. */
    static final class Writer {
        private final ByteWriter rows = new ByteWriter();
        private int blockCount;

        void addBlock(long firstKey, int length, long minVersion, long maxVersion) {
            rows.writeLong(firstKey).writeVarint(length).writeVarint(minVersion).writeVarint(maxVersion - minVersion);
            blockCount++;
        }

        void writeIndex(ByteWriter output, RunSummary summary, BlockDictionary dictionary, long lastKey) {
            summary.encode(output);
            dictionary.encode(output);
            output.writeLong(lastKey).writeVarint(blockCount).writeRaw(rows.getArray(), 0, rows.getLength());
        }
    }

    static RunIndex decode(ByteReader reader, int formatVersion, Memory memory) {
        if (formatVersion == RunFile.LEGACY_FORMAT_VERSION) {
            return decodeLegacy(reader, memory);
        }
        var result = new RunIndex(
                RunSummary.decode(reader),
                BlockDictionary.decode(reader),
                reader.readLong(),
                allocateRows(reader, memory));
        for (int index = 0; index < result.getBlockCount(); index++) {
            result.readLocation(reader, index);
            long minVersion = reader.readVarint();
            result.setValue(MIN_VERSION, index, minVersion);
            result.setValue(MAX_VERSION, index, formatVersion > 2 ? minVersion + reader.readVarint() : Long.MAX_VALUE);
        }
        return result;
    }

    int getBlockCount() {
        return (int) (blocks.byteSize() / ROW_BYTES);
    }

    /** Returns the sort key of a block's first entry. */
    long getFirstKey(int blockIndex) {
        return getValue(FIRST_KEY, blockIndex);
    }

    /** Returns the file position of a block, or the end of the last one for the block count. */
    long getPosition(int blockIndex) {
        return blockIndex == 0 ? 0 : getValue(END_POSITION, blockIndex - 1);
    }

    /** Returns a lower bound of a block's versions. */
    long getMinVersion(int blockIndex) {
        return getValue(MIN_VERSION, blockIndex);
    }

    /** Returns an upper bound of a block's versions. */
    long getMaxVersion(int blockIndex) {
        return getValue(MAX_VERSION, blockIndex);
    }

    /** Returns the first block that can have sortKey or a higher one. */
    int findBlockIndex(long sortKey) {
        int low = 1;
        double lowKey = (double) getFirstKey(0);
        double highKey = (double) lastKey;
        for (int high = getBlockCount(), probeCount = 0; low < high; probeCount++) {
            double fraction = ((double) sortKey - lowKey) / (highKey - lowKey);
            int probe = probeCount < INTERPOLATED_PROBE_COUNT
                    ? Math.clamp(low + (long) (int) (fraction * (high - low)), low, high - 1)
                    : (low + high) >>> 1;
            long key = getFirstKey(probe);
            if (key < sortKey) {
                low = probe + 1;
                lowKey = (double) key;
            } else {
                high = probe;
                highKey = (double) key;
            }
        }
        return low - 1;
    }

    BlockReader createBlockReader(Partitioner partitioner) {
        return dictionary == null
                ? new LegacyBlockReader(getMinVersion(0), partitioner)
                : new PackedBlockReader(dictionary, partitioner);
    }

    /** Decodes the index of release 0.3.0, without its sketch and its source filter. */
    private static RunIndex decodeLegacy(ByteReader reader, Memory memory) {
        var summary = new RunSummary(
                reader.readVarint(), reader.readVarint(), RunSummary.createSketch(), RunSummary.createSketch());
        long baseVersion = reader.readVarint();
        reader.skipBytes(reader.readLength());
        reader.skipBytes(reader.readLength() * Long.BYTES);
        var result = new RunIndex(summary, null, Long.MAX_VALUE, allocateRows(reader, memory));
        for (int index = 0; index < result.getBlockCount(); index++) {
            result.readLocation(reader, index);
            result.setValue(MIN_VERSION, index, baseVersion);
            result.setValue(MAX_VERSION, index, Long.MAX_VALUE);
        }
        return result;
    }

    private static MemorySegment allocateRows(ByteReader reader, Memory memory) {
        return memory.allocateUnshared((long) reader.readLength() * ROW_BYTES);
    }

    private void readLocation(ByteReader reader, int blockIndex) {
        setValue(FIRST_KEY, blockIndex, reader.readLong());
        setValue(END_POSITION, blockIndex, getPosition(blockIndex) + reader.readVarint());
    }

    private long getValue(int column, int blockIndex) {
        return blocks.getAtIndex(JAVA_LONG, (long) blockIndex * COLUMN_COUNT + column);
    }

    private void setValue(int column, int blockIndex, long value) {
        blocks.setAtIndex(JAVA_LONG, (long) blockIndex * COLUMN_COUNT + column, value);
    }
}
