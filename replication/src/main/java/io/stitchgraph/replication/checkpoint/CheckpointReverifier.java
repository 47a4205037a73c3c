package io.stitchgraph.replication.checkpoint;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.message.Message.FileInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a damaged replica's own checkpoint again, because a read error may be transient, and restores it once every
 * chunk has passed its checksum. A chunk that fails is retried until it passes, so permanent damage costs one read for
 * each retry. It changes no file. Owned by the event loop.
 */
final class CheckpointReverifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointReverifier.class);
    private static final long MIN_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long MAX_CHUNK_DELAY_NANOS = SECONDS.toNanos(8);

    /** A restore can fail although its files have passed, and the next pass then reads the whole checkpoint again. */
    private static final long MAX_PASS_DELAY_NANOS = MINUTES.toNanos(5);

    /** A delay is the time since this instance's creation, divided by this. */
    private static final int DELAY_DIVISOR = 4;

    /** The next chunk to verify. */
    private record Cursor(CheckpointFiles checkpoint, int fileIndex, long offset) {
        boolean isAtEnd() {
            return fileIndex == checkpoint.files().size();
        }

        /** Blocks, and returns the cursor of the following chunk. */
        Cursor verifyChunk() {
            FileInfo file = checkpoint.files().get(fileIndex);
            checkpoint.verifyStoredChunk(file, offset);
            long nextOffset = offset + FileChecksums.CHUNK_BYTES;
            return nextOffset < file.size()
                    ? new Cursor(checkpoint, fileIndex, nextOffset)
                    : new Cursor(checkpoint, fileIndex + 1, 0);
        }
    }

    private final GroupContext context;
    private final StateMachineDriver driver;
    private final String name;
    private final long binding;
    private final long startNanos;

    /** Null until the current pass has read the manifest. */
    private @Nullable Cursor cursor;

    private boolean isStepPending;
    private long nextStepNanos;

    /** Valid for as long as the log names its current checkpoint and the state stays damaged. */
    CheckpointReverifier(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
        name = context.log.getCheckpoint().name();
        binding = driver.checkpoints.computeBinding(name);
        startNanos = context.getNanoTime();
        delayNextStep(MAX_CHUNK_DELAY_NANOS);
    }

    boolean isForCheckpoint(String checkpointName) {
        return name.equals(checkpointName);
    }

    /** Starts the next read or the restore, if it is due. Must not be called during a restore. */
    void advanceVerification() {
        if (isStepPending || context.getNanoTime() - nextStepNanos < 0) {
            return;
        }
        Cursor current = cursor;
        if (current != null && current.isAtEnd()) {
            LOGGER.info("{} has passed its checksums, so it is restored again", name);
            cursor = null;
            delayNextStep(MAX_PASS_DELAY_NANOS);
            driver.restoreOwnCheckpoint();
            return;
        }
        isStepPending = true;
        driver.checkpoints.retainDirectory(name);
        driver.checkpoints.<Runnable>runScrub(root -> runStep(root, current), continuation -> {
            isStepPending = false;
            continuation.run();
            driver.checkpoints.releaseDirectory(name);
            context.scheduleStep();
        });
    }

    /** Runs on the worker, and returns the continuation for the loop. */
    private Runnable runStep(Directory root, @Nullable Cursor current) {
        try {
            Cursor next = current == null
                    ? new Cursor(CheckpointFiles.readManifest(name, binding, root.openDirectory(name)), 0, 0)
                    : current.verifyChunk();
            return () -> cursor = next;
        } catch (CorruptDataException _) {
            return () -> delayNextStep(MAX_CHUNK_DELAY_NANOS);
        }
    }

    private void delayNextStep(long maxDelayNanos) {
        long now = context.getNanoTime();
        nextStepNanos = now + Math.clamp((now - startNanos) / DELAY_DIVISOR, MIN_DELAY_NANOS, maxDelayNanos);
    }
}
