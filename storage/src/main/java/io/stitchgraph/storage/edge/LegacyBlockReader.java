package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Decodes the blocks of release 0.3.0, until a merge has rewritten them.
 *
 * <pre>
 * block   = control:bytes text
 * control = (flags:byte [sourceLength] [targetLength] [typeLength] version-baseVersion)+   varints
 * text    = ([source] target [type])+
 * </pre>
 *
 * A source is stored if it differs from the previous edge's, and a length if it differs from the previous one of its
 * field. The flags' high bits index a table of the block's types; an index equal to the table's size announces a stored
 * type, which joins the table unless the index is MAX_TYPE_INDEX.
 */
final class LegacyBlockReader implements BlockReader {
    private static final int HAS_SOURCE = 1;
    private static final int HAS_SOURCE_LENGTH = 2;
    private static final int HAS_TARGET_LENGTH = 4;
    private static final int TYPE_INDEX_SHIFT = 3;
    private static final int MAX_TYPE_INDEX = 0xFF >> TYPE_INDEX_SHIFT;
    private static final int FIELDS_PER_EDGE = 6;

    private final long baseVersion;
    private final Partitioner partitioner;
    private final int[] typeOffsets = new int[MAX_TYPE_INDEX + 1];
    private final int[] typeLengths = new int[MAX_TYPE_INDEX + 1];
    /** For each edge, the offset and length of the source, of the target and of the type. */
    private final IntArrayList fields = new IntArrayList();

    private final LongArrayList versions = new LongArrayList();
    private byte[] array = EdgeView.EMPTY;

    LegacyBlockReader(long baseVersion, Partitioner partitioner) {
        this.baseVersion = baseVersion;
        this.partitioner = partitioner;
    }

    @Override
    public int loadBlock(ByteReader text) {
        ByteReader control = text.readSlice();
        array = text.getArray();
        fields.clear();
        versions.clear();
        int sourceOffset = 0;
        int sourceLength = 0;
        int targetLength = 0;
        int typeCount = 0;
        while (control.hasRemaining()) {
            int flags = control.readByte();
            sourceLength = (flags & HAS_SOURCE_LENGTH) == 0 ? sourceLength : control.readVarint32();
            sourceOffset = (flags & HAS_SOURCE) == 0 ? sourceOffset : text.skipBytes(sourceLength);
            targetLength = (flags & HAS_TARGET_LENGTH) == 0 ? targetLength : control.readVarint32();
            addRange(sourceOffset, sourceLength);
            addRange(text.skipBytes(targetLength), targetLength);
            int typeIndex = flags >> TYPE_INDEX_SHIFT;
            if (typeIndex == typeCount) {
                typeLengths[typeIndex] = control.readVarint32();
                typeOffsets[typeIndex] = text.skipBytes(typeLengths[typeIndex]);
                typeCount = Math.min(typeCount + 1, MAX_TYPE_INDEX);
            }
            addRange(typeOffsets[typeIndex], typeLengths[typeIndex]);
            versions.add(baseVersion + control.readVarint());
        }
        return versions.size();
    }

    @Override
    public void readEdge(int index, EdgeView view) {
        int start = index * FIELDS_PER_EDGE;
        view.array = array;
        view.packedReader = null;
        view.sourceOffset = fields.getInt(start);
        view.sourceLength = fields.getInt(start + 1);
        view.targetOffset = fields.getInt(start + 2);
        view.targetLength = fields.getInt(start + 3);
        view.typeOffset = fields.getInt(start + 4);
        view.typeLength = fields.getInt(start + 5);
        view.version = versions.getLong(index);
        view.laterCount = 0;
        view.updateSortKey(partitioner);
    }

    private void addRange(int offset, int length) {
        fields.add(offset);
        fields.add(length);
    }
}
