package io.stitchgraph.replication.archive;

import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.GroupLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the committed entries that an absent or lagging member lacks on disk, after the checkpoint has released them.
 * While every member keeps up, it writes nothing. Safety never depends on it. Owned by the event loop.
 *
 * <p>The archive's budget is a share of the checkpoint's size. A small archive is complete on every replica. A larger one
 * is striped: each stripe ranks the members, and a replica skips a stripe if a voter of lower rank is intact and
 * keeps up, because that member will archive them. Above the budget the oldest files are deleted, and a member that
 * needed them is disregarded while it is absent. journal/log-archive.md has the design.
 */
public final class LogArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogArchive.class);

    /** The budget is the checkpoint's size divided by this. */
    private static final int BUDGET_DIVISOR = 4;

    /** Striping begins at the budget divided by this. */
    private static final int UNSTRIPED_DIVISOR = 10;

    /** The entries that are compressed and synced in one task. */
    private static final int STEP_BYTES = 512 << 10;

    final ArchiveStore store;

    private final GroupContext context;
    private final GroupLog log;
    private final Peers peers;
    private final int groupId;
    private final NavigableMap<Long, ArchiveFile> files;
    private final LongSupplier checkpointSize;
    private final Deque<Runnable> waitingTasks = new ArrayDeque<>();

    /** No entry up to this index will be added. */
    private long archivedIndex;

    /** The last entry that was deleted or skipped for lack of space. */
    private long droppedIndex;

    private boolean isWriting;

    /** checkpointSize supplies the size of the replica's checkpoint, or 0 while that is unknown. */
    public LogArchive(GroupContext context, ArchiveStore store, LongSupplier checkpointSize) {
        this.context = context;
        this.store = store;
        this.checkpointSize = checkpointSize;
        log = context.log;
        peers = context.peers;
        groupId = log.getGroupId();
        files = store.getFiles(groupId);
    }

    /** Archives the entries up to index that a member will need, and runs onDone once a checkpoint may release them. */
    public void archiveEntries(long index, Runnable onDone) {
        if (isWriting) {
            waitingTasks.add(() -> archiveEntries(index, onDone));
            return;
        }
        long neededIndex = streamDependentMembers()
                .filter(id -> !peers.isPresent(id) || !fitsInMemory(peers.getStoredIndex(id), index))
                .mapToLong(peers::getStoredIndex)
                .reduce(index, Math::min);
        long afterIndex = Math.max(neededIndex, Math.max(archivedIndex, log.getBaseIndex()));
        if (afterIndex >= index || context.isStopped()) {
            onDone.run();
            return;
        }
        archivedIndex = index;
        if (store.platform.diskBudget().getSpareBytes() < 2 * log.countBytes(afterIndex, index)) {
            droppedIndex = index;
            onDone.run();
            return;
        }
        Deque<EntryRange> ranges = new ArrayDeque<>(EntryRange.splitLog(log, afterIndex, index, Long.MAX_VALUE));
        long unstripedBytes = getBudgetBytes() / UNSTRIPED_DIVISOR - store.getDiskBytes(groupId);
        long stripedAfterIndex = findIndexAfterBytes(afterIndex, index, unstripedBytes);
        ranges.removeIf(range -> range.previous().index() >= stripedAfterIndex && hasOtherOwner(range, neededIndex));
        var target = new ArchiveFile(groupId, afterIndex, index, 0);
        isWriting = true;
        writeRanges(new ArchiveFile.Writer(store.directory, target), store.computeBinding(target), ranges, onDone);
    }

    /** Archives what a newly absent member needs, and frees the memory and the files that no member needs. */
    public void trimLog() {
        long checkpointIndex = log.getCheckpoint().getIndex();
        if (log.getBaseIndex() < checkpointIndex) {
            if (!isWriting && streamDependentMembers().anyMatch(id -> !peers.isPresent(id))) {
                archiveEntries(checkpointIndex, () -> {});
            }
            long neededIndex = streamDependentMembers()
                    .mapToLong(id -> Math.max(peers.getStoredIndex(id), peers.isPresent(id) ? 0 : archivedIndex))
                    .reduce(checkpointIndex, Math::min);
            log.trimEntries(neededIndex, context.getMaxBacklogBytes());
        }
        if (!files.isEmpty()) {
            deleteFiles();
        }
    }

    /** Deletes the archive before a peer's checkpoint replaces the history that it is part of. Then runs onDone. */
    public void deleteArchive(Runnable onDone) {
        if (isWriting) {
            waitingTasks.add(() -> deleteArchive(onDone));
        } else if (context.isStopped()) {
            onDone.run();
        } else {
            archivedIndex = log.getCommitIndex();
            store.deleteGroup(groupId, onDone);
        }
    }

    long getCheckpointSize() {
        return checkpointSize.getAsLong();
    }

    private void deleteFiles() {
        // The size is unknown until the checkpoint has been restored, and a damaged replica's archive is still valid.
        long budgetBytes = getCheckpointSize() == 0 ? Long.MAX_VALUE : getBudgetBytes();
        long excessBytes =
                store.getDiskBytes(groupId) - (store.platform.diskBudget().getSpareBytes() == 0 ? 0 : budgetBytes);
        for (ArchiveFile file : List.copyOf(files.values())) {
            boolean isNeeded = streamDependentMembers().anyMatch(id -> peers.getStoredIndex(id) < file.lastIndex());
            if (isNeeded && excessBytes <= 0) {
                return;
            }
            if (isNeeded) {
                LOGGER.info("groupId={} has no space to archive the entries up to {}", groupId, file.lastIndex());
                droppedIndex = Math.max(droppedIndex, file.lastIndex());
            }
            excessBytes -= file.size();
            store.deleteFile(file);
        }
    }

    private long getBudgetBytes() {
        return Math.max(getCheckpointSize() / BUDGET_DIVISOR, context.getBaseCheckpointBytes() / 2);
    }

    /** Returns the first index from afterIndex to lastIndex that is at least byteCount after afterIndex. */
    private long findIndexAfterBytes(long afterIndex, long lastIndex, long byteCount) {
        long index = afterIndex;
        while (index < lastIndex && log.countBytes(afterIndex, index) < byteCount) {
            index++;
        }
        return index;
    }

    /** Returns the other members, except absent ones that will need a checkpoint anyway. */
    private IntStream streamDependentMembers() {
        return log.getMembership().getMembers().stream()
                .mapToInt(Integer::intValue)
                .filter(id ->
                        id != context.serverId && (peers.isPresent(id) || peers.getStoredIndex(id) >= droppedIndex));
    }

    /** Returns whether the memory keeps the entries after storedIndex behind a checkpoint at index. */
    private boolean fitsInMemory(long storedIndex, long index) {
        return storedIndex >= log.getBaseIndex()
                && log.countBytes(Math.min(storedIndex, index), index) <= context.getMaxBacklogBytes();
    }

    private boolean hasOtherOwner(EntryRange range, long neededIndex) {
        long ownRank = computeRank(range, context.serverId);
        for (int serverId : log.getMembership().voters()) {
            if (peers.isCurrent(serverId)
                    && peers.hasIntactState(serverId, neededIndex + 1)
                    && computeRank(range, serverId) < ownRank) {
                return true;
            }
        }
        return false;
    }

    /** Rendezvous hashing, so that a change of the membership does not reorder the other members. */
    private static long computeRank(EntryRange range, int serverId) {
        return new SplittableRandom((range.getStripeNumber() << Short.SIZE) + serverId).nextLong();
    }

    private void writeRanges(ArchiveFile.Writer writer, long binding, Deque<EntryRange> ranges, Runnable onDone) {
        if (context.isStopped()) {
            finishWrite(onDone);
        } else if (ranges.isEmpty()) {
            store.runTask(groupId, () -> writer.finishFile(binding), file -> {
                if (!context.isStopped()) {
                    files.put(file.lastIndex(), file);
                }
                finishWrite(onDone);
            });
        } else {
            List<EntryRange> step = new ArrayList<>();
            for (long byteCount = 0; byteCount < STEP_BYTES && !ranges.isEmpty(); ) {
                step.add(ranges.removeFirst());
                byteCount += step.getLast().byteCount();
            }
            store.runTask(
                    groupId,
                    () -> {
                        writer.appendRanges(step);
                        return step;
                    },
                    _ -> writeRanges(writer, binding, ranges, onDone));
        }
    }

    private void finishWrite(Runnable onDone) {
        isWriting = false;
        onDone.run();
        while (!isWriting && !waitingTasks.isEmpty()) {
            waitingTasks.removeFirst().run();
        }
    }
}
