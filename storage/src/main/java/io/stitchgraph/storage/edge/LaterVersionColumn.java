package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Reads the versions of one block's entries other than their lowest. Most are the starts of a few periods, so each
 * distinct one is stored once. Not thread-safe.
 *
 * <pre>
 * column = distinctCount:varint delta:varint*     the distinct versions, ascending
 *          counts:IntColumn                       one row for each entry
 *          indexes:IntColumn                      one row for each version
 * </pre>
 */
final class LaterVersionColumn {
    private final IntColumn counts = new IntColumn();
    private final IntColumn indexes = new IntColumn();
    private long[] distinctVersions = LongArrays.EMPTY_ARRAY;
    private int[] firstRows = IntArrays.EMPTY_ARRAY;

    /** See {@link IntColumn#loadColumn}. */
    void loadColumn(ByteReader reader, int entryCount) {
        int distinctCount = reader.readLength();
        distinctVersions = LongArrays.grow(distinctVersions, distinctCount, 0);
        long version = 0;
        for (int index = 0; index < distinctCount; index++) {
            version += reader.readVarint();
            distinctVersions[index] = version;
        }
        counts.loadColumn(reader);
        indexes.loadColumn(reader);
        firstRows = IntArrays.grow(firstRows, entryCount, 0);
        int row = 0;
        for (int index = 0; index < entryCount; index++) {
            firstRows[index] = row;
            row += counts.getValue(index);
        }
    }

    void readVersions(int entryIndex, EdgeView view) {
        view.setLaterCount(counts.getValue(entryIndex));
        for (int index = 0; index < view.laterCount; index++) {
            view.laterVersions[index] = distinctVersions[indexes.getValue(firstRows[entryIndex] + index)];
        }
    }

    /** Collects the versions of one block after another. */
    static final class Writer {
        private final IntArrayList entryCounts = new IntArrayList();
        private final LongArrayList versions = new LongArrayList();
        private final IntColumn.Writer column = new IntColumn.Writer();
        private int entryCount;

        void addEntry(EdgeView entry) {
            // Most blocks have no later version, so the zeros are filled in only when one follows.
            if (entry.laterCount > 0) {
                entryCounts.size(entryCount);
                entryCounts.add(entry.laterCount);
            }
            entryCount++;
            for (int index = 0; index < entry.laterCount; index++) {
                versions.add(entry.laterVersions[index]);
            }
        }

        boolean hasVersions() {
            return !versions.isEmpty();
        }

        /** Writes nothing unless {@link #hasVersions}. */
        void finishColumn(ByteWriter output) {
            if (hasVersions()) {
                long[] distinctVersions = new LongOpenHashSet(versions).toLongArray();
                Arrays.sort(distinctVersions);
                output.writeVarint(distinctVersions.length);
                for (int index = 0; index < distinctVersions.length; index++) {
                    output.writeVarint(distinctVersions[index] - (index == 0 ? 0 : distinctVersions[index - 1]));
                }
                entryCounts.size(entryCount);
                entryCounts.forEach(column::addValue);
                column.finishColumn(output);
                versions.forEach(version -> column.addValue(Arrays.binarySearch(distinctVersions, version)));
                column.finishColumn(output);
            }
            entryCount = 0;
            entryCounts.clear();
            versions.clear();
        }
    }
}
