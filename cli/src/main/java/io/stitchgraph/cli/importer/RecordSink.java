package io.stitchgraph.cli.importer;

import io.stitchgraph.cli.query.TerminalText;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.http.KeyValidator;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies prefixes and the key rules to parsed records, passes the valid ones on, and reports the others. */
final class RecordSink {
    /** Receives each valid edge. */
    interface EdgeConsumer {
        void acceptEdge(Edge edge) throws IOException;

        /** Precedes the first edge of each export. */
        default void beginExport(long fileId) {}

        /** Follows the last edge of each export. */
        default void endExport() {}
    }

    private static final int MAX_MESSAGE_LENGTH = 500;

    private final InputOptions options;
    private final KeyValidator validator;
    private final EdgeConsumer edgeConsumer;
    private final BanSet bans = new BanSet();
    private final ExportSet exports = new ExportSet();
    private final PrintWriter errorWriter;
    private final long maxBadRowCount;
    private String inputName = "";
    private long edgeCount;
    private long badRowCount;

    RecordSink(InputOptions options, EdgeConsumer edgeConsumer, PrintWriter errorWriter, long maxBadRowCount) {
        this.options = options;
        this.validator = new KeyValidator(options.placeholderIds);
        this.edgeConsumer = edgeConsumer;
        this.errorWriter = errorWriter;
        this.maxBadRowCount = maxBadRowCount;
    }

    /** Parses one input. Throws if its format is ambiguous, it is truncated, or there are too many bad rows. */
    void readInput(String name, InputStream stream) throws IOException {
        inputName = name;
        try {
            InputText text = InputText.open(stream, options);
            if (text.sample().isBlank() && text.sample().lines().count() < InputText.SAMPLE_LINE_COUNT) {
                rejectRow(text.lineOffset() + 1, "the file is empty");
            } else if (options.format == InputOptions.Format.JSONL
                    || (options.format == null && options.delimiter == null && JsonLinesParser.isJsonLines(text))) {
                printMessage(name + ": JSON Lines");
                new JsonLinesParser(options, this).parseInput(text);
            } else {
                TableLayout layout = TableLayout.detect(text, options);
                printMessage(name + ": " + layout.describeLayout());
                new TableParser(layout, options, this).parseInput(text);
            }
        } catch (InputException e) {
            throw new IOException(sanitizeMessage(name + ":" + e.getLineNumber() + ": " + e.getMessage()), e);
        } catch (IOException e) {
            throw new IOException(
                    name + ": " + Objects.requireNonNullElse(e.getMessage(), "unexpected end of input"), e);
        }
    }

    /** rawType is null if the row has no type. */
    void acceptEdge(long lineNumber, String rawSource, String rawTarget, @Nullable String rawType) throws IOException {
        String source = options.sourcePrefix.concat(rawSource);
        String target = options.targetPrefix.concat(rawTarget);
        String type = options.type != null ? options.type : Objects.requireNonNullElse(rawType, Edge.DEFAULT_TYPE);
        String sourceError = validator.findKeyError(source);
        String targetError = validator.findKeyError(target);
        if ((sourceError != null || targetError != null)
                && exports.isStoredKey(source)
                && exports.isStoredKey(target)
                && KeyValidator.findTypeError(type) == null) {
            exports.deferEdge(lineNumber, new Edge(source, target, type));
        } else if (checkValue(lineNumber, "source", source, sourceError)
                && checkValue(lineNumber, "target", target, targetError)
                && checkValue(lineNumber, "type", type, KeyValidator.findTypeError(type))) {
            edgeConsumer.acceptEdge(new Edge(source, target, type));
            edgeCount++;
        }
    }

    void acceptBanChange(long lineNumber, BanChange change) throws InputException {
        if (!options.sourcePrefix.isEmpty() || !options.targetPrefix.isEmpty()) {
            throw new InputException(lineNumber, "--source-prefix and --target-prefix cannot apply to a ban change");
        }
        if (exports.isStoredKey(change.node())
                || checkValue(lineNumber, "node", change.node(), validator.findKeyError(change.node()))) {
            bans.addChange(change, exports.isInsideFile());
        }
    }

    /** Precedes the first record of an export, or its last line if it has no record. */
    void beginExport(String firstLine) {
        edgeConsumer.beginExport(exports.beginFile(firstLine));
    }

    void completeExport(long version, @Nullable ExportOrigin origin) {
        exports.completeFile(version, origin);
        edgeConsumer.endExport();
    }

    /** Ends an export that --allow-incomplete-export accepts. */
    void endIncompleteExport() throws InputException {
        edgeConsumer.endExport();
        for (ExportSet.DeferredEdge deferred : exports.closeFile()) {
            rejectRow(deferred.lineNumber(), "a key has a placeholder id, which only a complete export may hold");
        }
    }

    void rejectRow(long lineNumber, String reason) throws InputException {
        if (++badRowCount > maxBadRowCount) {
            throw new InputException(lineNumber, reason + "; stopped at --max-bad-rows " + maxBadRowCount);
        }
        printMessage(inputName + ":" + lineNumber + ": " + reason);
    }

    BanSet getBans() {
        return bans;
    }

    ExportSet getExports() {
        return exports;
    }

    long getEdgeCount() {
        return edgeCount + exports.getPlaceholderEdges().size();
    }

    long getBadRowCount() {
        return badRowCount;
    }

    private boolean checkValue(long lineNumber, String name, String value, @Nullable String error)
            throws InputException {
        if (error != null) {
            boolean isUndecodable =
                    value.codePoints().anyMatch(codePoint -> codePoint == InputText.DECODING_ERROR_MARK.charAt(0));
            rejectRow(
                    lineNumber,
                    name + " " + (isUndecodable ? "is not " + options.encoding + " text; pass --encoding" : error));
        }
        return error == null;
    }

    private void printMessage(String message) {
        errorWriter.println(sanitizeMessage(message));
    }

    /** A message may quote a whole row. Its start names the line and its end names the option, so both are kept. */
    private static String sanitizeMessage(String message) {
        int halfLength = MAX_MESSAGE_LENGTH / 2;
        return TerminalText.escapeText(
                message.length() <= MAX_MESSAGE_LENGTH
                        ? message
                        : message.substring(0, halfLength) + "..." + message.substring(message.length() - halfLength));
    }
}
