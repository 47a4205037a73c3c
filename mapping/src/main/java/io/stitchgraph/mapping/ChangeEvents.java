package io.stitchgraph.mapping;

import io.stitchgraph.keys.KeyValidator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes what the events of change data capture have besides the values of a current row. */
public final class ChangeEvents {
    /** The fields in which Debezium, Fivetran, PeerDB, Airbyte, Singer, Delta Lake and Snowflake mark a deletion. */
    public static final List<String> DELETION_FIELDS = List.of(
            "__deleted",
            "__op",
            "_fivetran_deleted",
            "_peerdb_is_deleted",
            "_ab_cdc_deleted_at",
            "_sdc_deleted_at",
            "_change_type",
            "metadata$action");

    /** Debezium sends this in place of a wide column that an update has not changed. */
    private static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";

    private ChangeEvents() {}

    /** Returns true if cell, the value of one of {@link #DELETION_FIELDS}, marks a deletion or the state before an update. */
    public static boolean isDeletion(String cell) {
        return Boolean.TRUE.equals(BooleanCells.parseBoolean(cell))
                || List.of("d", "delete", "DELETE", "update_preimage").contains(cell)
                || (cell.length() > 3 && cell.charAt(0) >= '1' && cell.charAt(0) <= '9'); // The time of the deletion.
    }

    /** Returns why cell is no edge type, or null. Keys have their own list of missing-value markers. */
    public static @Nullable String findTypeError(String cell) {
        return cell.equals(UNAVAILABLE_VALUE)
                ? "is " + UNAVAILABLE_VALUE + " instead of a type"
                : KeyValidator.findTypeError(cell);
    }

    /** Returns the text of a reason or a reference, or null if the event does not have it. */
    public static @Nullable String findAvailableText(@Nullable String cell) {
        return UNAVAILABLE_VALUE.equals(cell) ? null : cell;
    }

    /** Returns why a record whose field marks a deletion is not stored. */
    public static String describeDeletion(String field) {
        return "the field '" + field + "' marks these values as deleted, and a deletion neither removes nor unbans;"
                + " filter such events out";
    }
}
