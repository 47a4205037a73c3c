package io.stitchgraph.core.label;

import io.stitchgraph.platform.ByteReader;
import java.util.ArrayDeque;

/** A label index and the versions that it has yet to apply, so that its owner can defer them. Single-threaded. */
public final class DeltaQueue {
    private record QueuedVersion(long previousVersion, long version, ByteReader deltas) {}

    private final LabelIndex index;
    private final ArrayDeque<QueuedVersion> versions = new ArrayDeque<>();

    public DeltaQueue(LabelIndex index) {
        this.index = index;
    }

    /** Queues the deltas of version. No version between previousVersion and that one may have any. */
    public void addVersion(long previousVersion, long version, byte[] deltas) {
        versions.addLast(new QueuedVersion(previousVersion, version, new ByteReader(deltas)));
    }

    /** Returns the newest version that can be read without applying anything, given the newest one that is known. */
    public long getAppliedVersion(long knownVersion) {
        return versions.isEmpty() ? knownVersion : versions.getFirst().previousVersion();
    }

    /** Applies all queued deltas up to version, and returns the index. It may then be read at that version or before. */
    public LabelIndex applyThrough(long version) {
        while (!versions.isEmpty() && versions.getFirst().version() <= version) {
            QueuedVersion first = versions.removeFirst();
            index.applyDeltas(first.version(), first.deltas());
        }
        return index;
    }
}
