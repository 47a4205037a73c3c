package io.stitchgraph.importer.read;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;

/** Classifies the values in a table's first rows. */
final class FieldShapes {
    static final String LABEL = "label ";

    private static final String WORD = "word";
    private static final String CODE = "code";
    private static final int MIN_DIGITS_IN_CODE = 4;
    private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9][0-9.]*");
    /** type:id, but neither a URL nor a column name with a data type, such as "weight:int". */
    private static final Pattern TYPED_KEY = Pattern.compile(
            "(?is)\\p{L}[^:\\s]*:"
                    + "(?!//|(string|int|long|float|double|boolean|date|datetime|label|type|ignore|(start_|end_)?id(\\(.*)?)$).+");

    private static final Pattern NUMBERED_LABEL = Pattern.compile("(\\p{L}+[ _-]?)[0-9]+");
    /** Its letters are not all hexadecimal digits. */
    private static final Pattern USER_NAME = Pattern.compile("(?![0-9a-f-]{8,}$)\\p{L}\\p{Ll}[\\p{L}._-]*[0-9]+");

    private static final Pattern PLAIN_USER_NAME = Pattern.compile("\\p{L}\\p{Ll}{2,}([._]\\p{L}+)*[0-9]+");
    private static final Pattern ID_PREFIX = Pattern.compile("\\p{L}+[_-]");
    private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false|yes|no");
    private static final Pattern DATE_OR_FRACTION = Pattern.compile(
            "([0-9]{4}[-/][0-9]{2}[-/][0-9]{2}|[0-9]{1,2}[./][0-9]{1,2}[./][0-9]{4})([T ].*)?|[-+$€£]?[0-9]+[.,][0-9]+");

    /** Seconds or milliseconds from 2014 to 2033. */
    private static final Pattern UNIX_TIME = Pattern.compile("1[4-9][0-9]{8}([0-9]{3})?");

    private static final Pattern SPACED_TYPE = Pattern.compile("(?i)[^:]*(addr|street|name|phone|iban)[^:]*:");

    private FieldShapes() {}

    static boolean isNumber(String field) {
        return !field.isEmpty()
                && !Character.isLetter(field.charAt(0))
                && NUMBER.matcher(field).matches();
    }

    static boolean isTypedKey(String field) {
        return field.indexOf(':') > 0 && TYPED_KEY.matcher(field).matches();
    }

    /** Returns true for a number or a typed key, which no well-known header has. */
    static boolean isLiteral(String field) {
        return isNumber(field) || isTypedKey(field);
    }

    static boolean isBoolean(String field) {
        return BOOLEAN.matcher(field).matches();
    }

    static boolean hasDigit(String field) {
        return field.chars().anyMatch(Character::isDigit);
    }

    static boolean isFlag(String field) {
        return field.equals("0") || field.equals("1");
    }

    static boolean isWord(String field) {
        return getShape(field).equals(WORD);
    }

    /** Returns true for a word or a numbered label, such as card1. */
    static boolean canBeName(String field) {
        return isWord(field) || getShape(field).startsWith(LABEL);
    }

    /**
     * Returns true if word can come from the same list as ids, although their shapes differ: a user name without a number,
     * a random id with few digits, or a domain beside addresses.
     */
    static boolean canWordBeIdAmong(String word, List<String> ids) {
        // Ids such as cust_1 and cust_2 are a series, which user names are not.
        boolean isSeries = ids.size() > 1
                && ids.stream().map(PartNames::maskNumbers).distinct().count() == 1;
        Pattern userName = isSeries ? PLAIN_USER_NAME : USER_NAME;
        return !word.contains(" ")
                && ids.stream().anyMatch(id -> userName.matcher(id).matches() || canBeIdBeside(word, id));
    }

    private static boolean canBeIdBeside(String word, String id) {
        Matcher prefix = ID_PREFIX.matcher(id);
        return (prefix.lookingAt() && word.startsWith(prefix.group()))
                || (!StringUtils.isNumeric(id) && !isTypedKey(id) && (hasDigit(word) || word.contains(".")));
    }

    /** Returns true if the codes among values have the length of field, and each of its character classes. */
    static boolean matchesCodes(String field, List<String> values) {
        Set<Integer> characterClasses = values.stream()
                .filter(value ->
                        value.length() == field.length() && getShape(value).equals(CODE))
                .flatMap(code -> code.chars().mapToObj(FieldShapes::getCharacterClass))
                .collect(Collectors.toSet());
        return !field.isEmpty()
                && field.chars().map(FieldShapes::getCharacterClass).allMatch(characterClasses::contains);
    }

    /** Returns the first character of the range with character, or character itself. */
    private static int getCharacterClass(int character) {
        for (String range : List.of("09", "af", "gz", "AF", "GZ")) {
            if (range.charAt(0) <= character && character <= range.charAt(1)) {
                return range.charAt(0);
            }
        }
        return character;
    }

    static boolean isUnixTime(String field) {
        return UNIX_TIME.matcher(field).matches();
    }

    /** Returns true if the type of key is one whose ids usually have spaces, such as "address". */
    static boolean canHaveSpaces(String key) {
        return SPACED_TYPE.matcher(key).lookingAt();
    }

    /** Returns true for a date, a decimal fraction or a boolean. */
    static boolean isAttributeValue(String field) {
        return isBoolean(field) || DATE_OR_FRACTION.matcher(field).matches();
    }

    /** Values from one source of ids usually have the same shape. */
    static String getShape(String field) {
        if (isNumber(field)) {
            return "number";
        }
        if (isTypedKey(field)) {
            return "typed key";
        }
        if (field.indexOf('@') > 0) {
            return "email address";
        }
        Matcher label = NUMBERED_LABEL.matcher(field);
        if (label.matches()) {
            return LABEL + label.group(1);
        }
        return field.chars().filter(Character::isDigit).count() >= MIN_DIGITS_IN_CODE ? CODE : WORD;
    }
}
