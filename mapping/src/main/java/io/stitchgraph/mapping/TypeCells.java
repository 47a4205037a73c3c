package io.stitchgraph.mapping;

/** Reads the cells that hold an edge's type. */
public final class TypeCells {
    private TypeCells() {}

    /** Returns true for an empty cell, and for the text that a database or a data frame writes for one. */
    public static boolean isMissing(String cell) {
        return cell.isEmpty()
                || cell.equalsIgnoreCase("null")
                || cell.equalsIgnoreCase("nan")
                || cell.equals("None")
                || cell.equals("\\N");
    }
}
