package io.stitchgraph.importer.column;

import java.util.List;

/** The fields of one row of a table, and the number of the line on which it starts. */
public record Row(long lineNumber, List<String> fields) {
    /** Returns the field at index, or "" if the row is shorter. */
    public String getField(int index) {
        return index < fields.size() ? fields.get(index) : "";
    }

    /** Returns the number of fields, without trailing empty ones. */
    public int getWidth() {
        int width = fields.size();
        while (width > 0 && fields.get(width - 1).isEmpty()) {
            width--;
        }
        return width;
    }
}
