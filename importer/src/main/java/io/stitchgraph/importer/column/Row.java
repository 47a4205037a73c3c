package io.stitchgraph.importer.column;

import java.util.List;
import java.util.Map;

/**
 * The fields of one row of a table, and the number of the line on which it starts.
 *
 * @param otherFields the values of a ban list's JSON line that are in no column, by their paths in lower case, such as "case.status"
 */
public record Row(long lineNumber, List<String> fields, Map<String, String> otherFields) {
    public Row(long lineNumber, List<String> fields) {
        this(lineNumber, fields, Map.of());
    }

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
