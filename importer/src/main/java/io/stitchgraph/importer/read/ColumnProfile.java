package io.stitchgraph.importer.read;

import io.stitchgraph.core.key.KeyValidator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the sample shows about one column's values. It decides only about rows that have another defect. */
final class ColumnProfile {
    private final Set<String> values;
    private final Set<String> shapes;
    private final Set<String> forms;
    private final @Nullable String uniformShape;

    /** values are not missing, and are in the order of the file. */
    ColumnProfile(List<String> values) {
        this.values = Set.copyOf(values);
        this.shapes = values.stream().map(ColumnProfile::getCoarseShape).collect(Collectors.toSet());
        this.forms = values.stream()
                .filter(value -> !FieldShapes.isWord(value))
                .map(ColumnProfile::getForm)
                .collect(Collectors.toSet());
        String firstShape = values.isEmpty() || FieldShapes.isWord(values.getFirst())
                ? null
                : FieldShapes.getShape(values.getFirst());
        long otherCount = this.values.stream()
                .filter(value -> !FieldShapes.getShape(value).equals(firstShape))
                .count();
        // The one exception may be the cell of a second header.
        this.uniformShape = otherCount <= 1 ? firstShape : null;
    }

    boolean hasValue(String cell) {
        return values.contains(cell);
    }

    /** Returns true if the column has a value with the shape of cell, or no value at all. */
    boolean hasShapeOf(String cell) {
        return shapes.isEmpty() || shapes.contains(getCoarseShape(cell));
    }

    /** Returns true if cell is not a word, and the column has a value with its shape. */
    boolean hasCodeLike(String cell) {
        return !FieldShapes.isWord(cell) && shapes.contains(getCoarseShape(cell));
    }

    /** Returns true if the values, apart from one, have the same shape, and are not words. */
    boolean isUniform() {
        return uniformShape != null;
    }

    boolean hasUniformShapeOf(String cell) {
        return uniformShape != null && uniformShape.equals(FieldShapes.getShape(cell));
    }

    /**
     * Returns true if cell is other text followed by a value like those of the column, as "endaccount:7" is. canStartValue
     * limits the indexes in cell at which that value starts.
     */
    boolean hasValueAsSuffix(String cell, IntPredicate canStartValue) {
        return !FieldShapes.isNumber(cell)
                && !forms.contains(getForm(cell))
                && IntStream.range(Math.max(1, cell.length() - KeyValidator.MAX_KEY_BYTES), cell.length())
                        .filter(canStartValue)
                        .anyMatch(start -> forms.contains(getForm(cell.substring(start))));
    }

    /** Returns the shape of cell with its type, or with its length if it has no prefix. */
    private static String getForm(String cell) {
        String shape = FieldShapes.getShape(cell);
        if (FieldShapes.isTypedKey(cell)) {
            return shape + " " + cell.substring(0, cell.indexOf(':'));
        }
        return shape.startsWith(FieldShapes.LABEL) ? shape : shape + " " + cell.length();
    }

    /** The labels c1 and d1 have the same coarse shape, and an integer and a decimal fraction do not. */
    private static String getCoarseShape(String cell) {
        if (FieldShapes.isNumber(cell) && FieldShapes.isAttributeValue(cell)) {
            return "fraction";
        }
        String shape = FieldShapes.getShape(cell);
        return shape.startsWith(FieldShapes.LABEL) ? FieldShapes.LABEL : shape;
    }
}
