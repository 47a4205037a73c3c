package io.stitchgraph.importer.read;

import java.io.IOException;

/** One input that consists of rows and columns. */
interface Table {
    TableSample getSample();

    String describeFormat();

    /** Throws if the selected columns cannot be read as keys. */
    default void checkMapping(ColumnMapping mapping) throws InputException {}

    /** Passes every data row to mapper. */
    void readRows(RowMapper mapper) throws IOException;
}
