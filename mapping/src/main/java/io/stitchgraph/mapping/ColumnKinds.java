package io.stitchgraph.mapping;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The kind of node that a column's name states, in any letter case and with any word separator. */
public final class ColumnKinds {
    public static final String KIND = "(account|acct|card|device|address|user|customer|email|phone)";
    public static final String KEY_WORD =
            "(?:node|vertex|entity|ip|id|key|number|num|no|uuid|hash|token|fingerprint|address)";
    public static final Pattern IDENTIFIER = Pattern.compile(
            "(?:source|src|from|sender|payer|target|dst|destination|dest|to|receiver|recipient|payee|counterparty"
                    + "|billing|shipping)?" + KIND + KEY_WORD + "*");

    /** A kind after any words, as in payment_card_id. The further kinds are no evidence that a column holds the keys to select. */
    private static final Pattern QUALIFIED_IDENTIFIER = Pattern.compile(".*?(" + KIND
            + "|merchant|wallet|session|order|payment|transaction|terminal|store|shop|cookie|browser|bank|product|company|location)"
            + "(?:id|key|number|num|no|uuid|hash|token|fingerprint)+");

    private static final Pattern IP_NAME =
            Pattern.compile("(?i)(.*[ _.-])?ip[ _.-]?(addr(ess)?)?[ _.-]?" + KEY_WORD + "?");

    /** A Neo4j id column, as in ":START_ID" and "owner:END_ID(Account)". */
    public static final Pattern NEO4J_ID = Pattern.compile("(?i)[^:]*:(START_ID|END_ID)(?:\\((.+)\\))?");

    /** A header may start with the marker of a comment. */
    public static final int MAX_NAME_LENGTH = 48;

    private ColumnKinds() {}

    /** Returns the kind of node that a column holds, such as "card" for "card_id" or ":END_ID(Card)", or null. */
    public static @Nullable String findKind(String field) {
        Matcher neo4jId = NEO4J_ID.matcher(field);
        if (neo4jId.matches()) {
            return neo4jId.group(2) == null
                    ? null
                    : neo4jId.group(2).toLowerCase(Locale.ROOT).replace(':', '_');
        }
        Matcher identifier = IDENTIFIER.matcher(normalizeName(field));
        return identifier.matches() ? identifier.group(1).replace("acct", "account") : null;
    }

    /** Like {@link #findKind}, for a column that is known to hold keys. It also knows names such as "ip_id" and "primary_device_id". */
    public static @Nullable String findIdKind(String field) {
        String kind = findKind(field);
        if (kind != null
                || NEO4J_ID.matcher(field).matches()
                || normalizeName(field).isEmpty()) {
            return kind;
        }
        if (IP_NAME.matcher(field).matches()) {
            return "ip";
        }
        Matcher identifier = QUALIFIED_IDENTIFIER.matcher(normalizeName(field));
        return identifier.matches() ? identifier.group(1).replace("acct", "account") : null;
    }

    /** Returns the letters of field in lower case, or "" if field does not have the syntax of a name. */
    public static String normalizeName(String field) {
        Matcher neo4jId = field.indexOf(':') < 0 ? null : NEO4J_ID.matcher(field);
        String name = neo4jId != null && neo4jId.matches() ? neo4jId.group(1) : field;
        if (name.length() > MAX_NAME_LENGTH) {
            return "";
        }
        StringBuilder letters = new StringBuilder();
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            if (Character.isLetter(character)) {
                letters.append(Character.toLowerCase(character));
            } else if ((index == 0 ? "#%:~ " : " _.-").indexOf(character) < 0) {
                return "";
            }
        }
        return letters.toString();
    }
}
