package io.stitchgraph.mapping;

import io.stitchgraph.keys.KeyValidator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys that a cluster would accept, but that a spreadsheet, a program or an option has probably altered. Such a
 * key is another node than the one that checks name, and a rounded number is one node for many ids.
 */
public final class KeySpelling {
    /** The reason applies to any input, and the remedy to a file that is imported. */
    public record Defect(String reason, String remedy) {}

    /** 4.11111E+15, 216.0, and 1,001 with any separator of thousands. */
    private static final Pattern FORMATTED_NUMBER = Pattern.compile("-?([0-9]([.,][0-9]+[eE]\\+?|[eE]\\+)[0-9]+"
            + "|[0-9]+[.,]0+|[0-9]{1,3}([,.'\\u2019\\u00A0\\u2009\\u202F][0-9]{3})+([.,]0+)?)");

    private static final String NUMBER_SEPARATORS = ".,+'\u2019\u00A0\u2009\u202F";
    private static final int IP_ADDRESS_DOT_COUNT = 3;

    /** The no-break spaces, the zero-width space and the byte-order mark. */
    private static final String INVISIBLE_CHARACTERS = "\u00A0\u2007\u202F\u200B\uFEFF";

    /** The byte-order mark of UTF-8, after a program has read it as Latin-1. */
    private static final String MISDECODED_BYTE_ORDER_MARK = "\u00EF\u00BB\u00BF";

    private static final String OPENING_CHARACTERS = "([{<\"'`\u201C\u2018";
    private static final String CLOSING_CHARACTERS = ")]}>\"'`\u201D\u2019";
    private static final int BRACED_GUID_LENGTH = 38;
    private static final int MIN_FILLER_LENGTH = 3;

    private KeySpelling() {}

    /** Returns the defect of key, which is not blank, or null. isPrefix accepts the configured prefixes. */
    public static @Nullable Defect findDefect(String key, Predicate<String> isPrefix) {
        int idStart = key.indexOf(':') + 1;
        String id = key.substring(idStart);
        if (isFormattedNumber(id)) {
            return new Defect(
                    "a key is a formatted number (like 4.1E+15, 216.0 or 1,001) and would not match the original id",
                    "save its column as text or as integers");
        }
        if (id.equalsIgnoreCase("false") || id.equalsIgnoreCase("true")) {
            return new Defect(
                    "a key is a boolean",
                    "leave the cell empty if the value is missing, pass --bans if it is a ban state");
        }
        if (id.length() >= MIN_FILLER_LENGTH
                && "#-=".indexOf(id.charAt(0)) >= 0
                && StringUtils.containsOnly(id, id.charAt(0))) {
            return new Defect(
                    "a key is a ruler, or a spreadsheet's sign for a column that is too narrow", "correct the line");
        }
        if (id.equals("Loading...") || id.startsWith("Err:5")) {
            return new Defect(
                    "a key is the text of a spreadsheet's formula that has no result",
                    "recalculate it or empty the cell");
        }
        if (isPadded(key) || isPadded(id)) {
            return new Defect("a key or its id starts or ends with a space or an invisible character", "remove it");
        }
        if (id.startsWith("\\") || id.endsWith("\\")) {
            return new Defect(
                    "a key starts or ends with a backslash",
                    "pass --backslash-escapes if it escapes the next character");
        }
        if (hasSyntaxAtEnd(id) || (idStart > 0 && OPENING_CHARACTERS.indexOf(key.charAt(0)) >= 0)) {
            return new Defect(
                    "a key starts or ends with a quote or a bracket, as a list or a literal like b'7' does",
                    key.startsWith("'") || id.startsWith("'")
                            ? "pass --quote \"'\" if the file quotes its fields so"
                            : "write one bare id in each cell");
        }
        if (",;|".indexOf(id.charAt(id.length() - 1)) >= 0 && id.indexOf(' ') < 0) {
            return new Defect("a key ends with a delimiter", "remove it");
        }
        if (!StringUtils.isAsciiPrintable(key)) {
            if (StringUtils.containsAny(key, INVISIBLE_CHARACTERS) || key.contains(MISDECODED_BYTE_ORDER_MARK)) {
                return new Defect(
                        "a key has a no-break space, a zero-width space or a byte-order mark", "replace or remove it");
            }
            if (StringUtils.isNumeric(id) && !StringUtils.isAsciiPrintable(id)) {
                return new Defect("a key is a number with digits other than 0 to 9", "write it in ASCII");
            }
        }
        if (idStart > 0 && key.regionMatches(idStart, key, 0, idStart) && isPrefix.test(key.substring(0, idStart))) {
            return new Defect(
                    "a key has its prefix twice", "omit the prefix option if the values have the prefix already");
        }
        return null;
    }

    private static boolean isPadded(String text) {
        return KeyValidator.stripPadding(text).length() < text.length();
    }

    /** A pair among words is text, as in "(030) 1234" and "Unit 4(b)", but not "Ann <a@b>". So are the braces of a GUID. */
    private static boolean hasSyntaxAtEnd(String id) {
        int last = id.length() - 1;
        int closing = CLOSING_CHARACTERS.indexOf(id.charAt(last));
        if (closing >= 0) {
            int start = id.indexOf(OPENING_CHARACTERS.charAt(closing));
            boolean isGuid = id.length() == BRACED_GUID_LENGTH
                    && id.startsWith("{")
                    && StringUtils.containsOnly(id.substring(1, last), "0123456789abcdefABCDEF-");
            if (isGuid || start == last || id.lastIndexOf(' ', start) < 0 || (id.endsWith(">") && id.contains("@"))) {
                return !isGuid;
            }
        }
        return OPENING_CHARACTERS.indexOf(id.charAt(0)) >= 0 && !(id.startsWith("(") && id.indexOf(')') > 0);
    }

    /** Only a number with a separator reaches the pattern, and an IP address does not. */
    private static boolean isFormattedNumber(String id) {
        int separatorCount = 0;
        int dotCount = 0;
        for (int index = 0; index < id.length(); index++) {
            char character = id.charAt(index);
            if (character >= '0' && character <= '9') {
                continue;
            }
            if (index > 0 && NUMBER_SEPARATORS.indexOf(character) >= 0) {
                separatorCount++;
                dotCount += character == '.' ? 1 : 0;
            } else if (index == 0 ? character != '-' : (character != 'e' && character != 'E')) {
                return false;
            }
        }
        return separatorCount > 0
                && !(dotCount == IP_ADDRESS_DOT_COUNT && separatorCount == dotCount && hasOnlyOctets(id))
                && FORMATTED_NUMBER.matcher(id).matches();
    }

    private static boolean hasOnlyOctets(String id) {
        for (String part : StringUtils.split(id, '.')) {
            if (part.length() == 3 && part.compareTo("255") > 0) {
                return false;
            }
        }
        return true;
    }
}
