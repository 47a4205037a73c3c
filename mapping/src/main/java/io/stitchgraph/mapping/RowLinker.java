package io.stitchgraph.mapping;

import io.stitchgraph.keys.KeyValidator;
import java.util.function.IntFunction;

/** Selects the edges of a row whose key cells may be missing. */
public final class RowLinker {
    /** Receives the outcome for each key column of a row. */
    public interface Listener<E extends Exception> {
        default void handleMissingCell() {}

        /** Returns true if key is valid, and otherwise reports it. */
        boolean checkKey(KeyColumn column, String key) throws E;

        void acceptEdge(String source, String target, KeyColumn targetColumn) throws E;
    }

    private RowLinker() {}

    /** Links the first valid cell to the later ones, so a row without its source stays connected. */
    public static <E extends Exception> void linkCells(
            KeyColumn[] columns, IntFunction<String> cellsByIndex, KeyValidator validator, Listener<E> listener)
            throws E {
        String source = null;
        for (KeyColumn column : columns) {
            String key = column.createKey(cellsByIndex.apply(column.index()));
            if (validator.hasPlaceholderId(key)) {
                listener.handleMissingCell();
            } else if (listener.checkKey(column, key)) {
                if (source == null) {
                    source = key;
                } else {
                    listener.acceptEdge(source, key, column);
                }
            }
        }
    }
}
