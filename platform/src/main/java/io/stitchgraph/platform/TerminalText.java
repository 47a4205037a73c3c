package io.stitchgraph.platform;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats values for a terminal. */
public final class TerminalText {
    /** Unicode's Default_Ignorable_Code_Point outside the category of format characters, and the blank Braille pattern. */
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile(
            "[\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2065}\\x{2800}\\x{3164}"
                    + "\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}\\x{E0000}-\\x{E0FFF}]");

    private TerminalText() {}

    /**
     * Replaces characters that are invisible, move the cursor or reorder text with a backslash, 'u' and the code point
     * in braces. A backslash is doubled, so distinct keys never print alike.
     */
    public static String escapeText(String text) {
        StringBuilder escaped = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            if (codePoint == '\\') {
                escaped.append("\\\\");
            } else if (isPrintable(codePoint)) {
                escaped.appendCodePoint(codePoint);
            } else {
                escaped.append("\\u{%X}".formatted(codePoint));
            }
        }
        return escaped.toString();
    }

    /** Returns, for example, "1 edge" or "1,200 edges". */
    public static String formatCount(long count, String noun) {
        return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
    }

    public static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    /** Returns the rows with escaped cells in aligned columns. All rows have the same length. */
    public static List<String> formatTable(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths,
                    column ->
                            Math.max(widths[column], escapeText(row.get(column)).length()));
        }
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> padText(escapeText(row.get(column)), widths[column]))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .toList();
    }

    private static String padText(String text, int width) {
        return text + " ".repeat(width - text.length());
    }

    private static boolean isPrintable(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> false;
            case Character.SPACE_SEPARATOR -> codePoint == ' ';
            default ->
                codePoint < 0x80
                        || !INVISIBLE_CHARACTER
                                .matcher(Character.toString(codePoint))
                                .matches();
        };
    }
}
