package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.CorruptDataException;
import java.util.Objects;
import java.util.Set;

/**
 * A fixed set of edges for bulk reads on background threads. It keeps its files on the disk and postpones the store's
 * full merges, so it must be closed. Only {@link #close} belongs on the event loop; the other methods are thread-safe.
 */
public final class EdgeSnapshot implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 << 10;

    private final StoreContext context;
    private final TaskScope scope;
    private final StoreContent content;
    private final EdgeSource source;
    private final Set<RunFile> files;
    private volatile boolean isClosed;

    EdgeSnapshot(StoreContext context, TaskScope scope, StoreContent content, EdgeSource source) {
        this.context = context;
        this.scope = scope;
        this.content = content;
        this.source = source;
        files = Set.copyOf(FileRun.listFiles(source.files()));
    }

    /** Returns an upper bound of the number of edges. */
    public long getMaxEdgeCount() {
        return files.stream()
                        .mapToLong(file -> file.index.summary().edgeCount())
                        .sum()
                + source.chunks().stream()
                        .mapToLong(view -> view.chunk().getMaxEdgeCount())
                        .sum();
    }

    /** Returns a cursor over one of partCount equal ranges of the source hash. It reads nothing before it advances. */
    public EdgeCursor openCursor(int partIndex, int partCount) {
        return openCursor(partIndex, partCount, Integer.MAX_VALUE);
    }

    /** The cursor's read-ahead takes at most maxBufferBytes for all runs together, besides one block of each. */
    public EdgeCursor openCursor(int partIndex, int partCount, int maxBufferBytes) {

        Objects.checkIndex(partIndex, partCount);
        int maxSourceHash = (int) (computeMinSourceHash(partIndex + 1, partCount) - 1);
        return new SnapshotCursor(
                this,
                source,
                (int) computeMinSourceHash(partIndex, partCount),
                maxSourceHash,
                /* minVersion= */ 0,
                computeReadAheadBytes(maxBufferBytes));
    }

    /** Returns a cursor over the edges that were written after afterVersion. With skipsMatches it has only those that preview keeps. */
    public PreviewCursor openPreview(
            RemovalPreview preview, long afterVersion, boolean skipsMatches, int maxBufferBytes) {
        return new PreviewCursor(
                this, source, preview, afterVersion, skipsMatches, computeReadAheadBytes(maxBufferBytes));
    }

    /** Makes the cursors fail. */
    @Override
    public void close() {
        isClosed = true;
        content.releaseSnapshot(this);
    }

    /** Loads the filters that {@link Run#mayContainEdge} tests, in the background. */
    void requestEdgeFilters() {
        context.loop.execute(() -> content.requestFilters(KeyFilter.Kind.SORT_KEYS));
    }

    boolean hasFile(RunFile file) {
        return files.contains(file);
    }

    void requireAvailable() {
        if (isClosed || scope.isCancelled()) {
            throw new SnapshotUnavailableException(isClosed ? "it is closed" : "its store was restored or closed");
        }
    }

    /** Returns what a cursor throws after a read has failed. A file may have been closed during that read. */
    RuntimeException translateFailure(RuntimeException failure) {
        requireAvailable();
        if (failure instanceof CorruptDataException) {
            String reason = String.valueOf(failure.getMessage());
            context.loop.execute(() -> scope.reportDamage(reason));
            return new SnapshotUnavailableException(reason);
        }
        return failure;
    }

    private int computeReadAheadBytes(int maxBufferBytes) {
        return Math.min(
                BUFFER_BYTES, maxBufferBytes / Math.max(1, source.files().size()));
    }

    private static long computeMinSourceHash(int partIndex, int partCount) {
        return Integer.MIN_VALUE + ((long) partIndex << Integer.SIZE) / partCount;
    }
}
