package io.stitchgraph.importer.read;

import io.stitchgraph.core.key.KeyValidator;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys that a cluster would accept, but that a spreadsheet, an editor or an option has probably altered. Such a
 * key is another node than the one that checks name, and a rounded number is one node for many ids.
 */
final class KeySpelling {
    /** 4.11111E+15, 216.0, 1,001 with any separator of thousands, and the formula ="007". */
    private static final Pattern FORMATTED_NUMBER = Pattern.compile("-?([0-9]([.,][0-9]+[eE]\\+?|[eE]\\+)[0-9]+"
            + "|[0-9]+[.,]0+|[0-9]{1,3}([,.'\\u2019\\u00A0\\u2009\\u202F][0-9]{3})+([.,]0+)?)|=\"[0-9]+\"");

    private static final Pattern IP_ADDRESS = Pattern.compile("[0-9]{1,3}(\\.[012]?[0-9]{1,2}){3}");

    /** The no-break spaces, the zero-width space and the byte-order mark. */
    private static final String INVISIBLE_CHARACTERS = "\u00A0\u2007\u202F\u200B\uFEFF";

    private KeySpelling() {}

    /** Returns why key is refused, or null. --verbatim-keys accepts every spelling. */
    static @Nullable String findError(String key, InputOptions options) {
        if (options.allowsFormattedNumbers) {
            return null;
        }
        int idStart = key.indexOf(':') + 1;
        String id = key.substring(idStart);
        if (isFormattedNumber(id)) {
            return "a key is a formatted number (like 4.1E+15, 216.0 or 1,001) and would not match the original id;"
                    + " save its column as text or as integers";
        }
        if (id.equalsIgnoreCase("false") || id.equalsIgnoreCase("true")) {
            return "a key is a boolean, which some programs write for a missing value; leave the cell empty";
        }
        if (id.startsWith("###") && StringUtils.containsOnly(id, '#')) {
            return "a key is a spreadsheet's sign for a column that is too narrow; widen it and save the file again";
        }
        if (isPadded(key) || isPadded(id)) {
            return "a key or its id starts or ends with a space or an invisible character; remove it";
        }
        if (!StringUtils.isAsciiPrintable(key)) {
            if (StringUtils.containsAny(key, INVISIBLE_CHARACTERS)) {
                return "a key has a no-break space, a zero-width space or a byte-order mark; replace or remove it";
            }
            if (StringUtils.isNumeric(id) && !StringUtils.isAsciiPrintable(id)) {
                return "a key is a number with digits other than 0 to 9; write it in ASCII";
            }
        }
        if (idStart > 0 && key.regionMatches(idStart, key, 0, idStart) && options.isPrefix(key.substring(0, idStart))) {
            return "a key has its prefix twice; omit the prefix option if the values have the prefix already";
        }
        if (key.startsWith("{\"") || id.startsWith("{\"")) {
            return "a key is a JSON object; import JSON Lines from a file of their own";
        }
        return key.startsWith(InputText.CODE_FENCE, idStart) ? "a key is a Markdown code fence; remove the line" : null;
    }

    private static boolean isPadded(String text) {
        return KeyValidator.stripPadding(text).length() < text.length();
    }

    private static boolean isFormattedNumber(String id) {
        // Plain integers and ids that start with a letter never reach the pattern.
        return !id.isEmpty()
                && !Character.isLetter(id.charAt(0))
                && !StringUtils.isNumeric(id)
                && FORMATTED_NUMBER.matcher(id).matches()
                && !IP_ADDRESS.matcher(id).matches();
    }
}
