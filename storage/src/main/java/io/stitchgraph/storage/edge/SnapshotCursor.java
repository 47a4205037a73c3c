package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Reads one range of source hashes of an {@link EdgeSnapshot}. */
final class SnapshotCursor implements EdgeCursor {
    private final EdgeSnapshot snapshot;
    private final int minSourceHash;
    private final int maxSourceHash;
    private final long maxVersion;
    private final int readAheadBytes;
    private final ByteWriter lastSource = new ByteWriter();
    private @Nullable MergeIterator edges;
    private EdgeView edge = new EdgeView();
    private boolean isNewSource;

    SnapshotCursor(EdgeSnapshot snapshot, int minSourceHash, int maxSourceHash, long maxVersion, int readAheadBytes) {
        this.readAheadBytes = readAheadBytes;
        this.snapshot = snapshot;
        this.minSourceHash = minSourceHash;
        this.maxSourceHash = maxSourceHash;
        this.maxVersion = maxVersion;
    }

    @Override
    public boolean advanceEdge() {
        snapshot.requireAvailable();
        try {
            if (edges == null) {
                edges = snapshot.openIterator(minSourceHash, readAheadBytes);
            }
            for (EdgeView next = edges.readNextEdge();
                    next != null && EdgeView.getSourceHash(next.sortKey) <= maxSourceHash;
                    next = edges.readNextEdge()) {
                if (next.version <= maxVersion) {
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
    public long getVersion() {
        return edge.version;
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
