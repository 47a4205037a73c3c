package io.stitchgraph.mapping;

import java.util.Locale;
import org.apache.commons.lang3.StringUtils;

/** Normalizes the names of columns, so that card_id matches cardId. */
public final class ColumnWords {
    private static final String WORD_SEPARATORS = " \t\n_-#%";

    private ColumnWords() {}

    /** Returns field in lower case and without word separators. */
    public static String joinWords(String field) {
        return StringUtils.replaceChars(field, WORD_SEPARATORS, "").toLowerCase(Locale.ROOT);
    }
}
