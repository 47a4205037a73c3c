package io.stitchgraph.importer.format;

import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.jspecify.annotations.Nullable;

/** A Parquet row group without its pages of no rows, from which the library's column reader would try to read a value. */
record NonEmptyPages(PageReadStore rowGroup) implements PageReadStore {
    @Override
    public PageReader getPageReader(ColumnDescriptor column) {
        PageReader pages = rowGroup.getPageReader(column);
        return new PageReader() {
            @Override
            public DictionaryPage readDictionaryPage() {
                return pages.readDictionaryPage();
            }

            @Override
            public long getTotalValueCount() {
                return pages.getTotalValueCount();
            }

            @Override
            public @Nullable DataPage readPage() {
                DataPage page = pages.readPage();
                while (page != null && page.getValueCount() == 0) {
                    page = pages.readPage();
                }
                return page;
            }
        };
    }

    @Override
    public long getRowCount() {
        return rowGroup.getRowCount();
    }
}
