package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** The shapes of one field in one file, with what each reader of the file needs of them. Immutable. */
final class KeyShapes {
    /** For each shape, the size of a packed suffix of its usual length. */
    final int[] usualSuffixBits;

    final int maxUsualLength;
    private final KeyShape[] shapes;

    KeyShapes(List<KeyShape> shapes) {
        this.shapes = shapes.toArray(KeyShape[]::new);
        usualSuffixBits = shapes.stream()
                .mapToInt(shape -> shape.usualSuffixLength * shape.alphabet.width)
                .toArray();
        maxUsualLength = shapes.stream()
                .mapToInt(shape -> shape.prefix.length + shape.usualSuffixLength)
                .max()
                .orElse(0);
    }

    static KeyShapes decode(ByteReader reader) {
        return new KeyShapes(reader.readList(KeyShape::decode));
    }

    void encode(ByteWriter writer) {
        writer.writeList(List.of(shapes), KeyShape::encode);
    }

    int getCount() {
        return shapes.length;
    }

    KeyShape getShape(int index) {
        return shapes[index];
    }
}
