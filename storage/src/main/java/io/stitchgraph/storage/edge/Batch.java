package io.stitchgraph.storage.edge;

import org.jspecify.annotations.Nullable;

/** Records with one version, as the head of an immutable list of such groups. */
final class Batch {
    final long version;
    final byte[] array;
    final int offset;
    final int length;
    final @Nullable Batch previous;
    /** The sum of the lengths in the list. */
    final int totalBytes;

    Batch(long version, byte[] array, int offset, int length, @Nullable Batch previous) {
        this.version = version;
        this.array = array;
        this.offset = offset;
        this.length = length;
        this.previous = previous;
        this.totalBytes = Math.addExact(length, previous == null ? 0 : previous.totalBytes);
    }
}
