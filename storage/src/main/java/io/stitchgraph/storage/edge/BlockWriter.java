package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.BlockDictionary.VERSION_PAGE_BITS;

import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes consecutive edges as the blocks of one run file. {@link PackedBlockReader} decodes them.
 *
 * <pre>
 * block = optionalColumns:varint edgeCount:varint sourceCount:varint
 *         sources:KeyColumn edgeCounts:IntColumn                          one row for each change of the source
 *         targets:KeyColumn types:KeyColumn
 *         versionPageIndexes:IntColumn versionOffsets:IntColumn           one row for each edge
 *         [laterVersions:LaterVersionColumn]                              if optionalColumns is 1
 * </pre>
 */
final class BlockWriter {
    private final KeyColumnWriter sources = new KeyColumnWriter(/* hasFewValues= */ false);
    private final KeyColumnWriter targets = new KeyColumnWriter(/* hasFewValues= */ false);
    private final KeyColumnWriter types = new KeyColumnWriter(/* hasFewValues= */ true);
    private final IntColumn.Writer edgeCounts = new IntColumn.Writer();
    private final IntColumn.Writer versionPageIndexes = new IntColumn.Writer();
    private final IntColumn.Writer versionOffsets = new IntColumn.Writer();
    private final Long2IntLinkedOpenHashMap indexesByVersionPage = new Long2IntLinkedOpenHashMap();
    private final LaterVersionColumn.Writer laterVersions = new LaterVersionColumn.Writer();
    private final ByteWriter lastSource = new ByteWriter();
    private int lastSourceHash;
    private long lastVersionPage = -1;
    private int lastPageIndex;
    private int edgeCount;
    private int sourceCount;
    private int sourceStartIndex;
    private int keyBytes;

    BlockWriter() {
        indexesByVersionPage.defaultReturnValue(-1);
    }

    /** Returns a measure of the work of decoding the block: its edge count plus the length of its stored keys. */
    int getByteCount() {
        return edgeCount + keyBytes;
    }

    void addEdge(EdgeView edge) {
        PackedBlockReader packed = edge.packedReader;
        int sourceHash = EdgeView.getSourceHash(edge.sortKey);
        if (edgeCount == 0
                || sourceHash != lastSourceHash
                || !edge.hasSource(lastSource.getArray(), 0, lastSource.getLength())) {
            finishSource();
            sourceCount++;
            addKey(sources, packed == null ? null : packed.sources, edge.array, edge.sourceOffset, edge.sourceLength);
            lastSource.truncate(0);
            lastSource.writeRaw(edge.array, edge.sourceOffset, edge.sourceLength);
            lastSourceHash = sourceHash;
            keyBytes += edge.sourceLength;
        }
        addKey(targets, packed == null ? null : packed.targets, edge.array, edge.targetOffset, edge.targetLength);
        addKey(types, packed == null ? null : packed.types, edge.array, edge.typeOffset, edge.typeLength);
        if (edge.version >>> VERSION_PAGE_BITS != lastVersionPage) {
            lastVersionPage = edge.version >>> VERSION_PAGE_BITS;
            indexesByVersionPage.putIfAbsent(lastVersionPage, indexesByVersionPage.size());
            lastPageIndex = indexesByVersionPage.get(lastVersionPage);
        }
        versionPageIndexes.addValue(lastPageIndex);
        versionOffsets.addValue((int) edge.version & ((1 << VERSION_PAGE_BITS) - 1));
        laterVersions.addEntry(edge);
        keyBytes += edge.targetLength + edge.laterCount;
        edgeCount++;
    }

    /** Appends the block, which must have an edge, to output and starts an empty one. */
    void finishBlock(ByteWriter output) {
        finishSource();
        output.writeBoolean(laterVersions.hasVersions()).writeVarint(edgeCount).writeVarint(sourceCount);
        sources.finishColumn(output);
        edgeCounts.finishColumn(output);
        targets.finishColumn(output);
        types.finishColumn(output);
        versionPageIndexes.finishColumn(output);
        versionOffsets.finishColumn(output);
        laterVersions.finishColumn(output);
        edgeCount = 0;
        sourceCount = 0;
        sourceStartIndex = 0;
        keyBytes = 0;
    }

    BlockDictionary createDictionary() {
        return new BlockDictionary(
                sources.createShapes(),
                targets.createShapes(),
                types.createShapes(),
                indexesByVersionPage.keySet().toLongArray());
    }

    private static void addKey(
            KeyColumnWriter column, @Nullable KeyColumn packed, byte[] array, int offset, int length) {
        if (packed == null) {
            column.addKey(array, offset, length);
        } else {
            packed.copyLastKey(array, offset, length, column);
        }
    }

    private void finishSource() {
        if (edgeCount > 0) {
            edgeCounts.addValue(edgeCount - sourceStartIndex);
            sourceStartIndex = edgeCount;
        }
    }
}
