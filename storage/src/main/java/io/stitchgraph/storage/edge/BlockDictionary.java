package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The values that the blocks of one run file refer to by index.
 *
 * @param versionPages the distinct values of {@code version >>> VERSION_PAGE_BITS}. A gap in the versions therefore
 *     costs at most one more of them, whatever its length.
 */
record BlockDictionary(KeyShapes sourceShapes, KeyShapes targetShapes, KeyShapes typeShapes, long[] versionPages) {
    static final int VERSION_PAGE_BITS = 24;

    void encode(ByteWriter writer) {
        sourceShapes.encode(writer);
        targetShapes.encode(writer);
        typeShapes.encode(writer);
        writer.writeVarint(versionPages.length);
        for (long page : versionPages) {
            writer.writeVarint(page);
        }
    }

    static BlockDictionary decode(ByteReader reader) {
        var dictionary = new BlockDictionary(
                KeyShapes.decode(reader),
                KeyShapes.decode(reader),
                KeyShapes.decode(reader),
                new long[reader.readLength()]);
        for (int index = 0; index < dictionary.versionPages.length; index++) {
            dictionary.versionPages[index] = reader.readVarint();
        }
        return dictionary;
    }
}
