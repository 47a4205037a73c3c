package io.stitchgraph.mapping;

import org.jspecify.annotations.Nullable;

/**
 * A column of keys.
 *
 * @param prefix null if no option gives one
 * @param edgeType the type of the edges that end at this column, or null for the row's type
 */
public record KeyColumn(
        int index, @Nullable String prefix, @Nullable String edgeType) {
    /** Returns why prefix is refused, or null. */
    public static @Nullable String findPrefixError(String prefix) {
        return prefix.isEmpty() || prefix.indexOf(':') == prefix.length() - 1
                ? null
                : "the prefix '" + prefix + "' must end with its only colon, as 'account:' does";
    }

    public String createKey(String cell) {
        return prefix == null ? cell : prefix.concat(cell);
    }
}
