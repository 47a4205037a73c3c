package io.stitchgraph.mapping;

import org.jspecify.annotations.Nullable;

/** A column that is linked to a row's source, with the prefix of its keys and the type of its edges. */
public record Link(
        String column, @Nullable String prefix, @Nullable String type) {
    /** Parses COLUMN[,PREFIX[,TYPE]], and ignores spaces beside a comma. */
    public static Link parse(String text) {
        String[] parts = text.strip().split("\\s*,\\s*", 3);
        return new Link(parts[0], parts.length > 1 ? parts[1] : null, parts.length > 2 ? parts[2] : null);
    }
}
