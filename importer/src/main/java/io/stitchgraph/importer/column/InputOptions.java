package io.stitchgraph.importer.column;

import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.Link;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that describe the input files. Use it as a picocli mixin. A null value means "detect it". */
public final class InputOptions {
    public enum Format {
        CSV,
        TSV,
        WHITESPACE,
        JSONL
    }

    static final class LinkConverter implements ITypeConverter<Link> {
        @Override
        public Link convert(String value) {
            return Link.parse(value);
        }
    }

    private static final Pattern COLUMN_NUMBER = Pattern.compile("[0-9]{1,6}");

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, tsv, whitespace or jsonl. Default: detected.")
    @Nullable
    public Format format;

    @Option(names = "--delimiter", paramLabel = "CHAR", description = "The CSV field delimiter. Default: ',' or ';'.")
    @Nullable
    public Character delimiter;

    @Option(
            names = "--backslash-escapes",
            negatable = true,
            description =
                    "Whether a backslash escapes a quote, a delimiter or a line end. Default: only a quote, in a row"
                            + " that is invalid otherwise.")
    @Nullable
    public Boolean hasBackslashEscapes;

    @Option(
            names = "--quote",
            paramLabel = "CHAR",
            description = "The character around quoted fields, or '' for none. Default: \".")
    public String quote = "\"";

    @Option(
            names = "--ragged-rows",
            description =
                    "Accept rows that omit their last fields, end with extra delimiters, or fill unnamed columns.")
    public boolean allowsRaggedRows;

    @Option(names = "--encoding", paramLabel = "NAME", description = "The character encoding. Default: UTF-8.")
    public Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--header",
            negatable = true,
            description =
                    "Whether the first row has column names. Default: detected, or an error if that is ambiguous.")
    @Nullable
    public Boolean hasHeader;

    @Option(
            names = "--comments",
            negatable = true,
            description = "Whether a line that starts with '#' is always a comment, or never."
                    + " Default: only above the header or the first row.")
    @Nullable
    public Boolean hasComments;

    @Option(
            names = "--multi-line-fields",
            description = "Accept a quoted field with line breaks even if its lines could be rows.")
    public boolean allowsMultiLineFields;

    @Option(names = "--skip-lines", paramLabel = "N", description = "Ignore the first N lines of each file.")
    @Nullable
    public Integer skippedLineCount;

    @Option(
            names = "--source-column",
            paramLabel = "COLUMN",
            description = "Name or number (from 1) of the source column. Default: the one named source.")
    @Nullable
    public String sourceColumn;

    @Option(
            names = "--target-column",
            paramLabel = "COLUMN",
            description = "Name or number of the target column. Default: the one named target.")
    @Nullable
    public String targetColumn;

    @Option(
            names = "--type-column",
            paramLabel = "COLUMN",
            description = "Name or number of the edge type column. Default: one named type, if any.")
    @Nullable
    public String typeColumn;

    @Option(names = "--type", paramLabel = "TYPE", description = "One type for all edges, instead of a column.")
    @Nullable
    public String type;

    @Option(names = "--source-prefix", paramLabel = "PREFIX", description = "Prefix of each source, such as account:")
    @Nullable
    public String sourcePrefix;

    @Option(names = "--target-prefix", paramLabel = "PREFIX", description = "Prefix of each target, such as card:")
    @Nullable
    public String targetPrefix;

    @Option(
            names = "--link",
            paramLabel = "COLUMN[,PREFIX[,TYPE]]",
            converter = LinkConverter.class,
            description = "Link the source column to this column, as in card_id,card:,paid_with. Repeat it for each"
                    + " identifier of a payment. Implies --skip-missing.")
    List<Link> links = new ArrayList<>();

    @Option(names = "--skip-missing", description = "Skip and count empty cells and missing-value markers.")
    public boolean skipsMissing;

    @Option(names = "--bans", description = "Read a list of nodes to ban, instead of edges.")
    public boolean isBanList;

    @Option(
            names = "--node-column",
            paramLabel = "COLUMN",
            description = "With --bans, the column of nodes. Default: the only one, or the one named node.")
    @Nullable
    String nodeColumn;

    @Option(names = "--node-prefix", paramLabel = "PREFIX", description = "With --bans, the prefix of each node.")
    @Nullable
    public String nodePrefix;

    @Option(
            names = "--banned-column",
            paramLabel = "COLUMN",
            description = "With --bans, a column in which true bans and false unbans, or '' for none."
                    + " Default: one named banned.")
    @Nullable
    String bannedColumn;

    @Option(
            names = "--reason-column",
            paramLabel = "COLUMN",
            description = "With --bans, the column of reasons, or '' for none. Default: one named reason.")
    @Nullable
    public String reasonColumn;

    @Option(
            names = "--reference-column",
            paramLabel = "COLUMN",
            description = "With --bans, the column of references, or '' for none. Default: one named reference.")
    @Nullable
    public String referenceColumn;

    @Option(names = "--oldest-first", description = "State that the ban lists are read from the oldest to the newest.")
    public boolean isOldestFirst;

    @Option(
            names = "--placeholder-ids",
            paramLabel = "ID",
            split = ",",
            description = "The cluster's placeholderIds, if it has changed that setting.")
    List<String> placeholderIds = new ArrayList<>(KeyValidator.DEFAULT_PLACEHOLDER_IDS);

    @Option(names = "--allow-incomplete-export", description = "Accept an export whose last line is missing or wrong.")
    public boolean allowsIncompleteExport;

    @Option(
            names = "--completes-restore",
            description = "State that no shard is missing once these exports of release 0.3.0 are loaded.")
    public boolean completesRestore;

    /** True if a list names nodes to remove, so that a word such as "deleted" in it ends no ban. */
    public boolean isRemovalList;

    /** True if an input may pause for any time, so that its sample cannot wait for more lines. */
    public boolean isFeed;

    @Option(
            names = {"--verbatim-keys", "--allow-formatted-numbers"},
            description = "Accept keys that look altered or misread, like 4.1E+15, 216.0 or [7], as they are.")
    public boolean hasVerbatimKeys;

    private @Nullable KeyValidator validator;

    public static boolean isColumnNumber(String column) {
        return COLUMN_NUMBER.matcher(column).matches();
    }

    /** Returns the options for an export, which has a fixed format: these, without any that describe a table. */
    public InputOptions createExportOptions() {
        var exportOptions = new InputOptions();
        exportOptions.format = Format.JSONL;
        exportOptions.placeholderIds = placeholderIds;
        exportOptions.skipsMissing = skipsMissing;
        exportOptions.allowsIncompleteExport = allowsIncompleteExport;
        return exportOptions;
    }

    /** Returns false if the options read every input as a table. */
    public boolean readsExports() {
        return !isBanList && links.isEmpty();
    }

    /** Returns true if an option states the prefix of a ban list's nodes, which may be empty. */
    public boolean hasNodePrefix() {
        return nodePrefix != null;
    }

    /** Returns true if a prefix changes the keys of the input. */
    public boolean changesKeys() {
        return getPrefixes().anyMatch(prefix -> !prefix.isEmpty());
    }

    /** Returns true if key starts with a prefix of the run that is not empty. */
    public boolean hasPrefixOf(String key) {
        return getPrefixes().anyMatch(prefix -> !prefix.isEmpty() && key.startsWith(prefix));
    }

    public boolean changesEdges() {
        return changesKeys() || type != null;
    }

    public KeyValidator getValidator() {
        if (validator == null) {
            validator = new KeyValidator(placeholderIds);
        }
        return validator;
    }

    /** Returns true if the id of key is blank or a missing-value marker. */
    public boolean isMissing(String key) {
        return getValidator().hasPlaceholderId(key);
    }

    public boolean isPrefix(String text) {
        return getPrefixes().anyMatch(text::equals);
    }

    private Stream<String> getPrefixes() {
        return Stream.concat(
                        Stream.of(sourcePrefix, targetPrefix, nodePrefix),
                        links.stream().map(Link::prefix))
                .filter(Objects::nonNull);
    }

    public boolean skipsMissingCells() {
        return skipsMissing || !links.isEmpty();
    }

    /** Returns the names or numbers of the key columns that the options select. */
    public List<String> getKeyColumns() {
        return Stream.concat(
                        Stream.of(sourceColumn, targetColumn, nodeColumn),
                        links.stream().map(Link::column))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the columns that the options select by name. */
    public List<String> getColumnNames() {
        return Stream.concat(
                        getKeyColumns().stream(), Stream.of(typeColumn, bannedColumn, reasonColumn, referenceColumn))
                .filter(column -> column != null && !column.isEmpty() && !isColumnNumber(column))
                .toList();
    }

    boolean hasEdgeOptions() {
        return !links.isEmpty()
                || Stream.of(sourceColumn, targetColumn, typeColumn, type, sourcePrefix, targetPrefix)
                        .anyMatch(Objects::nonNull);
    }

    /** Returns the first contradiction among the options, or null. */
    @Nullable
    public String findUsageError() {
        if (type != null && typeColumn != null) {
            return "--type and --type-column exclude each other";
        }
        if (delimiter != null && format != null && format != Format.CSV) {
            return "--delimiter needs --format csv";
        }
        if (quote.length() > 1) {
            return "--quote " + quote + " must be one character, or ''";
        }
        if (skippedLineCount != null && skippedLineCount < 0) {
            return "--skip-lines " + skippedLineCount + " must not be negative";
        }
        if (!links.isEmpty() && (sourceColumn == null || targetColumn != null || targetPrefix != null)) {
            return "--link needs --source-column, and replaces --target-column and --target-prefix";
        }
        if (isBanList && hasEdgeOptions()) {
            return "--bans excludes --link and the source, target and type options";
        }
        if (!isBanList && (nodeColumn != null || nodePrefix != null || bannedColumn != null)) {
            return "--node-column, --node-prefix and --banned-column need --bans";
        }
        if (!isBanList && (reasonColumn != null || referenceColumn != null)) {
            return "--reason-column and --reference-column need --bans";
        }
        for (Link link : links) {
            String typeError = link.type() == null ? null : KeyValidator.findTypeError(link.type());
            if (typeError != null) {
                return "the type in --link " + link.column() + " " + typeError;
            }
        }
        return getPrefixes()
                .map(KeyColumn::findPrefixError)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
