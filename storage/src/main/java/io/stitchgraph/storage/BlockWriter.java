package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/**
 * Encodes consecutive edges as one block of a run file. {@link FileCursor} decodes it.
 *
 * <pre>
 * block   = control:bytes text
 * control = (flags:byte [sourceLength] [targetLength] [typeLength] version-baseVersion)+   varints
 * text    = ([source] target [type])+
 * </pre>
 *
 * A source is stored if it differs from the previous edge's, and a length if it differs from the previous one of its
 * field. The flags' high bits index a table of the block's types; an index equal to the table's size announces a stored
 * type, which joins the table unless the index is {@link #MAX_TYPE_INDEX}.
 */
final class BlockWriter {
    static final int HAS_SOURCE = 1;
    static final int HAS_SOURCE_LENGTH = 2;
    static final int HAS_TARGET_LENGTH = 4;
    static final int TYPE_INDEX_SHIFT = 3;
    static final int MAX_TYPE_INDEX = 0xFF >> TYPE_INDEX_SHIFT;

    private final long baseVersion;
    private final ByteWriter control = new ByteWriter();
    private final ByteWriter text = new ByteWriter();
    private final int[] typeOffsets = new int[MAX_TYPE_INDEX];
    private final int[] typeLengths = new int[MAX_TYPE_INDEX];
    private int typeCount;
    private int sourceOffset;
    private int sourceLength = -1;
    private int targetLength = -1;

    BlockWriter(long baseVersion) {
        this.baseVersion = baseVersion;
    }

    int getByteCount() {
        return control.getLength() + text.getLength();
    }

    void addEdge(EdgeView edge) {
        int typeIndex = findTypeIndex(edge);
        int flags = typeIndex << TYPE_INDEX_SHIFT;
        if (edge.sourceLength != sourceLength) {
            flags |= HAS_SOURCE | HAS_SOURCE_LENGTH;
        } else if (!edge.hasSource(text.getArray(), sourceOffset, sourceLength)) {
            flags |= HAS_SOURCE;
        }
        if (edge.targetLength != targetLength) {
            flags |= HAS_TARGET_LENGTH;
        }
        control.writeByte(flags);
        if ((flags & HAS_SOURCE_LENGTH) != 0) {
            sourceLength = edge.sourceLength;
            control.writeVarint(sourceLength);
        }
        if ((flags & HAS_SOURCE) != 0) {
            sourceOffset = text.getLength();
            text.writeRaw(edge.array, edge.sourceOffset, sourceLength);
        }
        if ((flags & HAS_TARGET_LENGTH) != 0) {
            targetLength = edge.targetLength;
            control.writeVarint(targetLength);
        }
        text.writeRaw(edge.array, edge.targetOffset, targetLength);
        if (typeIndex == typeCount) {
            addType(edge);
        }
        control.writeVarint(edge.version - baseVersion);
    }

    /** Appends the block to output and starts an empty one. */
    void finishBlock(ByteWriter output) {
        output.writeBytes(control.getArray(), 0, control.getLength());
        output.writeRaw(text.getArray(), 0, text.getLength());
        control.truncate(0);
        text.truncate(0);
        typeCount = 0;
        sourceLength = -1;
        targetLength = -1;
    }

    private int findTypeIndex(EdgeView edge) {
        int length = edge.typeLength;
        for (int index = 0; index < typeCount; index++) {
            int offset = typeOffsets[index];
            if (typeLengths[index] == length
                    && Arrays.equals(
                            text.getArray(),
                            offset,
                            offset + length,
                            edge.array,
                            edge.typeOffset,
                            edge.typeOffset + length)) {
                return index;
            }
        }
        return typeCount;
    }

    private void addType(EdgeView edge) {
        if (typeCount < MAX_TYPE_INDEX) {
            typeOffsets[typeCount] = text.getLength();
            typeLengths[typeCount++] = edge.typeLength;
        }
        control.writeVarint(edge.typeLength);
        text.writeRaw(edge.array, edge.typeOffset, edge.typeLength);
    }
}
