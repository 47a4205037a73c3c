package io.stitchgraph.importer.file;

import java.io.IOException;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** The naming conventions for the files in a directory or an archive. Any other file is data. */
public final class PartNames {
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final int PADDED_NUMBER_LENGTH = 20;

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

    /** A path below a hidden name, apart from a partition such as _day=2, and a description of the other files. */
    private static final Pattern NO_DATA = Pattern.compile("(?is)(.*/)?(\\.(?!\\.?/).+|_(?![^/]*=).*"
            + "|[^/]*manifest(\\.json)?|(readme|license)(\\.\\w+)?|thumbs\\.db|desktop\\.ini)");

    /**
     * An unfinished transfer, an editor's copy, or a checksum. A suffix that could also name data counts only after an
     * extension. The AWS CLI appends 8 hexadecimal digits in mixed case to an unfinished download.
     */
    private static final Pattern BYPRODUCT = Pattern.compile("(?is)~\\$.*|#.*#"
            + "|.*(\\.inprogress.*|~|:Zone\\.Identifier|\\.(_COPYING_|tmp|crdownload|filepart|gstmp|md5|sha[0-9]+))"
            + "|.*\\.(csv|tsv|txt|jsonl?|parquet|gz|zst|zip)\\.(part|partial|download|bak|orig|metadata"
            + "|(?-i:(?=.*[a-f])(?=.*[A-F]))[0-9a-f]{8})");

    private static final Pattern PART = Pattern.compile("part-.*|.*[0-9]_part_[0-9].*");

    private PartNames() {}

    /** Returns path with each number at the same length, so that the order of strings is that of the numbers. */
    private static String padNumbers(String path) {
        return NUMBER.matcher(path)
                .replaceAll(number -> StringUtils.leftPad(number.group(), PADDED_NUMBER_LENGTH, '0'));
    }

    /** Returns path up to and including its last slash. */
    public static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    public static String getBaseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Returns true for a file that Spark, Hadoop or macOS writes beside the data. */
    static boolean isMetadata(String path) {
        return METADATA.matcher(path).matches();
    }

    static boolean isByproduct(String path) {
        return BYPRODUCT.matcher(getBaseName(path)).matches();
    }

    static boolean isPart(String path) {
        return PART.matcher(getBaseName(path)).matches();
    }

    public static boolean isHeader(String path) {
        return getBaseName(path).toLowerCase(Locale.ROOT).contains("header");
    }

    /**
     * Returns true if path, which is relative to a directory or an archive, names a data file. Throws if it shows that the
     * container's data files cannot be read as they are.
     */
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
        return !isMetadata(path) && !isByproduct(path) && !NO_DATA.matcher(path).matches();
    }
}
