package io.stitchgraph.importer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.file.Unpacker;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.importer.record.RowMapper;
import io.stitchgraph.importer.record.Table;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReadStore;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * A Parquet file as a table of text. A field of a struct is the column "struct.field", a null is an empty cell, and the
 * line number of a row is its position from 1.
 */
public final class ParquetTable implements Table {
    /** The last byte of a footer's length, and the magic numbers that end one file and start the next. */
    private static final String FILE_BOUNDARY = "\0PAR1PAR1";

    private final Path file;
    private final List<ColumnDescriptor> columns;
    private final TableSample sample;

    public ParquetTable(Path file, InputOptions options) throws IOException {
        this.file = file;
        try (ParquetFileReader reader = openReader(file)) {
            columns = reader.getFileMetaData().getSchema().getColumns();
        }
        // The library finds a column's pages by its path.
        Set<List<String>> paths = new HashSet<>();
        for (ColumnDescriptor column : columns) {
            if (!paths.add(List.of(column.getPath()))) {
                throw new IOException("the Parquet file has two columns named '" + String.join(".", column.getPath())
                        + "'; rename or drop one");
            }
        }
        List<Row> rows = new ArrayList<>();
        try (Cursor cursor = new Cursor(index -> columns.get(index).getMaxRepetitionLevel() == 0)) {
            while (rows.size() < InputText.SAMPLE_LINE_COUNT && cursor.hasRow()) {
                rows.add(cursor.readRow());
            }
        }
        List<String> names = columns.stream()
                .map(column -> String.join(".", column.getPath()))
                .toList();
        sample = new TableSample(new Row(1, names), rows, names.size(), options::isMissing);
    }

    @Override
    public TableSample getSample() {
        return sample;
    }

    @Override
    public String describeFormat() {
        return "Parquet";
    }

    @Override
    public void checkMapping(ColumnMapping mapping) throws InputException {
        for (int index = 0; index < columns.size(); index++) {
            PrimitiveTypeName type = columns.get(index).getPrimitiveType().getPrimitiveTypeName();
            if (mapping.usesColumn(index) && columns.get(index).getMaxRepetitionLevel() > 0) {
                throw sample.createError(sample.describeColumn(index) + " is a list; write one row for each element");
            }
            if (mapping.requiresExactValue(index)
                    && (type == PrimitiveTypeName.DOUBLE || type == PrimitiveTypeName.FLOAT)) {
                throw sample.createError(sample.describeColumn(index) + " has the type " + type
                        + ", which rounds long ids; save it as strings or as integers");
            }
            if (mapping.isKeyColumn(index) && type == PrimitiveTypeName.BOOLEAN) {
                throw sample.createError(sample.describeColumn(index) + " holds booleans instead of keys");
            }
        }
    }

    @Override
    public void readRows(RowMapper mapper) throws IOException {
        checkNotConcatenated(file);
        try (Cursor cursor = new Cursor(
                index -> mapper.readsColumn(index) && columns.get(index).getMaxRepetitionLevel() == 0)) {
            while (cursor.hasRow()) {
                mapper.acceptRow(cursor.readRow());
            }
        }
    }

    /** The library would apply the last file's footer to the first file's pages. */
    private static void checkNotConcatenated(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            String window = "";
            byte[] buffer = new byte[Unpacker.BUFFER_SIZE];
            for (int count = stream.read(buffer); count >= 0; count = stream.read(buffer)) {
                window = StringUtils.right(window, FILE_BOUNDARY.length()) + new String(buffer, 0, count, ISO_8859_1);
                if (window.contains(FILE_BOUNDARY)) {
                    throw new IOException(
                            "several Parquet files are concatenated; pass each as an argument of its own");
                }
            }
        }
    }

    private static ParquetFileReader openReader(Path file) throws IOException {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new ParquetCodecs())
                .usePageChecksumVerification()
                .build();
        try {
            return ParquetFileReader.open(new LocalInputFile(file), options);
        } catch (RuntimeException e) {
            throw createDecodingError(e);
        }
    }

    /** The library reports damaged files with unchecked exceptions of many classes. */
    private static IOException createDecodingError(RuntimeException cause) {
        return new IOException("cannot decode the Parquet file: " + cause.getMessage(), cause);
    }

    private static String readCell(ColumnReader reader) {
        PrimitiveType type = reader.getDescriptor().getPrimitiveType();
        if (reader.getCurrentDefinitionLevel() < reader.getDescriptor().getMaxDefinitionLevel()) {
            return "";
        }
        String text = switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> Boolean.toString(reader.getBoolean());
            case INT32 -> type.stringifier().stringify(reader.getInteger());
            case INT64 -> type.stringifier().stringify(reader.getLong());
            case FLOAT -> Float.toString(reader.getFloat());
            case DOUBLE -> Double.toString(reader.getDouble());
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> formatBinary(type, reader.getBinary());
        };
        // The scale belongs to the column's type, so the id 5001 is stored as 5001.000000000.
        return type.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.DecimalLogicalTypeAnnotation
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text;
    }

    /** Some writers store strings without an annotation. Bytes that are not UTF-8 get a mark that no key accepts. */
    private static String formatBinary(PrimitiveType type, Binary value) {
        LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
        if (annotation != null && !(annotation instanceof LogicalTypeAnnotation.StringLogicalTypeAnnotation)) {
            return type.stringifier().stringify(value);
        }
        String text = value.toStringUsingUTF8();
        boolean isValid = text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(UTF_8), value.getBytes());
        return isValid ? text : RecordSink.DECODING_ERROR_MARK;
    }

    /** Reads the selected columns of each row. The other cells are empty. It holds one row group in memory. */
    private final class Cursor implements AutoCloseable {
        private final ParquetFileReader reader = openReader(file);
        private final int[] indexes;
        private final List<ColumnReader> columnReaders = new ArrayList<>();
        private long remainingRowCount;
        private long rowNumber;

        Cursor(IntPredicate isSelected) throws IOException {
            indexes = IntStream.range(0, columns.size()).filter(isSelected).toArray();
            reader.setRequestedSchema(
                    IntStream.of(indexes).mapToObj(columns::get).toList());
        }

        boolean hasRow() throws IOException {
            try {
                while (remainingRowCount == 0) {
                    PageReadStore rowGroup = reader.readNextRowGroup();
                    if (rowGroup == null) {
                        return false;
                    }
                    openColumns(rowGroup);
                }
                return true;
            } catch (RuntimeException e) {
                throw createDecodingError(e);
            }
        }

        Row readRow() throws IOException {
            String[] cells = new String[columns.size()];
            Arrays.fill(cells, "");
            try {
                for (int position = 0; position < indexes.length; position++) {
                    cells[indexes[position]] = readCell(columnReaders.get(position));
                    columnReaders.get(position).consume();
                }
            } catch (RuntimeException e) {
                throw createDecodingError(e);
            }
            remainingRowCount--;
            return new Row(++rowNumber, Arrays.asList(cells));
        }

        private void openColumns(PageReadStore rowGroup) {
            FileMetaData metadata = reader.getFileMetaData();
            ColumnReadStore store = new ColumnReadStoreImpl(
                    new NonEmptyPages(rowGroup),
                    new DummyRecordConverter(metadata.getSchema()).getRootConverter(),
                    metadata.getSchema(),
                    metadata.getCreatedBy());
            columnReaders.clear();
            for (int index : indexes) {
                columnReaders.add(store.getColumnReader(columns.get(index)));
            }
            remainingRowCount = rowGroup.getRowCount();
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }
}
