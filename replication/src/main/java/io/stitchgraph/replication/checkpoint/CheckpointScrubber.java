package io.stitchgraph.replication.checkpoint;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.message.Message.FileInfo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a replica's checkpoint in the background, and repairs it. The first remedy is a new checkpoint, which
 * rewrites from memory every file that is not shared. If that checkpoint still has the damaged file, the state is
 * rebuilt from a peer. Owned by the event loop.
 */
final class CheckpointScrubber implements Scrubber.Target {
    private record Damage(String checkpointName, String fileName, long offset) {}

    private final GroupContext context;
    private final StateMachineDriver driver;
    private final Scrubber scrubber;
    private final String path;
    private @Nullable Damage damage;
    private boolean isRechecking;

    CheckpointScrubber(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
        scrubber = driver.checkpoints.getScrubber();
        path = CheckpointStore.getPath(CheckpointStore.getNamePrefix(context.log.getGroupId()) + "*");
        scrubber.addTarget(this);
    }

    /** Returns whether the checkpoint is known or suspected to be damaged, so that it must not be offered to peers. */
    boolean hasDamage() {
        return damage != null;
    }

    /** Starts the repair of the chunk at offset. */
    void handleDamagedChunk(String checkpointName, String fileName, long offset, String reason) {
        if (damage == null && driver.isRunning() && !context.isStopped()) {
            damage = new Damage(checkpointName, fileName, offset);
            scrubber.reportDamage(path, reason + "; writing a new checkpoint");
            if (checkpointName.equals(context.log.getCheckpoint().name())) {
                context.log.requestCheckpoint();
            }
            context.scheduleStep();
        }
    }

    /** Records that the state is unusable for reason, or with null that a restore has succeeded. */
    void recordState(@Nullable String reason) {
        damage = null;
        if (reason == null) {
            scrubber.reportRepair(path);
        } else {
            scrubber.reportDamage(path, reason + "; fetching a checkpoint from a peer");
        }
    }

    /** Checks whether a newer checkpoint has removed the damage. */
    void advanceRepair() {
        Damage found = damage;
        CheckpointFiles current = driver.getCheckpointFiles();
        if (found == null || current == null || isRechecking || current.name().equals(found.checkpointName())) {
            return;
        }
        FileInfo file = current.findFile(found.fileName());
        if (file == null || !file.isShared()) {
            recordState(null);
            return;
        }
        isRechecking = true;
        runCheck(current, () -> current.verifyStoredChunk(file, found.offset()), reason -> {
            isRechecking = false;
            if (!found.equals(damage) || !driver.isRunning() || context.isStopped()) {
                return;
            }
            if (reason == null) {
                recordState(null);
            } else {
                driver.reportFileDamage(reason);
            }
        });
    }

    @Override
    public Scrubber.Pass startPass() {
        return new FilePass();
    }

    /** Runs check on a worker, and passes the damage that it finds, or null. */
    private void runCheck(CheckpointFiles checkpoint, Runnable check, Consumer<@Nullable String> onDone) {
        driver.checkpoints.retainDirectory(checkpoint.name());
        driver.checkpoints.runScrub(
                _ -> {
                    try {
                        check.run();
                        return "";
                    } catch (CorruptDataException failure) {
                        return String.valueOf(failure.getMessage());
                    }
                },
                reason -> {
                    onDone.accept(reason.isEmpty() ? null : reason);
                    driver.checkpoints.releaseDirectory(checkpoint.name());
                });
    }

    /** Follows each file by its name into newer checkpoints, so that frequent checkpoints do not restart the pass. */
    private final class FilePass implements Scrubber.Pass {
        private final Deque<String> remainingNames = new ArrayDeque<>();
        private boolean isStarted;
        private long offset;

        @Override
        public void runStep(Scrubber.StepListener listener) {
            if (context.isStopped()) {
                scrubber.removeTarget(CheckpointScrubber.this);
                scrubber.reportRepair(path);
            }
            CheckpointFiles current = driver.getCheckpointFiles();
            if (current == null || context.isStopped() || (isStarted && remainingNames.isEmpty())) {
                listener.finishStep(0, true);
            } else if (isStarted) {
                verifyNextChunk(current, listener);
            } else {
                isStarted = true;
                current.files().forEach(file -> remainingNames.add(file.name()));
                Runnable check =
                        () -> CheckpointFiles.readManifest(current.name(), current.binding(), current.directory());
                runCheck(current, check, reason -> {
                    if (reason != null) {
                        handleDamagedChunk(current.name(), CheckpointFiles.MANIFEST_NAME, 0, reason);
                    }
                    listener.finishStep(0, false);
                });
            }
        }

        private void verifyNextChunk(CheckpointFiles current, Scrubber.StepListener listener) {
            FileInfo file = current.findFile(remainingNames.getFirst());
            long chunkOffset = offset;
            offset += FileChecksums.CHUNK_BYTES;
            if (file == null || offset >= file.size()) {
                remainingNames.removeFirst();
                offset = 0;
            }
            if (file == null || chunkOffset >= file.size()) {
                listener.finishStep(0, false);
                return;
            }
            runCheck(current, () -> current.verifyStoredChunk(file, chunkOffset), reason -> {
                if (reason != null) {
                    handleDamagedChunk(current.name(), file.name(), chunkOffset, reason);
                }
                listener.finishStep(file.checksums().getChunkLength(chunkOffset), false);
            });
        }
    }
}
