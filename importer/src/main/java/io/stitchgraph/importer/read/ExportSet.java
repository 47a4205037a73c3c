package io.stitchgraph.importer.read;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.core.key.KeyValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The exports in the input. Lines in the form of an export may be another program's, so edges that must follow an
 * announcement wait until the input has shown that it is an export. An export may hold keys that have become placeholders
 * since they were stored, and their edges wait for its last line.
 */
public final class ExportSet {
    /** The id of every export without records. */
    public static final long EMPTY_FILE_ID = 0;

    /** An id has 53 bits, which every JSON parser reads exactly. */
    private static final int FILE_ID_SHIFT = Long.SIZE - 53;

    /** Learns of each export before its first edge is passed on. Several parsing threads may share one. */
    public interface Listener {
        /** Never true in a run that accepts incomplete exports. */
        boolean needsAnnouncement(long fileId);

        /** May be repeated with the last line. */
        void announceExport(ExportSummary export);

        /** Returns the ids of other runs' files, whose first lines these exports may contain. */
        Set<Long> getSearchedFileIds();
    }

    record DeferredEdge(long lineNumber, Edge edge) {}

    private final List<ExportSummary> completeFiles = new ArrayList<>();
    private final List<Edge> placeholderEdges = new ArrayList<>();
    private final Set<Long> containedFileIds = new HashSet<>();
    private @Nullable Listener listener;
    private Set<Long> searchedFileIds = Set.of();
    private List<DeferredEdge> deferredEdges = new ArrayList<>();
    private @Nullable ExportSummary openFile;
    private @Nullable EdgeSpool spool;
    private boolean hasIncompleteFile;

    public void setListener(@Nullable Listener listener) {
        this.listener = listener;
    }

    @Nullable
    Listener getListener() {
        return listener;
    }

    /** Returns the file's id, which a truncated copy shares. firstRecord is null if the export has no record. */
    long beginFile(@Nullable String firstRecord) throws IOException {
        long fileId = firstRecord == null ? EMPTY_FILE_ID : computeFileId(firstRecord);
        openFile = new ExportSummary(fileId);
        if (listener != null) {
            searchedFileIds = listener.getSearchedFileIds();
            spool = listener.needsAnnouncement(fileId) ? new EdgeSpool() : null;
        }
        return fileId;
    }

    /** Notes a line in the form of an export, and returns that export. A record's line is the same at every later version. */
    ExportSummary addLine(String line) {
        if (!searchedFileIds.isEmpty() && searchedFileIds.contains(computeFileId(line))) {
            containedFileIds.add(computeFileId(line));
        }
        return Objects.requireNonNull(openFile);
    }

    /** Passes any edge of the input to consumer, now or after its export's announcement. */
    void forwardEdge(Edge edge, RecordSink.EdgeConsumer consumer) throws IOException {
        if (openFile != null) {
            openFile.sampleEdge(edge);
        }
        if (openFile == null || spool == null) {
            consumer.acceptEdge(edge);
            return;
        }
        spool.addEdge(edge);
        if (openFile.hasBothKindsOfLine() && openFile.hasFullSample()) {
            announceFile(openFile, consumer);
        }
    }

    void sampleNode(String node) {
        if (openFile != null) {
            openFile.sampleNode(node);
        }
    }

    void addAll(ExportSet other) {
        completeFiles.addAll(other.completeFiles);
        placeholderEdges.addAll(other.placeholderEdges);
        containedFileIds.addAll(other.containedFileIds);
        hasIncompleteFile |= other.hasIncompleteFile;
    }

    boolean isInsideFile() {
        return openFile != null;
    }

    /** Returns whether an export is being read and key is valid, apart from the rule against placeholders. */
    boolean isStoredKey(String key) {
        return isInsideFile() && KeyValidator.ALLOWING_PLACEHOLDERS.findKeyError(key) == null;
    }

    void deferEdge(long lineNumber, Edge edge) {
        deferredEdges.add(new DeferredEdge(lineNumber, edge));
    }

    void completeFile(long version, @Nullable ExportOrigin origin, RecordSink.EdgeConsumer consumer)
            throws IOException {
        ExportSummary file = Objects.requireNonNull(openFile);
        file.addLastLine(version, origin);
        announceFile(file, consumer);
        completeFiles.add(file);
        closeFile().forEach(deferred -> placeholderEdges.add(deferred.edge()));
    }

    /** Returns the highest version of the current export's records. */
    long getOpenFileVersion() {
        return Objects.requireNonNull(openFile).getVersion();
    }

    /** Ends the current export without a valid last line, and returns its deferred edges. */
    List<DeferredEdge> closeIncompleteFile() {
        hasIncompleteFile = true;
        return closeFile();
    }

    public boolean hasIncompleteFile() {
        return hasIncompleteFile;
    }

    /** Returns true if the input so far has an export, and not only lines of a similar form. */
    public boolean hasCertainExport() {
        return !completeFiles.isEmpty() || (openFile != null && openFile.hasBothKindsOfLine());
    }

    public List<ExportSummary> getCompleteFiles() {
        return completeFiles;
    }

    /** Returns the searched files whose first line is a line of these exports. */
    public Set<Long> getContainedFileIds() {
        return containedFileIds;
    }

    /** Returns the deferred edges of the complete exports. */
    public List<Edge> getPlaceholderEdges() {
        return placeholderEdges;
    }

    private void announceFile(ExportSummary file, RecordSink.EdgeConsumer consumer) throws IOException {
        if (listener != null) {
            listener.announceExport(file);
        }
        if (spool != null) {
            spool.drainTo(consumer);
            spool = null;
        }
    }

    private List<DeferredEdge> closeFile() {
        List<DeferredEdge> edges = deferredEdges;
        deferredEdges = new ArrayList<>();
        openFile = null;
        return edges;
    }

    private static long computeFileId(String line) {
        return Hashing.komihash5_0().hashCharsToLong(line.strip()) >>> FILE_ID_SHIFT;
    }
}
