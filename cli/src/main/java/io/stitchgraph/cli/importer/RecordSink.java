package io.stitchgraph.cli.importer;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.http.request.KeyValidator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the key rules to parsed records, passes the valid ones on, and reports the others. */
final class RecordSink {
    /** Receives each valid edge. */
    interface EdgeConsumer {
        void acceptEdge(Edge edge) throws IOException;

        /** Precedes the first edge of each export. */
        default void beginExport(long fileId) {}

        /** Follows the last edge of each export. */
        default void endExport() {}
    }

    private final InputOptions options;
    private final KeyValidator validator;
    private final EdgeConsumer edgeConsumer;
    private final BanSet bans = new BanSet();
    private final ExportSet exports = new ExportSet();
    private final PrintWriter errorWriter;
    private final long maxBadRowCount;
    private String inputName = "";
    private String lastValidType = Edge.DEFAULT_TYPE;
    private long edgeCount;
    private long badRowCount;
    private long missingCellCount;

    RecordSink(InputOptions options, EdgeConsumer edgeConsumer, PrintWriter errorWriter, long maxBadRowCount) {
        this.options = options;
        this.validator = options.getValidator();
        this.edgeConsumer = edgeConsumer;
        this.errorWriter = errorWriter;
        this.maxBadRowCount = maxBadRowCount;
    }

    /** Precedes the records of each input. */
    void beginInput(String name, String description) {
        inputName = name;
        printMessage(name + ": " + description);
    }

    /** rawType is null if the row has no type. */
    void acceptEdge(long lineNumber, String source, String target, @Nullable String rawType) throws IOException {
        String type = Objects.requireNonNullElse(rawType, Edge.DEFAULT_TYPE);
        String sourceError = validator.findKeyError(source);
        String targetError = validator.findKeyError(target);
        if ((sourceError != null || targetError != null)
                && exports.isStoredKey(source)
                && exports.isStoredKey(target)
                && KeyValidator.findTypeError(type) == null) {
            exports.deferEdge(lineNumber, new Edge(source, target, type));
        } else if (checkValue(lineNumber, "source", source, sourceError)
                && checkValue(lineNumber, "target", target, targetError)
                && checkType(lineNumber, type)) {
            edgeConsumer.acceptEdge(new Edge(source, target, type));
            edgeCount++;
        }
    }

    void acceptBanChange(long lineNumber, BanChange change) throws InputException {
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

    /** Returns true if key is valid, and otherwise reports it. */
    boolean checkKey(long lineNumber, String name, String key) throws InputException {
        return checkValue(lineNumber, name, key, validator.findKeyError(key));
    }

    void countMissingCell() {
        missingCellCount++;
    }

    long getMissingCellCount() {
        return missingCellCount;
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

    /** Returns true if the user or the records show that no shard of a 0.3.0 export at exportVersion is missing. */
    boolean hasAllShards(long exportVersion) {
        return options.completesRestore || exports.getEvidence().showsAllShards(exportVersion);
    }

    long getEdgeCount() {
        return edgeCount + exports.getPlaceholderEdges().size();
    }

    long getBadRowCount() {
        return badRowCount;
    }

    /** Most rows have the type of the row before. */
    private boolean checkType(long lineNumber, String type) throws InputException {
        if (!type.equals(lastValidType) && !checkValue(lineNumber, "type", type, KeyValidator.findTypeError(type))) {
            return false;
        }
        lastValidType = type;
        return true;
    }

    private boolean checkValue(long lineNumber, String name, String value, @Nullable String error)
            throws InputException {
        if (error != null) {
            boolean isUndecodable =
                    value.codePoints().anyMatch(codePoint -> codePoint == InputText.DECODING_ERROR_MARK.charAt(0));
            boolean canSkip = !name.equals("type") && options.isMissing(value);
            String reason = isUndecodable ? "is not " + options.encoding + " text; pass --encoding" : error;
            rejectRow(lineNumber, name + " " + reason + (canSkip ? "; --skip-missing skips such cells" : ""));
        }
        return error == null;
    }

    private void printMessage(String message) {
        errorWriter.println(InputFailure.sanitizeMessage(message));
    }
}
