package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Reads one range of source hashes of an {@link EdgeSnapshot}. */
sealed class SnapshotCursor implements EdgeCursor permits PreviewCursor {
    private final EdgeSnapshot snapshot;
    private final EdgeSource source;
    private final int minSourceHash;
    private final int maxSourceHash;
    private final long minVersion;
    private final int readAheadBytes;
    private final ByteWriter lastSource = new ByteWriter();
    private @Nullable MergeIterator edges;
    private EdgeView edge = new EdgeView();
    private long firstVersion;
    private boolean isNewSource;

    /** The cursor may omit versions below minVersion. */
    SnapshotCursor(
            EdgeSnapshot snapshot,
            EdgeSource source,
            int minSourceHash,
            int maxSourceHash,
            long minVersion,
            int readAheadBytes) {
        this.minVersion = minVersion;
        this.readAheadBytes = readAheadBytes;
        this.snapshot = snapshot;
        this.minSourceHash = minSourceHash;
        this.maxSourceHash = maxSourceHash;
        this.source = source;
    }

    @Override
    public boolean advanceEdge() {
        snapshot.requireAvailable();
        try {
            if (edges == null) {
                edges = source.openForwardEntries(EdgeView.createLowerBound(minSourceHash), minVersion, readAheadBytes);
            }
            for (EdgeView next = edges.readNextEdge();
                    next != null && EdgeView.getSourceHash(next.sortKey) <= maxSourceHash;
                    next = edges.readNextEdge()) {
                firstVersion = next.isReverse() ? EdgeHistory.ABSENT : selectEntry(next);
                if (firstVersion != EdgeHistory.ABSENT) {
                    viewEdge(next);
                    return true;
                }
            }
            return false;
        } catch (RuntimeException failure) {
            throw snapshot.translateFailure(failure);
        }
    }

    @Override
    public boolean isNewSource() {
        return isNewSource;
    }

    @Override
    public byte[] getArray() {
        return edge.array;
    }

    @Override
    public int getSourceOffset() {
        return edge.sourceOffset;
    }

    @Override
    public int getSourceLength() {
        return edge.sourceLength;
    }

    @Override
    public int getTargetOffset() {
        return edge.targetOffset;
    }

    @Override
    public int getTargetLength() {
        return edge.targetLength;
    }

    @Override
    public int getTypeOffset() {
        return edge.typeOffset;
    }

    @Override
    public int getTypeLength() {
        return edge.typeLength;
    }

    @Override
    public void writeReverseRecord(ByteWriter writer) {
        edge.writeReverseRecord(writer);
    }

    @Override
    public long getVersion() {
        return firstVersion;
    }

    /** Returns the first version of a forward entry's edge, or {@link EdgeHistory#ABSENT} to skip it. */
    long selectEntry(EdgeView entry) {
        return source.findFirstVersion(entry);
    }

    private void viewEdge(EdgeView next) {
        edge = next;
        isNewSource = !next.hasSource(lastSource.getArray(), 0, lastSource.getLength());
        if (isNewSource) {
            lastSource.truncate(0);
            lastSource.writeRaw(next.array, next.sourceOffset, next.sourceLength);
        }
    }
}
