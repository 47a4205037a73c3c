package io.stitchgraph.cli.importer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportFile;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.http.request.KeyValidator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exports in the input. An export may hold keys that have become placeholders since they were stored. Their edges
 * are deferred until the last line shows that the input is an export, and not a file with similar fields.
 */
final class ExportSet {
    private static final long NO_FILE = -1;
    /** An id has 53 bits, which every JSON parser reads exactly. */
    private static final int FILE_ID_SHIFT = Long.SIZE - 53;

    record DeferredEdge(long lineNumber, Edge edge) {}

    private final List<ExportFile> completeFiles = new ArrayList<>();
    private final List<Edge> placeholderEdges = new ArrayList<>();
    private final ReleasedExportEvidence evidence = new ReleasedExportEvidence();
    private List<DeferredEdge> deferredEdges = new ArrayList<>();
    private long fileId = NO_FILE;

    /** Returns the file's id, which a truncated copy shares. */
    long beginFile(String firstLine) {
        fileId = Hashing.komihash5_0().hashCharsToLong(firstLine.strip()) >>> FILE_ID_SHIFT;
        evidence.beginFile();
        return fileId;
    }

    void addAll(ExportSet other) {
        completeFiles.addAll(other.completeFiles);
        placeholderEdges.addAll(other.placeholderEdges);
        evidence.addAll(other.evidence);
    }

    ReleasedExportEvidence getEvidence() {
        return evidence;
    }

    boolean isInsideFile() {
        return fileId != NO_FILE;
    }

    /** Returns whether an export is being read and key is valid, apart from the rule against placeholders. */
    boolean isStoredKey(String key) {
        return isInsideFile() && KeyValidator.ALLOWING_PLACEHOLDERS.findKeyError(key) == null;
    }

    void deferEdge(long lineNumber, Edge edge) {
        deferredEdges.add(new DeferredEdge(lineNumber, edge));
    }

    void completeFile(long version, @Nullable ExportOrigin origin) {
        completeFiles.add(new ExportFile(fileId, version, origin));
        closeFile().forEach(deferred -> placeholderEdges.add(deferred.edge()));
    }

    /** Ends the current export, and returns its deferred edges. */
    List<DeferredEdge> closeFile() {
        List<DeferredEdge> edges = deferredEdges;
        deferredEdges = new ArrayList<>();
        fileId = NO_FILE;
        return edges;
    }

    List<ExportFile> getCompleteFiles() {
        return completeFiles;
    }

    /** Returns the deferred edges of the complete exports. */
    List<Edge> getPlaceholderEdges() {
        return placeholderEdges;
    }
}
