package io.stitchgraph.cli.importer;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** The naming conventions for the files in a directory or an archive. Any other file is data. */
final class PartNames {
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final int PADDED_NUMBER_LENGTH = 20;

    /** A year, alone or at the start of a date or a time such as 20261231. */
    private static final Pattern YEAR_FIRST = Pattern.compile("(19|20)[0-9]{2}((0[1-9]|1[0-2])([0-9]{2}){0,4})?");

    /** A date such as 31122026. */
    private static final Pattern YEAR_LAST = Pattern.compile("[0-3][0-9][0-3][0-9](19|20)[0-9]{2}");

    /**
     * The files of one directory stay together, a header file precedes the parts that it describes, and part 2 precedes
     * part 10.
     */
    static final Comparator<String> ORDER = Comparator.<String, String>comparing(path -> padNumbers(getDirectory(path)))
            .thenComparing(PartNames::getDirectory)
            .thenComparing(path -> !isHeader(path))
            .thenComparing(PartNames::padNumbers)
            .thenComparing(Comparator.naturalOrder());

    private static final Pattern METADATA = Pattern.compile("(.*/)?(_SUCCESS|_(started|committed)_(vacuum)?[0-9]+"
            + "|_(common_)?metadata|\\.[^/]*\\.crc|\\.DS_Store|\\._[^/]*|__MACOSX/.*)");

    private PartNames() {}

    /** Returns path with each number at the same length, so that the order of strings is that of the numbers. */
    private static String padNumbers(String path) {
        return NUMBER.matcher(path)
                .replaceAll(number -> StringUtils.leftPad(number.group(), PADDED_NUMBER_LENGTH, '0'));
    }

    static boolean differOnlyInNumbers(String path, String otherPath) {
        return NUMBER.matcher(path)
                .replaceAll("0")
                .equals(NUMBER.matcher(otherPath).replaceAll("0"));
    }

    /**
     * Returns false if laterPath may be the older one although it follows path in {@link #ORDER}, as with the dates
     * 01-01-2027 and 31-12-2026. The paths differ only in numbers.
     */
    static boolean hasOrderedNumbers(String path, String laterPath) {
        boolean isSameDirectory = getDirectory(path).equals(getDirectory(laterPath));
        List<String> numbers = findNumbers(isSameDirectory ? getBaseName(path) : getDirectory(path));
        List<String> laterNumbers = findNumbers(isSameDirectory ? getBaseName(laterPath) : getDirectory(laterPath));
        boolean hasDifference = false;
        boolean hasLeadingYear = false;
        boolean hasDecrease = false;
        for (int index = 0; index < numbers.size(); index++) {
            String number = numbers.get(index);
            int order = padNumbers(number).compareTo(padNumbers(laterNumbers.get(index)));
            if (order != 0 && YEAR_LAST.matcher(number).matches()) {
                return false;
            }
            if (YEAR_FIRST.matcher(number).matches()) {
                hasLeadingYear = !hasDifference;
            }
            hasDifference |= order != 0;
            hasDecrease |= order > 0;
        }
        return hasLeadingYear || !hasDecrease;
    }

    private static List<String> findNumbers(String path) {
        return NUMBER.matcher(path).results().map(MatchResult::group).toList();
    }

    /** Returns path up to and including its last slash. */
    static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    static String getBaseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Returns true for a file that Spark, Hadoop or macOS writes beside the data. */
    static boolean isMetadata(String path) {
        return METADATA.matcher(path).matches();
    }

    static boolean isPart(String path) {
        return getBaseName(path).startsWith("part-");
    }

    static boolean isHeader(String path) {
        return getBaseName(path).toLowerCase(Locale.ROOT).contains("header");
    }

    /** Throws if the file at path shows that the container's data files cannot be read as they are. */
    static boolean isData(String containerName, String path) throws IOException {
        for (String segment : path.split("/", -1)) {
            String description = switch (segment) {
                case "_delta_log" -> "a Delta Lake table, whose files include deleted rows";
                case ".hoodie" -> "a Hudi table, whose files include deleted rows";
                case "_temporary" -> "the output of an unfinished job";
                case "[Content_Types].xml", "mimetype" -> "an Excel or OpenDocument file";
                default -> null;
            };
            if (description != null) {
                throw new InputFailure(containerName, "this is " + description + "; save its rows as CSV or Parquet");
            }
        }
        return !isMetadata(path);
    }
}
