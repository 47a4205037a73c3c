package io.stitchgraph.core.merge;

import static io.stitchgraph.core.memory.Segments.INT;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Segments;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The append-only entries of one generation of the {@link Window}, and the snapshots through which a checkpoint reads
 * them. Single-threaded, except for a snapshot. An entry has these fields:
 *
 * <pre>
 * long    next entry in the chain
 * long    label: the subject of a label entry, or the first label of a key entry
 * int     body length &lt;&lt; 1, plus KEY_FLAG in a key entry
 *         body: the key, or the label's state in the stitcher's encoding
 * </pre>
 */
final class WindowGeneration {
    static final int LABEL_OFFSET = 8;
    static final int HEADER_OFFSET = 16;
    static final int BODY_OFFSET = 20;
    static final int KEY_FLAG = 1;

    /** Receives an entry, whose body is at the start of the array. */
    interface EntryVisitor {
        void visitEntry(boolean isKey, long label, byte[] body, int bodyLength);
    }

    /** The entries at one time. Any thread may read them, because it ignores the chains, which do change. */
    static final class Snapshot {
        final long baseVersion;
        private final MemorySegment[] slices;
        private final NewPairTable newPairs;
        private volatile boolean isReleased;

        private Snapshot(long baseVersion, MemorySegment[] slices, NewPairTable newPairs) {
            this.baseVersion = baseVersion;
            this.slices = slices;
            this.newPairs = newPairs;
        }

        /** Visits the new pairs as entries, in the order of their labels. They precede those of drainEntries. */
        void visitNewPairs(EntryVisitor visitor) {
            newPairs.visitPairs(visitor);
        }

        /** Visits the entries from old to new, and then lets the window reuse their pages. */
        void drainEntries(EntryVisitor visitor) {
            if (isReleased) {
                throw new IllegalStateException("the snapshot with baseVersion=" + baseVersion + " was already read");
            }
            visitEntries(slices, visitor);
            isReleased = true;
        }
    }

    final PagedArena arena;
    final NewPairTable newPairs;

    /** The generation has the changes of the versions after this one. */
    final long baseVersion;

    /** Includes the new pairs. */
    long entryCount;

    long byteCount;

    private final List<Snapshot> snapshots = new ArrayList<>();

    WindowGeneration(PagedArena arena, int shardCount, long baseVersion) {
        this.newPairs = new NewPairTable(shardCount);
        this.arena = arena;
        this.baseVersion = baseVersion;
    }

    boolean containsKey(Predicate<byte[]> condition) {
        boolean[] isFound = {false};
        visitEntries(
                arena.getCommittedSlices(),
                (isKey, _, body, length) ->
                        isFound[0] = isFound[0] || (isKey && condition.test(Arrays.copyOf(body, length))));
        return isFound[0];
    }

    private static void visitEntries(MemorySegment[] slices, EntryVisitor visitor) {
        byte[] body = new byte[Window.MAX_BODY_BYTES];
        for (MemorySegment slice : slices) {
            for (long offset = 0; offset < slice.byteSize(); ) {
                int header = slice.get(INT, offset + HEADER_OFFSET);
                int length = header >>> 1;
                Segments.readBytes(slice, offset + BODY_OFFSET, body, length);
                visitor.visitEntry((header & KEY_FLAG) != 0, slice.get(LONG, offset + LABEL_OFFSET), body, length);
                offset += BODY_OFFSET + length;
            }
        }
    }

    Snapshot captureSnapshot() {
        var snapshot = new Snapshot(baseVersion, arena.getCommittedSlices(), newPairs.captureSnapshot());
        snapshots.removeIf(older -> older.isReleased);
        snapshots.add(snapshot);
        return snapshot;
    }

    /** Returns whether a checkpoint may still read the pages, which then must not be reused. */
    boolean isCaptured() {
        return snapshots.stream().anyMatch(snapshot -> !snapshot.isReleased);
    }
}
