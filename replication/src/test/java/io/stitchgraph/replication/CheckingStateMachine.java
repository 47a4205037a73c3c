package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A digest of the applied entries that checks the {@link StateMachine} contract and the group's history. */
public final class CheckingStateMachine implements StateMachine {
    private static final int ENTRIES_PER_SHARED_FILE = 200;

    Replica replica;
    public long lastIndex;
    public int peerRestoreCount;
    public int checkpointCount;
    public boolean isApplyingPaused;

    /** The entry after this many others contradicts the state, in every replay. */
    public long rejectedEntryCount = -1;

    public int rejectionCount;

    private final int serverId;
    private final GroupHistory history;
    private final EventLoop loop;
    private final Executor worker;
    private final int sharedFileBytes;
    private long digest;
    private long entryCount;
    private boolean hasRestored;
    private boolean isUsable;
    private boolean isWriting;
    private boolean isRemoved;

    CheckingStateMachine(int serverId, GroupHistory history, EventLoop loop, int sharedFileBytes) {
        this.serverId = serverId;
        this.history = history;
        this.loop = loop;
        this.sharedFileBytes = sharedFileBytes;
        worker = loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
    }

    void markRemoved() {
        isRemoved = true;
    }

    @Override
    public void restoreCheckpoint(Directory checkpoint, Consumer<String> onDone) {
        checkCall(!isWriting && replica != null, "restoreCheckpoint");
        peerRestoreCount += hasRestored && checkpoint != null ? 1 : 0;
        hasRestored = true;
        isUsable = false;
        worker.execute(() -> {
            try {
                ByteReader state = checkpoint == null ? new ByteReader(new byte[24]) : readCheckpoint(checkpoint);
                loop.execute(() -> {
                    entryCount = state.readLong();
                    lastIndex = state.readLong();
                    digest = state.readLong();
                    isUsable = true;
                    onDone.accept(null);
                });
            } catch (CorruptDataException damage) {
                loop.execute(() -> onDone.accept(damage.getMessage()));
            }
        });
    }

    @Override
    public void applyEntry(long index, long term, byte[] entry) {
        checkCall(isUsable && index > lastIndex, "applyEntry");
        if (entryCount == rejectedEntryCount) {
            rejectionCount++;
            replica.rebuildFromPeers("injected mismatch");
            return;
        }
        digest = (digest * 31 + term) * 31 + Arrays.hashCode(entry);
        lastIndex = index;
        entryCount++;
        history.recordEntry(serverId, index, term, digest);
    }

    @Override
    public boolean canApplyEntry() {
        return !isApplyingPaused;
    }

    @Override
    public CheckpointWriter captureCheckpoint() {
        checkCall(isUsable && !isWriting, "captureCheckpoint");
        isWriting = true;
        long fileCount = entryCount / ENTRIES_PER_SHARED_FILE;
        byte[] state = new ByteWriter()
                .writeLong(entryCount)
                .writeLong(lastIndex)
                .writeLong(digest)
                .toByteArray();
        return (target, onDurable) -> worker.execute(() -> {
            for (long fileIndex = Math.max(0, fileCount - 8); fileIndex < fileCount; fileIndex++) {
                CheckedFiles.writeFile(target, SHARED_FILE_PREFIX + fileIndex, 1, createSharedContent(fileIndex));
            }
            CheckedFiles.writeFile(target, "state", 1, state);
            loop.execute(() -> {
                isWriting = false;
                checkpointCount++;
                onDurable.run();
            });
        });
    }

    @Override
    public void handleLeaderChange() {
        checkCall(hasRestored, "handleLeaderChange");
        if (replica.isLeader()) {
            history.recordLeader(serverId, replica.getTerm(), lastIndex);
        }
    }

    private ByteReader readCheckpoint(Directory checkpoint) {
        long fileCount = CheckedFiles.readFile(checkpoint, "state", 1).readLong() / ENTRIES_PER_SHARED_FILE;
        for (long fileIndex = Math.max(0, fileCount - 8); fileIndex < fileCount; fileIndex++) {
            ByteReader content = CheckedFiles.readFile(checkpoint, SHARED_FILE_PREFIX + fileIndex, 1);
            assertThat(content.readLong()).isEqualTo(fileIndex);
        }
        return CheckedFiles.readFile(checkpoint, "state", 1);
    }

    private byte[] createSharedContent(long fileIndex) {
        return Arrays.copyOf(new ByteWriter().writeLong(fileIndex).toByteArray(), sharedFileBytes);
    }

    private void checkCall(boolean isAllowed, String method) {
        if (!isAllowed || isRemoved) {
            throw new AssertionError("%s violates the contract on serverId=%d".formatted(method, serverId));
        }
    }
}
