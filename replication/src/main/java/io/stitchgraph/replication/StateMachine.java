package io.stitchgraph.replication;

import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a group replicates. All calls and callbacks run on the event loop, and no call is made from inside a
 * call to {@link Replica}.
 *
 * <p>A checkpoint is a flat directory of immutable files. A file name that starts with {@link #SHARED_FILE_PREFIX}
 * identifies its content in the whole group, so a transfer skips it if the receiver has it. The replica adds the file
 * {@code manifest}, with which it verifies the others when it restores, sends, receives and scrubs them. Of a shared
 * file a restore verifies only the start, so such files must also carry their own checksums.
 */
public interface StateMachine {
    String SHARED_FILE_PREFIX = "shared-";

    /**
     * Replaces the whole state with a checkpoint, or with the initial state if checkpoint is null. This is the first
     * call. No entry is applied and no checkpoint is created until onDone has run, with the reason if the checkpoint is
     * damaged and otherwise null. The directory may be deleted after that, so files that stay in use must be linked.
     */
    void restoreCheckpoint(@Nullable Directory checkpoint, Consumer<@Nullable String> onDone);

    /** Applies a committed entry, in index order. Indexes of Raft's own entries are skipped. Must not modify entry. */
    void applyEntry(long index, long term, byte[] entry);

    /** Returning false postpones the next {@link #applyEntry}, at most until {@link Replica#resumeApplying}. */
    default boolean canApplyEntry() {
        return true;
    }

    /**
     * Returning true starts a checkpoint even if no entry has been applied since the last, which releases the files that
     * only the last one links. Polled after each batch of events and at least every 250 ms, except during a checkpoint.
     */
    default boolean needsCheckpoint() {
        return false;
    }

    /**
     * Captures the state after the last applied entry. Entries are applied while the capture is written. There is at
     * most one capture at a time, and its writer always runs to completion before a restore begins.
     */
    CheckpointWriter captureCheckpoint();

    /**
     * Returns the checksums that were computed while shared files were written, by name. Any other new file is read
     * back, which delays its checkpoint and cannot reveal damage that the file has suffered before.
     */
    default Map<String, FileChecksums> getWrittenChecksums() {
        return Map.of();
    }

    /**
     * Returns a new repairer for the case that no replica has an intact checkpoint, or null if there is none. With one, the
     * replica also corrects inverted bits in the unshared files, so a restore must verify each by a checksum of its own.
     */
    default @Nullable CheckpointRepairer createRepairer() {
        return null;
    }

    /** Reports a change of {@link Replica#isLeader}, {@link Replica#getLeaderId} or {@link Replica#getTerm}. */
    void handleLeaderChange();

    /** Writes one captured state. */
    interface CheckpointWriter {
        /** Fills the empty directory target on workers, and runs onDurable on the loop once it is all synced. */
        void writeTo(Directory target, Runnable onDurable);
    }
}
