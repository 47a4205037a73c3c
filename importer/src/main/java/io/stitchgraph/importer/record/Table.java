package io.stitchgraph.importer.record;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import java.io.IOException;

/** One input that consists of rows and columns. */
public interface Table {
    TableSample getSample();

    String describeFormat();

    /** Throws if the selected columns cannot be read as keys. */
    default void checkMapping(ColumnMapping mapping) throws InputException {}

    /** Passes every data row to mapper. */
    void readRows(RowMapper mapper) throws IOException;
}
