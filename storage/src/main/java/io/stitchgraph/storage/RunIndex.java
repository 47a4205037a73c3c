package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The part of a run file that stays in memory. The arrays are never modified.
 *
 * @param firstKeys the sort key of each block's first edge
 * @param positions the file position of each block, and then the end of the last one
 */
record RunIndex(RunSummary summary, SourceFilter filter, long[] firstKeys, long[] positions) {
    int getBlockCount() {
        return firstKeys.length;
    }

    void encode(ByteWriter writer) {
        summary.encode(writer);
        filter.encode(writer);
        writer.writeVarint(firstKeys.length);
        for (int index = 0; index < firstKeys.length; index++) {
            writer.writeLong(firstKeys[index]).writeVarint(positions[index + 1] - positions[index]);
        }
    }

    static RunIndex decode(ByteReader reader) {
        RunSummary summary = RunSummary.decode(reader);
        SourceFilter filter = SourceFilter.decode(reader);
        var firstKeys = new long[reader.readLength()];
        var positions = new long[firstKeys.length + 1];
        for (int index = 0; index < firstKeys.length; index++) {
            firstKeys[index] = reader.readLong();
            positions[index + 1] = positions[index] + reader.readVarint();
        }
        return new RunIndex(summary, filter, firstKeys, positions);
    }
}
