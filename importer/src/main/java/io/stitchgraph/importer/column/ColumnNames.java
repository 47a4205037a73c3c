package io.stitchgraph.importer.column;

import static io.stitchgraph.mapping.ColumnKinds.IDENTIFIER;
import static io.stitchgraph.mapping.ColumnKinds.KEY_WORD;
import static io.stitchgraph.mapping.ColumnKinds.KIND;
import static io.stitchgraph.mapping.ColumnKinds.MAX_NAME_LENGTH;
import static io.stitchgraph.mapping.ColumnKinds.findKind;
import static io.stitchgraph.mapping.ColumnKinds.normalizeName;

import io.stitchgraph.mapping.ColumnKinds;
import io.stitchgraph.mapping.ColumnWords;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** What a column's name states, in any letter case and with any word separator. */
public final class ColumnNames {
    private static final String ROLE_SUFFIX = "(?:" + KIND + "|name|" + KEY_WORD + ")*";
    private static final Pattern SOURCE = Pattern.compile("(source|src|from|start|sender|payer)" + ROLE_SUFFIX);
    private static final Pattern TARGET =
            Pattern.compile("(target|dst|destination|dest|to|end|receiver|recipient|payee)" + ROLE_SUFFIX);
    private static final Map<String, List<String>> TARGET_ROLES_BY_SOURCE_ROLE = Map.of(
            "source", List.of("target", "destination", "dest"),
            "src", List.of("dst", "dest", "target"),
            "from", List.of("to"),
            "start", List.of("end"),
            "sender", List.of("receiver", "recipient"),
            "payer", List.of("payee"));
    private static final Pattern GENERIC_KEY = Pattern.compile("(node|vertex|entity|ip|key)" + KEY_WORD + "*");
    private static final Pattern ATTRIBUTE = Pattern.compile("(edge)?type|weight|amount|timestamp");
    private static final Pattern KIND_QUALIFIER =
            Pattern.compile("(source|src|from|start|target|dst|dest|to|end)" + "(node)?(type|kind|labels?)");

    /** Names such as "accountid", which are no ordinary words. Sets keep patterns off the path of each row. */
    private static final Set<String> COMPOUND_NAMES = splitWords(
                    "account acct card device address user customer email phone merchant node source target")
            .flatMap(kind -> splitWords("id key number uuid hash token").map(kind::concat))
            .collect(Collectors.toUnmodifiableSet());

    private static final Set<String> SIMPLE_NAMES = splitWords("account card device address user customer email phone"
                    + " node id username source src from sender target dst to receiver banned isbanned")
            .collect(Collectors.toUnmodifiableSet());

    private static final Pattern ID_WORD = Pattern.compile("(?i)(" + KIND + "|" + KEY_WORD
            + "|(user|nick|host)?name|login|handle|(merchant|seller|client|member|wallet)(id)?|addr|code|g?uid)s?");

    /** A domain can end in .id or .no, so a dot separates no words. A user name can end in a word for a person. */
    private static final Pattern LAST_ID_WORD = Pattern.compile(
            "((.*[ _-]|\\p{L}*\\p{Ll}(?=\\p{Lu}))(?!(?i)(user|account|member|client|customer|merchant|seller|wallet)$))?"
                    + ID_WORD.pattern());

    private static final Pattern BANNED = Pattern.compile("(is)?banned");
    private static final Pattern KNOWN = Pattern.compile(Stream.of(SOURCE, TARGET, IDENTIFIER, GENERIC_KEY, BANNED)
            .map(Pattern::pattern)
            .collect(Collectors.joining("|")));

    private ColumnNames() {}

    public static boolean hasName(String field, String name) {
        return field.strip().equalsIgnoreCase(name.strip());
    }

    /** Returns true if the names differ at most in letter case and word separators, as "Card ID" and "card_id" do. */
    public static boolean hasSameWords(String field, String name) {
        return ColumnWords.joinWords(field).equals(ColumnWords.joinWords(name));
    }

    static boolean isSourceName(String field) {
        return SOURCE.matcher(normalizeName(field)).matches();
    }

    static boolean isTargetName(String field) {
        return TARGET.matcher(normalizeName(field)).matches();
    }

    /** Returns true for names that belong together, such as "src" and "dst". */
    static boolean isRolePair(String sourceField, String targetField) {
        Matcher source = SOURCE.matcher(normalizeName(sourceField));
        Matcher target = TARGET.matcher(normalizeName(targetField));
        return source.matches()
                && target.matches()
                && TARGET_ROLES_BY_SOURCE_ROLE
                        .getOrDefault(source.group(1), List.of())
                        .contains(target.group(1));
    }

    /** "from" and "start" without a suffix also name the start of a period or a range. */
    static boolean canNameRange(String field) {
        return hasName(field, "from") || hasName(field, "start");
    }

    static boolean isTypeName(String field) {
        return List.of("type", "edgetype").contains(normalizeName(field)) || hasName(field, "~label");
    }

    public static boolean isNoteName(String field) {
        return hasName(field, "reason") || hasName(field, "reference");
    }

    public static boolean isBannedName(String field) {
        return BANNED.matcher(normalizeName(field)).matches();
    }

    /** Returns true for a property of an edge, which is never a key. */
    static boolean isAttributeName(String field) {
        return ATTRIBUTE.matcher(normalizeName(field)).matches();
    }

    /** Returns true for a name such as "source_type", whose column gives the kind of each id in another column. */
    static boolean isKindQualifierName(String field) {
        return KIND_QUALIFIER.matcher(normalizeName(field)).matches();
    }

    /** Returns true for a name such as "account_id" or "node". */
    public static boolean isKeyName(String field) {
        return findKind(field) != null
                || GENERIC_KEY.matcher(normalizeName(field)).matches();
    }

    /** Like isKeyName, but false for a word such as "user", which may be an id. */
    public static boolean isUnambiguousKeyName(String field) {
        return isKeyName(field) && !isBareKind(field);
    }

    public static boolean isKnownName(String field) {
        String name = normalizeName(field);
        return !name.isEmpty() && KNOWN.matcher(name).matches();
    }

    /** Returns true for a name such as "account_id", "id", "merchantId" or "username". */
    public static boolean canNameNodes(String field) {
        return isKeyName(field)
                || (field.length() <= MAX_NAME_LENGTH
                        && LAST_ID_WORD.matcher(field).matches());
    }

    /** Returns true for a name such as "device", whose column may hold categories instead of ids. */
    static boolean isBareKind(String field) {
        return field.equalsIgnoreCase(findKind(field));
    }

    /** words is a result of {@link ColumnWords#joinWords}. */
    public static boolean isCommonName(String words) {
        return SIMPLE_NAMES.contains(words) || isCompoundName(words);
    }

    /** words is a result of {@link ColumnWords#joinWords}. */
    public static boolean isCompoundName(String words) {
        return COMPOUND_NAMES.contains(words);
    }

    private static Stream<String> splitWords(String text) {
        return Stream.of(StringUtils.split(text));
    }

    public static boolean isNeo4jId(String field) {
        return ColumnKinds.NEO4J_ID.matcher(field).matches();
    }
}
