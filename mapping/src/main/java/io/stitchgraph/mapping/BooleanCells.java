package io.stitchgraph.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the cells that hold a boolean or a ban state. */
public final class BooleanCells {
    private static final int MAX_BOOLEAN_LENGTH = 5;

    private BooleanCells() {}

    /** Returns null if cell is not a boolean as a database or a spreadsheet writes it. */
    public static @Nullable Boolean parseBoolean(String cell) {
        return switch (cell.length() > MAX_BOOLEAN_LENGTH ? "" : cell.toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1" -> true;
            case "false", "f", "no", "n", "0" -> false;
            default -> null;
        };
    }

    /** Also reads the booleans of translated spreadsheets, the flags of a data frame with gaps, and a ban's verbs. */
    public static @Nullable Boolean parseBanState(String cell) {
        return switch (cell.toLowerCase(Locale.ROOT)) {
            case "wahr", "vrai", "verdadero", "verdadeiro", "vero", "waar", "ja", "oui", "1.0" -> true;
            case "falsch", "faux", "falso", "onwaar", "nein", "non", "0.0" -> false;
            case "ban", "banned", "block", "blocked" -> true;
            case "unban", "unbanned", "unblock", "unblocked" -> false;
            default -> parseBoolean(cell);
        };
    }
}
