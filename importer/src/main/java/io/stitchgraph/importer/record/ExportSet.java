package io.stitchgraph.importer.record;

import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.keys.KeyValidator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The exports in the input. An export may hold keys that have become placeholders since they were stored. Lines in its
 * form may be another program's, so the edges with such keys wait for its last line.
 */
public final class ExportSet {
    record DeferredEdge(long lineNumber, Edge edge) {}

    private final List<ExportSummary> completeFiles = new ArrayList<>();
    private final List<ExportSummary> incompleteFiles = new ArrayList<>();
    private final List<Edge> placeholderEdges = new ArrayList<>();
    private List<DeferredEdge> deferredEdges = new ArrayList<>();
    private @Nullable ExportSummary openFile;

    void beginFile() {
        openFile = new ExportSummary();
    }

    public ExportSummary getOpenFile() {
        return Objects.requireNonNull(openFile);
    }

    void addAll(ExportSet other) {
        completeFiles.addAll(other.completeFiles);
        incompleteFiles.addAll(other.incompleteFiles);
        placeholderEdges.addAll(other.placeholderEdges);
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

    void completeFile(long version, @Nullable ExportOrigin origin) {
        getOpenFile().setOrigin(version, origin);
        closeFile(completeFiles).forEach(deferred -> placeholderEdges.add(deferred.edge()));
    }

    /** Ends the current export without a valid last line, and returns its deferred edges. */
    List<DeferredEdge> closeIncompleteFile() {
        return closeFile(incompleteFiles);
    }

    public List<ExportSummary> getCompleteFiles() {
        return completeFiles;
    }

    public List<ExportSummary> getAllFiles() {
        return Stream.concat(completeFiles.stream(), incompleteFiles.stream()).toList();
    }

    public boolean hasIncompleteFile() {
        return !incompleteFiles.isEmpty();
    }

    /** Returns the deferred edges of the complete exports. */
    public List<Edge> getPlaceholderEdges() {
        return placeholderEdges;
    }

    private List<DeferredEdge> closeFile(List<ExportSummary> closedFiles) {
        closedFiles.add(getOpenFile());
        openFile = null;
        List<DeferredEdge> edges = deferredEdges;
        deferredEdges = new ArrayList<>();
        return edges;
    }
}
