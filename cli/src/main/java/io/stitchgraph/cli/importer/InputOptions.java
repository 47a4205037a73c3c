package io.stitchgraph.cli.importer;

import io.stitchgraph.http.HttpServer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the input files. Use it as a picocli mixin. A null value means "detect it". */
final class InputOptions {
    enum Format {
        CSV,
        TSV,
        WHITESPACE,
        JSONL
    }

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, tsv, whitespace or jsonl. Default: detected.")
    @Nullable
    Format format;

    @Option(names = "--delimiter", paramLabel = "CHAR", description = "The CSV field delimiter. Default: ',' or ';'.")
    @Nullable
    Character delimiter;

    @Option(names = "--encoding", paramLabel = "NAME", description = "The character encoding. Default: UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--header",
            negatable = true,
            description =
                    "Whether the first row has column names. Default: detected, or an error if that is ambiguous.")
    @Nullable
    Boolean hasHeader;

    @Option(
            names = "--comments",
            negatable = true,
            description = "Whether a line that starts with '#' is always a comment, or never."
                    + " Default: it is one unless it could be a row, which is reported.")
    @Nullable
    Boolean hasComments;

    @Option(names = "--skip-lines", paramLabel = "N", description = "Ignore the first N lines of each file.")
    int skippedLineCount;

    @Option(
            names = "--source-column",
            paramLabel = "COLUMN",
            description = "Name or number (from 1) of the source column. Default: one named source, else the first.")
    @Nullable
    String sourceColumn;

    @Option(
            names = "--target-column",
            paramLabel = "COLUMN",
            description = "Name or number of the target column. Default: one named target, else the second.")
    @Nullable
    String targetColumn;

    @Option(
            names = "--type-column",
            paramLabel = "COLUMN",
            description = "Name or number of the edge type column. Default: one named type, if any.")
    @Nullable
    String typeColumn;

    @Option(names = "--type", paramLabel = "TYPE", description = "One type for all edges, instead of a column.")
    @Nullable
    String type;

    @Option(names = "--source-prefix", paramLabel = "PREFIX", description = "Prefix of each source, such as account:")
    String sourcePrefix = "";

    @Option(names = "--target-prefix", paramLabel = "PREFIX", description = "Prefix of each target, such as card:")
    String targetPrefix = "";

    @Option(
            names = "--placeholder-ids",
            paramLabel = "ID",
            split = ",",
            description = "The ids that make a row invalid. Default: null,undefined,nan.")
    List<String> placeholderIds = new ArrayList<>(HttpServer.DEFAULT_PLACEHOLDER_IDS);

    @Option(names = "--allow-incomplete-export", description = "Accept an export whose last line is missing or wrong.")
    boolean allowsIncompleteExport;

    @Option(names = "--allow-formatted-numbers", description = "Accept keys like 4.1E+15, 216.0 and 1,001 as they are.")
    boolean allowsFormattedNumbers;

    /** Returns the first contradiction among the options, or null. */
    @Nullable
    String findUsageError() {
        if (type != null && typeColumn != null) {
            return "--type and --type-column exclude each other";
        }
        if (delimiter != null && format != null && format != Format.CSV) {
            return "--delimiter needs --format csv";
        }
        if (skippedLineCount < 0) {
            return "--skip-lines " + skippedLineCount + " must not be negative";
        }
        return Stream.of(sourcePrefix, targetPrefix)
                .filter(prefix -> !prefix.isEmpty() && prefix.indexOf(':') != prefix.length() - 1)
                .map(prefix -> "the prefix '" + prefix + "' must end with its only colon, as 'account:' does")
                .findFirst()
                .orElse(null);
    }
}
