package io.stitchgraph.cli.importer;

import java.util.Locale;
import java.util.regex.Pattern;

/** Recognizes common column names, in any letter case and with any word separator. */
final class ColumnNames {
    private static final String ENTITY =
            "(node|vertex|account|acct|card|device|address|user|customer|merchant|entity|email|phone|ip|name|key|id|number)";
    private static final Pattern SOURCE = Pattern.compile("(source|src|from|start)" + ENTITY + "*");
    private static final Pattern TARGET = Pattern.compile("(target|dst|dest|destination|to|end)" + ENTITY + "*");
    private static final Pattern TYPE = Pattern.compile("(edge)?type");
    private static final Pattern KEY = Pattern.compile("(sender|receiver|payer|payee)?" + ENTITY + "*");
    private static final Pattern NAME_SYNTAX = Pattern.compile("[#:]? ?[A-Za-z][A-Za-z _.-]{0,40}");

    private ColumnNames() {}

    /** "start" and "end" alone usually name times, so they count only with a suffix, as in ":START_ID". */
    static boolean isSourceName(String field) {
        return matchesName(SOURCE, field) && !field.equalsIgnoreCase("start");
    }

    static boolean isTargetName(String field) {
        return matchesName(TARGET, field) && !field.equalsIgnoreCase("end");
    }

    static boolean isTypeName(String field) {
        return matchesName(TYPE, field);
    }

    /** Returns true for a name that a column of keys is likely to have, such as "account_id". */
    static boolean isKeyName(String field) {
        return matchesName(KEY, field) || isSourceName(field) || isTargetName(field);
    }

    private static boolean matchesName(Pattern pattern, String field) {
        String name = field.strip();
        return NAME_SYNTAX.matcher(name).matches()
                && pattern.matcher(name.replaceAll("[^A-Za-z]", "").toLowerCase(Locale.ROOT))
                        .matches();
    }
}
