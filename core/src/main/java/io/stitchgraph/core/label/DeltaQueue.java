package io.stitchgraph.core.label;

import io.stitchgraph.platform.ByteReader;
import java.util.ArrayDeque;

/**
 * A label index and the versions that it has yet to apply, so that its owner can apply them in small batches between
 * reads. A partly applied version is invisible, like any version that is newer than a read. Single-threaded.
 */
public final class DeltaQueue {
    private record QueuedVersion(long previousVersion, long version, ByteReader deltas) {}

    private final LabelIndex index;
    private final ArrayDeque<QueuedVersion> versions = new ArrayDeque<>();
    private boolean isFirstVersionStarted;
    private long queuedBytes;

    public DeltaQueue(LabelIndex index) {
        this.index = index;
    }

    /** Queues the deltas of version. No version between previousVersion and that one may have any. */
    public void addVersion(long previousVersion, long version, byte[] deltas) {
        versions.addLast(new QueuedVersion(previousVersion, version, new ByteReader(deltas)));
        queuedBytes += deltas.length;
    }

    public boolean isEmpty() {
        return versions.isEmpty();
    }

    public long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the newest version that can be read without applying anything, given the newest one that is known. */
    public long getAppliedVersion(long knownVersion) {
        return versions.isEmpty() ? knownVersion : versions.getFirst().previousVersion();
    }

    /** Applies all queued deltas up to version, and returns the index. It may then be read at that version or before. */
    public LabelIndex applyThrough(long version) {
        while (!versions.isEmpty() && versions.getFirst().version() <= version) {
            applyBatch();
        }
        return index;
    }

    /** Applies a few records of the oldest version, which must exist, and returns their bytes. */
    public int applyBatch() {
        QueuedVersion first = versions.getFirst();
        if (!isFirstVersionStarted) {
            index.startVersion(first.version());
        }
        int oldByteCount = first.deltas().getRemaining();
        index.applyBatch(first.deltas());
        isFirstVersionStarted = first.deltas().hasRemaining();
        if (!isFirstVersionStarted) {
            versions.removeFirst();
        }
        int appliedByteCount = oldByteCount - first.deltas().getRemaining();
        queuedBytes -= appliedByteCount;
        return appliedByteCount;
    }
}
