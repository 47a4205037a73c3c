package io.stitchgraph.importer.record;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.column.ColumnMapping;
import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.ColumnRules;
import io.stitchgraph.importer.column.FieldShapes;
import io.stitchgraph.importer.column.IdSpaces;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.Row;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.mapping.BooleanCells;
import io.stitchgraph.mapping.ChangeEvents;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.RowLinker;
import io.stitchgraph.mapping.TypeCells;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a table into edges or ban changes. */
public final class RowMapper {
    private final ColumnMapping mapping;
    private final KeyColumn[] keys;
    private final TableSample table;
    private final List<Integer> deletionIndexes;
    private final IdSpaces.RowCheck idCheck;
    private final ColumnRules columnRules;
    private final InputOptions options;
    private final RecordSink sink;

    public RowMapper(
            TableSample table,
            ColumnMapping mapping,
            IdSpaces.RowCheck idCheck,
            InputOptions options,
            RecordSink sink) {
        this.columnRules = new ColumnRules(table, mapping, options);
        this.table = table;
        this.deletionIndexes =
                table.findColumns(name -> ChangeEvents.DELETION_FIELDS.contains(name.toLowerCase(Locale.ROOT)));
        this.idCheck = idCheck;
        this.mapping = mapping;
        this.keys = mapping.keys().toArray(KeyColumn[]::new);
        this.options = options;
        this.sink = sink;
    }

    public ColumnMapping getMapping() {
        return mapping;
    }

    public boolean readsColumn(int index) {
        return mapping.usesColumn(index)
                || deletionIndexes.contains(index)
                || idCheck.readsColumn(index)
                || columnRules.readsEveryColumn();
    }

    /** Returns the one edge of row if the rules for keys and types accept it, and otherwise null. Thread-safe. */
    public @Nullable Edge findValidEdge(Row row) {
        return mapping.isBanList() || options.skipsMissingCells()
                ? null
                : sink.findValidEdge(getKey(row, keys[0]), getKey(row, keys[1]), getType(row, keys[1]));
    }

    public void acceptRow(Row row) throws IOException {
        acceptRow(row, null);
    }

    /** validEdge is null, or the result of {@link #findValidEdge}. */
    public void acceptRow(Row row, @Nullable Edge validEdge) throws IOException {
        for (int index : deletionIndexes) {
            if (ChangeEvents.isDeletion(row.getField(index))) {
                rejectRow(row, ChangeEvents.describeDeletion(table.getName(index)));
                return;
            }
        }
        idCheck.checkRow(row);
        columnRules.addRow(row);
        if (validEdge != null) {
            sink.acceptValidEdge(validEdge);
        } else if (mapping.isBanList()) {
            acceptBanChange(row);
        } else if (options.skipsMissingCells()) {
            acceptPresentCells(row);
        } else {
            sink.acceptEdge(row.lineNumber(), getKey(row, keys[0]), getKey(row, keys[1]), getType(row, keys[1]));
        }
    }

    /** Follows the last row. Throws if a whole column is not what the mapping takes it for. */
    public void checkColumns() throws InputException {
        columnRules.checkColumns();
    }

    /** Receives a header that no option has stated. One with a name such as node or account_id is beyond doubt. */
    public void acceptDetectedHeader(Row header) {
        if (mapping.isBanList() && header.fields().stream().noneMatch(ColumnNames::isUnambiguousKeyName)) {
            sink.addHeaderKey(header.lineNumber(), getKey(header, keys[0]));
        }
    }

    public void rejectRow(Row row, String reason) throws InputException {
        sink.rejectRow(row.lineNumber(), reason);
    }

    private void acceptPresentCells(Row row) throws IOException {
        RowLinker.linkCells(keys, row::getField, options.getValidator(), new RowLinker.Listener<IOException>() {
            @Override
            public void handleMissingCell() {
                sink.countMissingCell();
            }

            @Override
            public boolean checkKey(KeyColumn column, String key) throws IOException {
                return sink.checkKey(row.lineNumber(), "column " + (column.index() + 1), key);
            }

            @Override
            public void acceptEdge(String source, String target, KeyColumn targetColumn) throws IOException {
                sink.acceptCheckedKeys(row.lineNumber(), source, target, getType(row, targetColumn));
            }
        });
    }

    private void acceptBanChange(Row row) throws IOException {
        String node = getKey(row, keys[0]);
        Boolean isBanned = mapping.valueIndex() == ColumnMapping.NONE
                ? Boolean.TRUE
                : BooleanCells.parseBanState(row.getField(mapping.valueIndex()));
        if (options.skipsMissingCells() && options.isMissing(node)) {
            sink.countMissingCell();
        } else if (isBanned == null) {
            rejectRow(row, "column " + (mapping.valueIndex() + 1) + " must be true or false, yes or no, or 1 or 0");
        } else {
            checkPrefix(row, node);
            sink.acceptBanChange(
                    row.lineNumber(),
                    new BanChange(
                            node,
                            isBanned,
                            0,
                            getNoteText(row, mapping.reasonIndex(), options.reasonColumn, "reason"),
                            getNoteText(row, mapping.referenceIndex(), options.referenceColumn, "reference"),
                            null,
                            null));
        }
    }

    /** Beside prefixes for edges, a node without one of them may be the bare id of a node of those edges. */
    private void checkPrefix(Row row, String node) throws InputException {
        if (!options.isBanList
                && options.changesKeys()
                && !options.isMissing(node)
                && !(FieldShapes.isTypedKey(node) && options.hasPrefixOf(node))) {
            throw new InputException(
                    row.lineNumber(),
                    "the prefixes of edges do not apply to a ban list, and the node '" + node + "' has none of them;"
                            + " import the list first, in a run of its own, with --bans and any --node-prefix it needs");
        }
    }

    /** The first lines of JSON Lines may lack the field defaultName, which then has no column. */
    private static @Nullable String getNoteText(Row row, int index, @Nullable String option, String defaultName) {
        String text = index != ColumnMapping.NONE
                ? row.getField(index)
                : option == null ? row.otherFields().get(defaultName) : null;
        return BanOptions.normalizeText(ChangeEvents.findAvailableText(text));
    }

    private static String getKey(Row row, KeyColumn column) {
        return column.createKey(row.getField(column.index()));
    }

    private @Nullable String getType(Row row, KeyColumn target) {
        if (target.edgeType() != null) {
            return target.edgeType();
        }
        String type = mapping.valueIndex() == ColumnMapping.NONE ? "" : row.getField(mapping.valueIndex());
        return TypeCells.isMissing(type) ? options.type : type;
    }
}
