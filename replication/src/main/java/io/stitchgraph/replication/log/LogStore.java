package io.stitchgraph.replication.log;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskBudget;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.VolatileMarker;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Scrubber;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of a server's groups on one {@link WriteAheadLog}. At startup it compares the disk with the volatile marker.
 * At each new segment it restates every group and moves on the groups that hold back old or damaged segments. Owned by the event
 * loop.
 */
public final class LogStore {
    /** The subdirectory of the data directory that holds the log and the checkpoints. */
    public static final String DIRECTORY_NAME = "raft";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);

    /** Copying this many bytes of entries to the newest segment is cheaper than a checkpoint. */
    private static final int MAX_CHEAP_REWRITE_BYTES = 256 << 10;

    /** Idle groups may take this much from the disk's reserve, because their copies release whole segments. */
    private static final int MIN_COPY_BUDGET_BYTES = 64 << 10;

    /** Bounds the pinned bytes for any number of groups, in multiples of one group's bytes between checkpoints. */
    private static final int MAX_PINNED_INTERVAL_COUNT = 16;

    /** The groups may pin the log's size plus the disk's spare space, divided by this. */
    private static final int PINNED_DIVISOR = 4;

    private static final int MAX_SPARE_COUNT = 32;
    private static final long SPACE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<Integer, GroupLog> logs = new TreeMap<>();
    private final LogSegments segments;
    private final WriteAheadLog writeAheadLog;
    private final LogRecord.Host host;
    private final int checkpointBytes;
    private final Directory directory;
    private final DiskBudget diskBudget;
    private long spaceCheckNanos;

    /** Recovers the log in directory, or creates it. Blocks. */
    public LogStore(
            Platform platform,
            Directory directory,
            boolean isFounding,
            int checkpointBytes,
            long binding,
            Scrubber scrubber) {
        this.checkpointBytes = checkpointBytes;
        this.directory = directory;
        diskBudget = platform.diskBudget();
        spaceCheckNanos = platform.loop().getNanoTime();
        LogRecovery recovery = LogRecovery.replayLog(directory, binding);
        LogRecord.Host storedHost = recovery.getHost();
        DiskState diskDiskState = assessDisk(recovery, platform.marker());
        List<LogRecovery.RecoveredGroup> groups = recovery.getGroups(diskDiskState);
        checkReadErrors(recovery, groups);
        recovery.getEmptySegments().forEach(segment -> directory.deleteEntry(segment.getName()));
        boolean isNew = recovery.getSegments().isEmpty();
        if (!isNew && diskDiskState == DiskState.LOST) {
            LOGGER.warn("The Raft log is damaged or older than the volatile marker; its replicas need their peers");
        }
        host = new LogRecord.Host(
                storedHost != null && diskDiskState == DiskState.VERIFIED
                        ? storedHost.diskIncarnation()
                        : platform.random().nextLong() | 1,
                isNew ? isFounding : storedHost != null && storedHost.isFounding() && diskDiskState != DiskState.LOST);
        segments = new LogSegments(platform, directory, recovery.getSegments(), checkpointBytes, binding, scrubber);
        writeAheadLog = new WriteAheadLog(platform, segments, recovery.getLastSequence(), this::appendSegmentHeader);
        for (LogRecovery.RecoveredGroup group : groups) {
            logs.put(group.state().groupId(), new GroupLog(writeAheadLog, group));
        }
        recovery.getUnreadableSegments().stream()
                .filter(segments::isUsed)
                .forEach(segment -> segments.markDamaged(segment, "a block is unreadable"));
        writeAheadLog.writeFirstBatch(host.diskIncarnation());
        scrubber.addTarget(new LogScrubber(segments, writeAheadLog, () -> writeAheadLog.appendRecord(host)));
    }

    /**
     * Refuses the start, before any file is changed, if continuing could turn a transient read error into a loss: the
     * device fails every read, or the unreadable records may belong to a group that has no other voter.
     */
    private static void checkReadErrors(LogRecovery recovery, List<LogRecovery.RecoveredGroup> groups) {
        if (recovery.getUnreadableSegments().isEmpty()) {
            return;
        }
        String path = recovery.getUnreadableSegments().getFirst().getPath();
        if (!recovery.hasReadableBlock()) {
            throw new IllegalStateException(
                    "no block of file %s or of another log segment is readable. Repair or replace the disk, and start again"
                            .formatted(path));
        }
        if (groups.stream()
                .anyMatch(group -> group.state().isStored()
                        && group.state().diskState() == DiskState.LOST
                        && group.hasSingleVoter())) {
            throw new IllegalStateException(
                    ("file %s has an unreadable block, and no other server has its records. Repair the disk "
                                    + "or restore a backup. To give those records up, replace the file with a copy from 'dd bs=4096 conv=noerror,sync'")
                            .formatted(path));
        }
    }

    private static DiskState assessDisk(LogRecovery recovery, VolatileMarker marker) {
        LogRecord.Host storedHost = recovery.getHost();
        long markedDiskIncarnation = marker.getSlot(WriteAheadLog.DISK_INCARNATION_SLOT);
        if (storedHost == null) {
            return DiskState.LOST;
        }
        if (markedDiskIncarnation == 0) {
            // An unreadable block may hold the last batches, which only the marker could rule out.
            return recovery.getUnreadableSegments().isEmpty() ? DiskState.UNVERIFIED : DiskState.LOST;
        }
        boolean isCurrent = markedDiskIncarnation == storedHost.diskIncarnation()
                && recovery.getLastSequence() >= marker.getSlot(WriteAheadLog.SEQUENCE_SLOT);
        return isCurrent ? DiskState.VERIFIED : DiskState.LOST;
    }

    public long getSyncNanos() {
        return writeAheadLog.getSyncNanos();
    }

    /** Runs task once every record so far is durable. */
    public void runWhenDurable(Runnable task) {
        writeAheadLog.runWhenDurable(writeAheadLog.appendRecord(host), task);
    }

    public List<GroupLog> getStoredLogs() {
        return logs.values().stream().filter(GroupLog::isStored).toList();
    }

    public @Nullable GroupLog findStoredLog(int groupId) {
        GroupLog log = logs.get(groupId);
        return log != null && log.isStored() ? log : null;
    }

    /** Returns the group's stored log, or creates an empty one. */
    public GroupLog openLog(int groupId, Membership foundingMembership, int serverId) {
        GroupLog previous = logs.get(groupId);
        if (previous != null && previous.isStored()) {
            return previous;
        }
        boolean isIntact = previous == null && host.isFounding() && foundingMembership.isMember(serverId);
        return createEmptyLog(groupId, true, isIntact ? DiskState.UNVERIFIED : DiskState.LOST, foundingMembership);
    }

    /** Replaces a stored log with a tombstone, which tells a later replica of the group what was deleted. */
    public void removeLog(GroupLog log, Runnable onDurable) {
        createEmptyLog(log.getGroupId(), false, DiskState.LOST, log.getMembership())
                .runWhenDurable(onDurable);
    }

    private GroupLog createEmptyLog(int groupId, boolean isStored, DiskState diskState, Membership membership) {
        Checkpoint initial = Checkpoint.createInitial(membership);
        GroupLog previous = logs.get(groupId);
        var state = new LogRecord.State(
                groupId,
                isStored,
                diskState,
                previous == null ? 0 : previous.getTerm(),
                previous == null ? GroupLog.NO_VOTE : previous.getVotedFor(),
                initial,
                initial.getIndex(),
                initial.getIndex(),
                previous == null
                        ? LogPosition.NONE
                        : Collections.max(List.of(previous.getLastPosition(), previous.getDeletedPosition())),
                previous == null ? DiskGenerations.NONE : previous.getDurableGenerations());
        var log = new GroupLog(writeAheadLog, new LogRecovery.RecoveredGroup(state, List.of(), GroupLog.NO_CONFIRMER));
        logs.put(groupId, log);
        log.appendStateRecord();
        return log;
    }

    /** Shrinks the log while the disk has no spare space. Writes are refused then, so no new segment would do that. */
    public void handleTick(long nowNanos) {
        if (nowNanos - spaceCheckNanos < SPACE_CHECK_NANOS) {
            return;
        }
        spaceCheckNanos = nowNanos;
        if (diskBudget.getSpareBytes() == 0) {
            releaseSegments();
        }
    }

    /** Starts to replace every segment with one that has only the entries after the groups' checkpoints. */
    public void expireSegments() {
        segments.expireSegments();
    }

    /** Continues {@link #expireSegments}. Once that is complete and durable, a call runs onDone and returns true. */
    public boolean deleteStaleSegments(Runnable onDone) {
        if (!segments.hasStaleSegments()) {
            segments.syncDeletions(onDone);
            return true;
        }
        // Only a batch begins a new segment.
        writeAheadLog.appendRecord(host);
        releaseSegments();
        return false;
    }

    private void releaseSegments() {
        long oldestNeededSequence = unpinSegments();
        if (segments.hasSegmentBefore(oldestNeededSequence)) {
            // The records that have made those segments obsolete may not be durable yet.
            long sequence = writeAheadLog.appendRecord(host);
            writeAheadLog.runWhenDurable(
                    sequence, () -> segments.releaseSegmentsBefore(Math.min(oldestNeededSequence, sequence)));
        }
    }

    private long appendSegmentHeader() {
        writeAheadLog.appendRecord(host);
        logs.values().forEach(GroupLog::appendStateRecord);
        return unpinSegments();
    }

    /** Moves on the groups that hold back too many segments or a damaged one. Returns the oldest batch that is needed. */
    private long unpinSegments() {
        long spareBytes = diskBudget.getSpareBytes();
        long intervalBytes = Math.max(checkpointBytes, segments.getFullCapacity());
        long maxPinnedBytes = Math.clamp(
                (segments.countDiskBytes() + spareBytes) / PINNED_DIVISOR,
                2L * segments.getFullCapacity(),
                Math.min(2L + logs.size(), MAX_PINNED_INTERVAL_COUNT) * intervalBytes);
        segments.limitSpares(Math.min(spareBytes, MAX_SPARE_COUNT * (long) segments.getFullCapacity()));
        // A copy that waited for space would block the votes of all groups, and at a start the whole server.
        long copyBudgetBytes = directory.getSpace().freeBytes()
                + Math.max(MIN_COPY_BUDGET_BYTES, segments.getCurrent().capacity - segments.getCurrent().usedBytes);
        long oldestNeededSequence = Long.MAX_VALUE;
        for (GroupLog log : logs.values()) {
            long pinnedBytes = segments.countBytesSince(log.getOldestNeededSequence());
            // The current segment outgrows the bound while its successor waits for space. A copy within it frees
            // nothing.
            boolean pinsOlderSegment = log.getOldestNeededSequence() < segments.getCurrent().firstSequence;
            if ((pinsOlderSegment && pinnedBytes > maxPinnedBytes)
                    || segments.needsRewriteSince(log.getOldestNeededSequence())) {
                long liveBytes = log.countBytes(log.getCheckpoint().getIndex(), log.getLastIndex());
                boolean isCheckpointOverdue = pinnedBytes > 2 * (maxPinnedBytes + liveBytes);
                if (liveBytes <= copyBudgetBytes
                        && (liveBytes <= Math.min(MAX_CHEAP_REWRITE_BYTES, checkpointBytes / 4)
                                || isCheckpointOverdue)) {
                    copyBudgetBytes -= liveBytes;
                    log.rewriteEntries();
                } else {
                    log.requestCheckpoint();
                }
            }
            oldestNeededSequence = Math.min(oldestNeededSequence, log.getOldestNeededSequence());
        }
        return oldestNeededSequence;
    }
}
