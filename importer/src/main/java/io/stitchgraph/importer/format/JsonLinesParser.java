package io.stitchgraph.importer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.importer.column.ColumnNames;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.column.TableSample;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.record.ExportSummary;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.mapping.ChangeEvents;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines: edges, ban changes, and the bare nodes and the last line of an export. Field names match in any letter case, and other
 * fields are ignored. An input with lines in exactly the form of an export must have the export's last line, and
 * several exports may be concatenated.
 */
public final class JsonLinesParser {
    /** Python writes NaN for a missing number. */
    static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private static final Pattern COMMENT_AND_OBJECT = Pattern.compile("[#/ ]++[^{]*[^{\\s]\\{\\s*\".*}\\s*");
    private static final Pattern VERBATIM_EXPORT_LINE = Pattern.compile(
            ("(?s)\\{(\"source\":TEXT,\"target\":TEXT,\"type\":TEXT|\"node\":TEXT(,\"banned\":(true|false))?"
                            + "|\"block\":TEXT,\"secret\":TEXT),"
                            + "\"version\":[0-9]+(,\"bare\":true|(,\"(time|reason|reference|tokenName)\":TEXT){1,4})?}|\\{\"end\":true,\"version\":.*")
                    .replace("TEXT", "\"(?:[^\"\\\\]++|\\\\.)*+\""));
    private static final Pattern EXPORT_TIME = Pattern.compile("[0-9]{4}-[0-9-]{5}T[0-9:]{8}\\.[0-9]{3}Z");
    private static final Pattern STORABLE_TEXT = Pattern.compile("[^\\p{Cc}\\p{Cs}]+");
    private static final int EXPORT_EDGE_FIELD_COUNT = 4;
    private static final int EXPORT_BAN_FIELD_COUNT = 3;
    private static final int EXPORT_NODE_FIELD_COUNT = 2;
    private static final int EXPORT_BLOCK_FIELD_COUNT = 3;
    private static final String SHARD_NUMBER_PATTERN = "[0-9]{1,4}";

    /** Precedes each edge, and throws to stop the input. */
    public interface EdgeLineCheck {
        void checkLine(long lineNumber, String line) throws IOException;
    }

    private enum Field {
        SOURCE,
        TARGET,
        TYPE,
        NODE,
        BANNED,
        BARE,
        REASON,
        REFERENCE,
        TOKEN_NAME,
        TIME,
        VERSION,
        END,
        EDGE_COUNT,
        BAN_CHANGE_COUNT,
        BLOCK,
        SECRET,
        BLOCK_COUNT,
        CLUSTER_ID,
        SHARD,
        SHARD_COUNT,
        SALVAGE,
        AFTER_VERSION
    }

    private final InputOptions options;
    private final boolean isExportInput;
    /** True if an option of the run would change a record of an export. */
    private final boolean hasChangingOption;

    private final RecordSink sink;
    private final Map<String, Field> fieldsByName = new HashMap<>();
    private final Map<Field, JsonToken> tokens = new EnumMap<>(Field.class);
    private final Map<Field, String> texts = new EnumMap<>(Field.class);
    private int fieldCount;
    private long lineNumber;
    private long exportEdgeCount;
    private long exportBanChangeCount;
    private long exportBlockCount;
    private boolean isInsideExport;

    /** @param isExportInput see {@link InputText#isExport} */
    public JsonLinesParser(InputOptions runOptions, boolean isExportInput, RecordSink sink) {
        this.options = isExportInput ? runOptions.createExportOptions() : runOptions;
        this.isExportInput = isExportInput;
        this.hasChangingOption =
                runOptions.changesEdges() || !runOptions.encoding.name().startsWith("UTF");
        this.sink = sink;
        fieldsByName.putAll(Map.of(
                "node",
                Field.NODE,
                "banned",
                Field.BANNED,
                "bare",
                Field.BARE,
                "banchangecount",
                Field.BAN_CHANGE_COUNT,
                "version",
                Field.VERSION,
                "end",
                Field.END,
                "edgecount",
                Field.EDGE_COUNT,
                "clusterid",
                Field.CLUSTER_ID,
                "shard",
                Field.SHARD,
                "shardcount",
                Field.SHARD_COUNT));
        fieldsByName.putAll(Map.of("block", Field.BLOCK, "secret", Field.SECRET, "blockcount", Field.BLOCK_COUNT));
        fieldsByName.putAll(Map.of(
                "reason",
                Field.REASON,
                "reference",
                Field.REFERENCE,
                "tokenname",
                Field.TOKEN_NAME,
                "time",
                Field.TIME));
        fieldsByName.putAll(Map.of("afterversion", Field.AFTER_VERSION, "salvage", Field.SALVAGE));
        fieldsByName.put(getName(Field.TYPE).toLowerCase(Locale.ROOT), Field.TYPE);
        if (options.typeColumn == null && options.type == null) {
            fieldsByName.putAll(Map.of("edge_type", Field.TYPE, "edgetype", Field.TYPE));
        }
        fieldsByName.put(getName(Field.SOURCE).toLowerCase(Locale.ROOT), Field.SOURCE);
        fieldsByName.put(getName(Field.TARGET).toLowerCase(Locale.ROOT), Field.TARGET);
    }

    /** Returns true if line has the fields of a line of an export, in their order and without spaces between them. */
    public static boolean isVerbatimExportLine(String line) {
        return VERBATIM_EXPORT_LINE.matcher(line.strip()).matches();
    }

    /** Returns true if the sample's first line of content starts a JSON object. */
    public static boolean isJsonLines(InputText text) throws InputException {
        String content = text.sample()
                .lines()
                .map(String::strip)
                .filter(line -> !isBlankOrComment(line))
                .limit(2)
                .collect(Collectors.joining());
        if (content.matches("(?s)\\[\\s*[{\\[].*")) {
            throw new InputException(
                    text.lineOffset() + 1,
                    "expected one JSON object a line but found an array; convert it with jq -c '.[]'");
        }
        // A GUID in braces may start a CSV row.
        return content.matches("(?s)\\{\\s*[\"}'].*");
    }

    /** Returns true if the sample has the fields of an edge, of a ban change or of an export's last line. */
    public static boolean hasRecords(TableSample sample, InputOptions options) {
        return (hasField(sample, Objects.requireNonNullElse(options.sourceColumn, "source"))
                        && hasField(sample, Objects.requireNonNullElse(options.targetColumn, "target")))
                || hasField(sample, "node")
                || (hasField(sample, "block") && hasField(sample, "secret"))
                || (hasField(sample, "end") && hasField(sample, "edgeCount"));
    }

    /** Omits the parser's advice about its own features. */
    static String describeSyntaxError(JsonProcessingException exception) {
        return "invalid JSON: "
                + exception
                        .getOriginalMessage()
                        .replaceFirst("( \\(start marker at |: enable `| \\(not recognized as one since).*", "");
    }

    /** Returns the text of the current value of json. An object or an array is consumed, and returned as compact JSON. */
    static String readValueText(JsonParser json) throws IOException {
        if (!json.currentToken().isStructStart()) {
            return json.getText();
        }
        var text = new StringWriter();
        try (JsonGenerator generator = JSON_FACTORY.createGenerator(text)) {
            generator.copyCurrentStructure(json);
        }
        return text.toString();
    }

    private static boolean hasField(TableSample sample, String name) {
        return !sample.findColumns(field -> ColumnNames.hasName(field, name)).isEmpty();
    }

    /** Returns true if a line of sample has the form of a line of an export. */
    boolean hasExportLine(String sample) throws IOException {
        for (String line : sample.lines().toList()) {
            if (readFields(line) == null && isExportLine()) {
                return true;
            }
        }
        return false;
    }

    public void parseInput(InputText text, EdgeLineCheck edgeCheck) throws IOException {
        lineNumber = text.lineOffset();
        for (String line = text.reader().readLine();
                line != null;
                line = text.reader().readLine()) {
            lineNumber++;
            if (!isIgnored(line.stripLeading())) {
                String error = readFields(line);
                error = error != null ? error : submitRecord(line, edgeCheck);
                if (error != null) {
                    sink.rejectRow(lineNumber, error);
                }
            }
        }
        if (isInsideExport) {
            reportIncompleteExport("its last line is missing");
        }
    }

    /** A comment that continues with an object is a bad row, since it may end a file that lacks its last line end. */
    static boolean isIgnored(String strippedLine) {
        return isBlankOrComment(strippedLine)
                && !COMMENT_AND_OBJECT.matcher(strippedLine).matches();
    }

    private static boolean isBlankOrComment(String strippedLine) {
        return strippedLine.isEmpty() || strippedLine.startsWith("#") || strippedLine.startsWith("//");
    }

    /** Returns true if the field name, whose value is the current token of json, marks the line as a deleted row. */
    static boolean isDeletion(String name, JsonParser json) throws IOException {
        return ChangeEvents.DELETION_FIELDS.contains(name.toLowerCase(Locale.ROOT))
                && ChangeEvents.isDeletion(json.getText());
    }

    /** Returns why the line is no record, or null. */
    private @Nullable String readFields(String line) throws IOException {
        tokens.clear();
        texts.clear();
        fieldCount = 0;
        try (JsonParser json = JSON_FACTORY.createParser(line)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                return "expected a JSON object";
            }
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                Field field = fieldsByName.get(name.toLowerCase(Locale.ROOT));
                JsonToken token = json.nextToken();
                if (field == null && isDeletion(name, json)) {
                    return ChangeEvents.describeDeletion(name);
                }
                if (token == JsonToken.VALUE_NUMBER_FLOAT && json.isNaN()) {
                    token = JsonToken.VALUE_NULL;
                }
                fieldCount++;
                if (field != null) {
                    if (tokens.put(field, token) != null) {
                        return "the field '" + name + "' appears twice"
                                + (field == Field.TYPE ? ", or beside another type; pass --type-column" : "");
                    }
                    texts.put(field, readValueText(json));
                }
                json.skipChildren();
            }
            return json.nextToken() == null ? null : "expected one JSON object a line";
        } catch (JsonProcessingException e) {
            return describeSyntaxError(e);
        }
    }

    /** Returns the reason why the record is invalid, or null. */
    private @Nullable String submitRecord(String line, EdgeLineCheck edgeCheck) throws IOException {
        checkOptionsApply();
        if (hasFieldPair(Field.NODE, Field.BANNED)) {
            return hasFieldPair(Field.SOURCE, Field.TARGET)
                    ? "the line has the fields of an edge and of a ban change; pass --bans to read only its ban, or"
                            + " --source-column " + getName(Field.SOURCE) + " --link " + getName(Field.TARGET)
                            + " to read only its edge"
                    : submitBanChange();
        }
        if (tokens.containsKey(Field.SOURCE) || tokens.containsKey(Field.TARGET)) {
            return submitEdge(line, edgeCheck);
        }
        if (tokens.get(Field.END) == JsonToken.VALUE_TRUE) {
            enterExport().addLastLine(tokens.get(Field.SALVAGE) == JsonToken.VALUE_TRUE);
            submitLastLine();
            exportEdgeCount = 0;
            exportBanChangeCount = 0;
            exportBlockCount = 0;
            isInsideExport = false;
            return null;
        }
        if (isBlock()) {
            return submitBlock();
        }
        return tokens.containsKey(Field.NODE) ? submitBanChange() : submitEdge(line, edgeCheck);
    }

    /** A table with both kinds of record has two nulls for the fields of the other kind. */
    private boolean hasFieldPair(Field first, Field second) {
        return tokens.containsKey(first)
                && tokens.containsKey(second)
                && (tokens.get(first) != JsonToken.VALUE_NULL || tokens.get(second) != JsonToken.VALUE_NULL);
    }

    /** The first line has decided whether the options apply to this input, and they must never change an export. */
    private void checkOptionsApply() throws InputException {
        if (hasChangingOption
                && (isExportInput ? !isExportLine() : isExportLine() && !options.allowsIncompleteExport)) {
            throw new InputException(
                    lineNumber,
                    "the input has lines of an export, which --encoding, --type and the prefixes must not change; pass"
                            + " the export as an unchanged file of its own, or omit those options"
                            + (isExportInput ? "" : "; if it is no export, pass --allow-incomplete-export"));
        }
    }

    private @Nullable String submitEdge(String line, EdgeLineCheck edgeCheck) throws IOException {
        String source = getKey(Field.SOURCE);
        String target = getKey(Field.TARGET);
        String type = getKey(Field.TYPE);
        exportEdgeCount++;
        boolean isExportEdge = isExportEdge();
        long version = isExportEdge ? getVersion() : 0;
        if (isExportEdge) {
            enterExport().addEdgeLine(version);
        }
        if (options.skipsMissing
                && !isInsideExport
                && (countIfMissing(Field.SOURCE) + countIfMissing(Field.TARGET) > 0)) {
            return null;
        }
        if (source == null || target == null) {
            return describeInvalidField(source == null ? Field.SOURCE : Field.TARGET);
        }
        JsonToken typeToken = tokens.getOrDefault(
                Field.TYPE, options.typeColumn == null ? JsonToken.VALUE_NULL : JsonToken.NOT_AVAILABLE);
        if (type == null && options.type == null && typeToken != JsonToken.VALUE_NULL) {
            return describeInvalidField(Field.TYPE);
        }
        edgeCheck.checkLine(lineNumber, line);
        if (isExportEdge) {
            sink.observeExportKey(source, version);
            sink.observeExportKey(target, version);
        }
        sink.acceptEdge(
                lineNumber,
                addPrefix(options.sourcePrefix, source),
                addPrefix(options.targetPrefix, target),
                options.type != null ? options.type : type);
        return null;
    }

    /** Returns 1 if the key is missing, and otherwise 0. A line with neither key is no edge, and stays a bad row. */
    private int countIfMissing(Field field) {
        String key = getKey(field);
        boolean isMissing = key != null
                ? options.isMissing(addPrefix(field == Field.SOURCE ? options.sourcePrefix : options.targetPrefix, key))
                : tokens.getOrDefault(field, JsonToken.VALUE_NULL) == JsonToken.VALUE_NULL
                        && (tokens.containsKey(Field.SOURCE) || tokens.containsKey(Field.TARGET));
        if (isMissing) {
            sink.countMissingCell();
        }
        return isMissing ? 1 : 0;
    }

    private static String addPrefix(@Nullable String prefix, String id) {
        return prefix == null ? id : prefix.concat(id);
    }

    private @Nullable String submitBanChange() throws IOException {
        String node = getKey(Field.NODE);
        JsonToken banned = tokens.get(Field.BANNED);
        if (node != null && isBareNode()) {
            enterExport().addNodeLine(getVersion());
            sink.observeExportKey(node, getVersion());
            checkNoPrefix();
            sink.acceptBareNode(lineNumber, node);
            return null;
        }
        if (node == null || banned == null || !banned.isBoolean()) {
            return "a ban change needs a string 'node' and a boolean 'banned'";
        }
        boolean isFromExport = isExportBanChange();
        if (isFromExport) {
            enterExport().addBanLine(getVersion(), banned == JsonToken.VALUE_TRUE);
            sink.observeExportKey(node, getVersion());
            exportBanChangeCount++;
        }
        checkNoPrefix();
        sink.acceptBanChange(
                lineNumber,
                new BanChange(
                        node,
                        banned == JsonToken.VALUE_TRUE,
                        isFromExport ? getVersion() : 0,
                        getNoteText(Field.REASON, isFromExport),
                        getNoteText(Field.REFERENCE, isFromExport),
                        isFromExport ? getNoteText(Field.TOKEN_NAME, isFromExport) : null,
                        isFromExport ? findExportTime() : null));
        return null;
    }

    private void checkNoPrefix() throws InputException {
        if (options.changesKeys()) {
            throw new InputException(
                    lineNumber, "--source-prefix and --target-prefix cannot apply to a ban change or a node");
        }
    }

    private boolean isExportLine() {
        return tokens.containsKey(Field.SOURCE)
                ? isExportEdge()
                : isExportBanChange() || isBareNode() || isBlock() || tokens.get(Field.END) == JsonToken.VALUE_TRUE;
    }

    private boolean isExportEdge() {
        return fieldCount == EXPORT_EDGE_FIELD_COUNT && getKey(Field.TYPE) != null && hasVersion();
    }

    private boolean isExportBanChange() {
        return tokens.containsKey(Field.BANNED)
                && fieldCount
                        == EXPORT_BAN_FIELD_COUNT
                                + Stream.of(Field.REASON, Field.REFERENCE, Field.TOKEN_NAME)
                                        .filter(tokens::containsKey)
                                        .count()
                                + (findExportTime() == null ? 0 : 1)
                && hasVersion();
    }

    /** Returns null unless the line has a time in the form of an export's. A ban list may have any other field of that name. */
    private @Nullable Instant findExportTime() {
        String text = texts.getOrDefault(Field.TIME, "");
        try {
            return EXPORT_TIME.matcher(text).matches() ? Instant.parse(text) : null;
        } catch (DateTimeParseException _) {
            return null;
        }
    }

    private boolean isBlock() {
        return fieldCount == EXPORT_BLOCK_FIELD_COUNT
                && tokens.containsKey(Field.BLOCK)
                && tokens.containsKey(Field.SECRET)
                && hasVersion();
    }

    private @Nullable String submitBlock() throws IOException {
        enterExport();
        exportBlockCount++;
        BlockHash hash = BlockHash.parse(texts.getOrDefault(Field.BLOCK, ""));
        BlockHash secret = BlockHash.parse(texts.getOrDefault(Field.SECRET, ""));
        if (hash == null || secret == null) {
            return "a block needs 32 hexadecimal digits in 'block' and in 'secret'";
        }
        sink.acceptBlock(secret, hash, getVersion());
        return null;
    }

    private boolean isBareNode() {
        return (fieldCount == EXPORT_NODE_FIELD_COUNT
                        || (tokens.get(Field.BARE) == JsonToken.VALUE_TRUE
                                && tokens.get(Field.BANNED) == JsonToken.VALUE_FALSE))
                && tokens.containsKey(Field.NODE)
                && hasVersion();
    }

    private ExportSummary enterExport() throws IOException {
        if (!isInsideExport) {
            isInsideExport = true;
            sink.beginExport();
        }
        return sink.getExports().getOpenFile();
    }

    private void submitLastLine() throws IOException {
        if (tokens.containsKey(Field.AFTER_VERSION)) {
            throw new InputException(
                    lineNumber, "this is the last line of an increment; import that as an unchanged file of its own");
        }
        String clusterId = texts.get(Field.CLUSTER_ID);
        String shard = texts.get(Field.SHARD);
        String shardCount = texts.getOrDefault(Field.SHARD_COUNT, "");
        if (!Long.toString(exportEdgeCount).equals(texts.get(Field.EDGE_COUNT))) {
            reportIncompleteExport(
                    "it has " + exportEdgeCount + " edges, but edgeCount=" + texts.get(Field.EDGE_COUNT));
        } else if (tokens.containsKey(Field.BAN_CHANGE_COUNT)
                && sink.getBadRowCount() == 0 // A bad row has been reported, and the run does not count.
                && !Long.toString(exportBanChangeCount).equals(texts.get(Field.BAN_CHANGE_COUNT))) {
            reportIncompleteExport("it has " + exportBanChangeCount + " ban changes, but banChangeCount="
                    + texts.get(Field.BAN_CHANGE_COUNT));
        } else if (!Long.toString(exportBlockCount).equals(texts.getOrDefault(Field.BLOCK_COUNT, "0"))) {
            reportIncompleteExport("it has " + exportBlockCount + " blocks, but blockCount="
                    + texts.getOrDefault(Field.BLOCK_COUNT, "0"));
        } else if (!hasVersion()
                || (shard != null && (clusterId == null || !shard.matches(SHARD_NUMBER_PATTERN)))
                || (clusterId != null && !shardCount.matches(SHARD_NUMBER_PATTERN))) {
            reportIncompleteExport("its last line has no valid version, clusterId, shard or shardCount");
        } else {
            sink.completeExport(
                    getVersion(),
                    clusterId == null
                            ? null
                            : new ExportOrigin(
                                    clusterId,
                                    shard == null ? null : Integer.valueOf(shard),
                                    Integer.parseInt(shardCount)));
        }
    }

    private long getVersion() {
        return Long.parseLong(texts.getOrDefault(Field.VERSION, "0"));
    }

    private boolean hasVersion() {
        int maxDigitCount = 18;
        return tokens.get(Field.VERSION) == JsonToken.VALUE_NUMBER_INT
                && texts.getOrDefault(Field.VERSION, "").length() <= maxDigitCount;
    }

    /** Returns a string, or an integer as it is written. Other values, which a writer may have rounded, give null. */
    private @Nullable String getKey(Field field) {
        JsonToken token = tokens.get(field);
        return token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT ? texts.get(field) : null;
    }

    /** An export keeps every text that a cluster can store, also a blank one. */
    private @Nullable String getNoteText(Field field, boolean isFromExport) {
        String text = tokens.get(field) == JsonToken.VALUE_NULL ? null : texts.get(field);
        return isFromExport
                        && text != null
                        && STORABLE_TEXT.matcher(text).matches()
                        && text.getBytes(UTF_8).length <= BanOptions.MAX_TEXT_BYTES
                ? text
                : BanOptions.normalizeText(ChangeEvents.findAvailableText(text));
    }

    private String describeInvalidField(Field field) {
        return tokens.containsKey(field)
                ? "the field '" + getName(field) + "' must be a string or an integer"
                : "the field '" + getName(field) + "' is missing; --"
                        + field.name().toLowerCase(Locale.ROOT) + "-column names another";
    }

    private String getName(Field field) {
        String option = switch (field) {
            case SOURCE -> options.sourceColumn;
            case TARGET -> options.targetColumn;
            default -> options.typeColumn;
        };
        return option != null ? option : field.name().toLowerCase(Locale.ROOT);
    }

    private void reportIncompleteExport(String reason) throws InputException {
        if (!options.allowsIncompleteExport) {
            throw new InputException(
                    lineNumber,
                    "the export is incomplete: " + reason
                            + "; --allow-incomplete-export accepts it, and lines with a version that are no export");
        }
        sink.endIncompleteExport();
    }
}
