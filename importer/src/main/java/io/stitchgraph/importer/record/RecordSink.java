package io.stitchgraph.importer.record;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.mapping.ChangeEvents;
import io.stitchgraph.mapping.KeySpelling;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Applies the key rules to parsed records, passes the valid ones on, and reports the others. */
public final class RecordSink {
    /** Replaces undecodable bytes. It is an unpaired surrogate, so no valid text contains it and no key accepts it. */
    public static final String DECODING_ERROR_MARK = "\uDFFF";

    /** Receives each valid edge. */
    public interface EdgeConsumer {
        void acceptEdge(Edge edge) throws IOException;

        /** Precedes each ban change, and each node without an edge. */
        default void beginNodeRecord() throws IOException {}

        /** Precedes the first record of each export. */
        default void beginExport() throws IOException {}

        /** Receives each key of each record of an export, with the record's version. */
        default void observeExportKey(String key, long version) {}

        /** Follows the last edge of each export. */
        default void endExport() {}
    }

    private final InputOptions options;
    private final KeyValidator validator;
    private final EdgeConsumer edgeConsumer;
    private final BanSet bans = new BanSet();
    private final BanOrder banOrder;
    private final List<String> bareNodes = new ArrayList<>();
    private final Map<String, String> headerLocationsByKey = new LinkedHashMap<>();
    private final ExportSet exports = new ExportSet();
    private final Map<BlockHash, Map<BlockHash, Long>> blocksBySecret = new LinkedHashMap<>();
    private final PrintWriter errorWriter;
    private final long maxBadRowCount;
    private final AtomicLong badRowCount;
    private String inputName = "";

    private String lastValidType = Edge.DEFAULT_TYPE;
    private long edgeCount;
    private long missingCellCount;
    private boolean hasRecordOutsideExport;

    public RecordSink(InputOptions options, EdgeConsumer edgeConsumer, PrintWriter errorWriter, long maxBadRowCount) {
        this(options, edgeConsumer, errorWriter, maxBadRowCount, new AtomicLong());
    }

    private RecordSink(
            InputOptions options,
            EdgeConsumer edgeConsumer,
            PrintWriter errorWriter,
            long maxBadRowCount,
            AtomicLong badRowCount) {
        this.badRowCount = badRowCount;
        this.options = options;
        this.banOrder = new BanOrder(options.isOldestFirst);
        this.validator = options.getValidator();
        this.edgeConsumer = edgeConsumer;
        this.errorWriter = errorWriter;
        this.maxBadRowCount = maxBadRowCount;
    }

    /** Returns a sink for one source on another thread. It shares only the count of bad rows. */
    public RecordSink createSibling(EdgeConsumer siblingConsumer) {
        return new RecordSink(options, siblingConsumer, errorWriter, maxBadRowCount, badRowCount);
    }

    /** Adds what a sibling has collected, as if its source followed those of this sink. */
    public void addRecords(RecordSink sibling) throws InputFailure {
        banOrder.addAll(sibling.banOrder);
        bans.addAll(sibling.bans);
        exports.addAll(sibling.exports);
        bareNodes.addAll(sibling.bareNodes);
        headerLocationsByKey.putAll(sibling.headerLocationsByKey);
        sibling.blocksBySecret.forEach(
                (secret, versions) -> versions.forEach((hash, version) -> addBlock(secret, hash, version)));
        hasRecordOutsideExport |= sibling.hasRecordOutsideExport;
        edgeCount += sibling.edgeCount;
        missingCellCount += sibling.missingCellCount;
    }

    /** Precedes the records of each input. */
    public void beginInput(String name, String description) {

        inputName = name;
        printMessage(name + ": " + description);
    }

    /** Follows the records of each input. */
    public void endInput() throws InputFailure {
        banOrder.endInput();
    }

    /** The same as {@link #acceptEdge}, for keys that have passed {@link #checkKey}. */
    void acceptCheckedKeys(long lineNumber, String source, String target, @Nullable String rawType) throws IOException {
        String type = Objects.requireNonNullElse(rawType, Edge.DEFAULT_TYPE);
        if (checkType(lineNumber, type)) {
            acceptValidEdge(new Edge(source, target, type));
        }
    }

    /** rawType is null if the row has no type. */
    public void acceptEdge(long lineNumber, String source, String target, @Nullable String rawType) throws IOException {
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
                && checkSpelling(lineNumber, source)
                && checkSpelling(lineNumber, target)
                && checkType(lineNumber, type)) {
            acceptValidEdge(new Edge(source, target, type));
        }
    }

    /** Returns the edge only if {@link #acceptEdge} would pass it on, and reports nothing. Thread-safe. */
    @Nullable
    Edge findValidEdge(String source, String target, @Nullable String rawType) {
        String type = Objects.requireNonNullElse(rawType, Edge.DEFAULT_TYPE);
        return isValidKey(source) && isValidKey(target) && ChangeEvents.findTypeError(type) == null
                ? new Edge(source, target, type)
                : null;
    }

    void acceptValidEdge(Edge edge) throws IOException {
        edgeConsumer.acceptEdge(edge);
        edgeCount++;
        hasRecordOutsideExport |= !exports.isInsideFile();
    }

    private boolean isValidKey(String key) {
        return validator.findKeyError(key) == null && findDefect(key) == null;
    }

    private KeySpelling.@Nullable Defect findDefect(String key) {
        return options.hasVerbatimKeys ? null : KeySpelling.findDefect(key, options::isPrefix);
    }

    public void acceptBanChange(long lineNumber, BanChange change) throws IOException {
        edgeConsumer.beginNodeRecord();
        if (exports.isStoredKey(change.node()) || checkKey(lineNumber, "node", change.node())) {
            if (change.version() == 0) {
                banOrder.addChange(change.node(), change.banned(), inputName, lineNumber);
            }
            boolean isFromExport = exports.isInsideFile() && change.version() > 0;
            hasRecordOutsideExport |= !isFromExport;
            if (isFromExport && bans.hasExportChange(change)) {
                exports.getOpenFile().addRepeatedBanLine();
            }
            bans.addChange(change, isFromExport);
        }
    }

    /** Receives an export's node that has no edge and no ban. */
    public void acceptBareNode(long lineNumber, String node) throws IOException {
        edgeConsumer.beginNodeRecord();
        if (exports.isStoredKey(node) || checkKey(lineNumber, "node", node)) {
            bareNodes.add(node);
        }
    }

    public void acceptBlock(BlockHash secret, BlockHash hash, long version) throws IOException {
        edgeConsumer.beginNodeRecord();
        addBlock(secret, hash, version);
    }

    public void observeExportKey(String key, long version) {
        edgeConsumer.observeExportKey(key, version);
    }

    /** Precedes the first line of an export. */
    public void beginExport() throws IOException {
        exports.beginFile();
        edgeConsumer.beginExport();
    }

    public void completeExport(long version, @Nullable ExportOrigin origin) {
        bans.closeExport();
        exports.completeFile(version, origin);
        edgeConsumer.endExport();
    }

    /** Ends an export that --allow-incomplete-export accepts. */
    public void endIncompleteExport() throws InputException {
        bans.closeExport();
        edgeConsumer.endExport();
        for (ExportSet.DeferredEdge deferred : exports.closeIncompleteFile()) {
            rejectRow(deferred.lineNumber(), "a key has a placeholder id, which only a complete export may hold");
        }
    }

    /** Returns true if key is valid, and otherwise reports it. */
    boolean checkKey(long lineNumber, String name, String key) throws InputException {
        return checkValue(lineNumber, name, key, validator.findKeyError(key)) && checkSpelling(lineNumber, key);
    }

    /** Receives the node that the header of a ban list would ban if it were a row. */
    void addHeaderKey(long lineNumber, String key) {
        if (isValidKey(key)) {
            headerLocationsByKey.put(key, inputName + ":" + lineNumber);
        }
    }

    /** Returns FILE:LINE for each key of {@link #addHeaderKey}. */
    public Map<String, String> getHeaderLocations() {
        return headerLocationsByKey;
    }

    public void countMissingCell() {
        missingCellCount++;
    }

    public long getMissingCellCount() {
        return missingCellCount;
    }

    public void rejectRow(long lineNumber, String reason) throws InputException {
        if (badRowCount.incrementAndGet() > maxBadRowCount) {
            throw new InputException(lineNumber, reason + "; stopped at --max-bad-rows " + maxBadRowCount);
        }
        printMessage(inputName + ":" + lineNumber + ": " + reason);
    }

    public BanSet getBans() {
        return bans;
    }

    public List<String> getBareNodes() {
        return bareNodes;
    }

    /** Returns the hashes of the exports' blocks by their secret, each with the last version that is known to have it. */
    public Map<BlockHash, Map<BlockHash, Long>> getBlocks() {
        return blocksBySecret;
    }

    private void addBlock(BlockHash secret, BlockHash hash, long version) {
        blocksBySecret.computeIfAbsent(secret, _ -> new LinkedHashMap<>()).merge(hash, version, Math::max);
    }

    /** Returns true if the input has an edge or a ban change that is not part of an export. */
    public boolean hasRecordOutsideExport() {
        return hasRecordOutsideExport;
    }

    public ExportSet getExports() {
        return exports;
    }

    public long getEdgeCount() {
        return edgeCount + exports.getPlaceholderEdges().size();
    }

    public long getBadRowCount() {
        return badRowCount.get();
    }

    /** The keys of an export are stored ones, whatever their spelling. */
    private boolean checkSpelling(long lineNumber, String key) throws InputException {
        KeySpelling.Defect defect = exports.isInsideFile() ? null : findDefect(key);
        if (defect != null) {
            rejectRow(
                    lineNumber,
                    defect.reason() + "; " + defect.remedy() + ", or pass --verbatim-keys if '" + key
                            + "' is the real key");
        }
        return defect == null;
    }

    /** Most rows have the type of the row before. */
    private boolean checkType(long lineNumber, String type) throws InputException {
        if (type.equals(lastValidType)) {
            return true;
        }
        String error = exports.isInsideFile() ? KeyValidator.findTypeError(type) : ChangeEvents.findTypeError(type);
        if (!checkValue(lineNumber, "type", type, error)) {
            return false;
        }
        lastValidType = type;
        return true;
    }

    private boolean checkValue(long lineNumber, String name, String value, @Nullable String error)
            throws InputException {
        if (error != null) {
            boolean isUndecodable =
                    value.codePoints().anyMatch(codePoint -> codePoint == DECODING_ERROR_MARK.charAt(0));
            boolean canSkip = !name.equals("type") && options.isMissing(value);
            String reason = isUndecodable ? "is not " + options.encoding + " text; pass --encoding" : error;
            rejectRow(lineNumber, name + " " + reason + (canSkip ? "; --skip-missing skips such cells" : ""));
        }
        return error == null;
    }

    public void printMessage(String message) {
        errorWriter.println(InputFailure.sanitizeMessage(message));
    }
}
