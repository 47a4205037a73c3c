package io.stitchgraph.importer.column;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies one cell by its text. The methods that run for each row use no regular expression. */
public final class FieldShapes {
    private static final int MIN_DIGITS_IN_ID = 4;
    private static final Set<String> DATA_TYPES = Set.of(
            "string int long float double boolean date datetime label type ignore id start_id end_id".split(" ", -1));
    private static final int MAX_DATA_TYPE_LENGTH =
            DATA_TYPES.stream().mapToInt(String::length).max().orElseThrow();
    private static final Pattern DATE_OR_FRACTION = Pattern.compile(
            "([0-9]{4}[-/][0-9]{2}[-/][0-9]{2}|[0-9]{1,2}[./][0-9]{1,2}[./][0-9]{4})([T ].*)?|[-+$€£]?[0-9]+[.,][0-9]+");
    private static final Pattern SPACED_TYPE = Pattern.compile("(?i)[^:]*(addr|street|name|phone|iban)[^:]*:");

    private FieldShapes() {}

    public static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    static int countDigits(String cell) {
        int count = 0;
        for (int index = 0; index < cell.length(); index++) {
            count += isDigit(cell.charAt(index)) ? 1 : 0;
        }
        return count;
    }

    public static boolean hasDigit(String cell) {
        for (int index = 0; index < cell.length(); index++) {
            if (isDigit(cell.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    public static boolean isInteger(String cell) {
        int start = cell.startsWith("-") ? 1 : 0;
        int end = start;
        while (end < cell.length() && isDigit(cell.charAt(end))) {
            end++;
        }
        return end > start && end == cell.length();
    }

    /** Returns true for type:id, but neither for a URL nor for a column name with a data type, such as "weight:int". */
    public static boolean isTypedKey(String cell) {
        int idStart = cell.indexOf(':') + 1;
        if (idStart < 2
                || idStart == cell.length()
                || !Character.isLetter(cell.charAt(0))
                || cell.lastIndexOf(' ', idStart) >= 0
                || cell.startsWith("//", idStart)) {
            return false;
        }
        int end = cell.indexOf('(', idStart);
        return isDigit(cell.charAt(idStart))
                || (end < 0 ? cell.length() : end) - idStart > MAX_DATA_TYPE_LENGTH
                || !DATA_TYPES.contains(
                        cell.substring(idStart, end < 0 ? cell.length() : end).toLowerCase(Locale.ROOT));
    }

    /** Returns true for a value that is no column name: a number, a typed key, an email address or a code. */
    public static boolean isLiteral(String cell) {
        return (!cell.isEmpty() && isDigit(cell.charAt(0)))
                || isInteger(cell)
                || cell.indexOf('@') > 0
                || isTypedKey(cell)
                || (countDigits(cell) >= MIN_DIGITS_IN_ID && cell.indexOf(' ') < 0);
    }

    /** Returns true for text that has no digit and is no literal. */
    public static boolean isWord(String cell) {
        return !hasDigit(cell) && !isLiteral(cell);
    }

    /** Returns the letters with which an id such as acct_1x7 or u17 states its kind, or "". */
    public static String findKindTag(String id) {
        int end = 0;
        while (end < id.length() && Character.isLetter(id.charAt(end))) {
            end++;
        }
        boolean hasSeparator = end < id.length() && "_-".indexOf(id.charAt(end)) >= 0;
        return end > 0 && (hasSeparator ? hasDigit(id) : end < id.length() && countDigits(id) == id.length() - end)
                ? id.substring(0, end)
                : "";
    }

    public static boolean isDateOrFraction(String cell) {
        return DATE_OR_FRACTION.matcher(cell).matches();
    }

    /** Returns true for seconds or milliseconds from 2014 to 2033. */
    static boolean isUnixTime(String cell) {
        return (cell.length() == 10 || cell.length() == 13)
                && isInteger(cell)
                && cell.charAt(0) == '1'
                && cell.charAt(1) >= '4';
    }

    /** Returns true if the type of key is one whose ids usually have spaces, such as "address". */
    public static boolean canHaveSpaces(String key) {
        return SPACED_TYPE.matcher(key).lookingAt();
    }
}
