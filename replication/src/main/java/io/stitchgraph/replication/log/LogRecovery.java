package io.stitchgraph.replication.log;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.replication.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays the write-ahead log at startup. A torn last batch is ignored, because nothing that depends on it was sent.
 * A missing batch that others follow is damage: replay continues, and each group whose state may have been in that
 * batch is {@link DiskState#LOST}. A damaged last batch cannot be told from a torn one, except by the volatile marker.
 */
public final class LogRecovery {
    /** An entry and the batch that holds it. */
    record StoredEntry(Entry entry, long sequence) {}

    /** A group's state, the consecutive entries that follow its checkpoint, and the confirmer in its stop record. */
    record RecoveredGroup(LogRecord.State state, List<StoredEntry> entries, int confirmerId) {
        boolean hasSingleVoter() {
            Membership membership = entries.stream()
                    .map(stored -> stored.entry().membership())
                    .filter(Objects::nonNull)
                    .reduce(state.checkpoint().membership(), (_, later) -> later);
            return membership.voters().size() == 1;
        }
    }

    private final List<Segment> segments = new ArrayList<>();
    private final Map<Integer, GroupReplay> groups = new TreeMap<>();
    private final List<Segment> emptySegments = new ArrayList<>();
    private final List<Segment> unreadableSegments = new ArrayList<>();
    private boolean hasReadableBlock;
    private LogRecord.@Nullable Host host;
    private long lastSequence;

    /** Whether a batch is missing after the last segment header, which restates every group. */
    private boolean hasRecentGap;

    private LogRecovery() {}

    /**
     * Reads and syncs every segment, and changes none. An unreadable block counts as zeros. Blocks.
     *
     * @throws IllegalStateException if a segment belongs to another log
     */
    static LogRecovery replayLog(Directory directory, long binding) {
        List<Segment> storedSegments = listSegments(directory);
        for (Segment segment : storedSegments) {
            LogBatch.Header header = readFirstHeader(directory, segment);
            if (header != null
                    && (header.binding() == null ? header.salt() == segment.salt : header.binding() != binding)) {
                throw new IllegalStateException(
                        ("file %s in the data directory belongs to another cluster or server. Put "
                                        + "this server's own file back, or move this one out of the directory, and start again")
                                .formatted(segment.getPath()));
            }
        }
        var recovery = new LogRecovery();
        for (Segment segment : storedSegments) {
            if (!recovery.replaySegment(directory, segment, binding)) {
                recovery.emptySegments.add(segment);
            }
        }
        return recovery;
    }

    /** Binds the segments whose batches have the plain salt of their name, by renaming them. Blocks. */
    public static void bindSegments(Directory directory, long binding) {
        for (Segment segment : listSegments(directory)) {
            byte[] bytes;
            try (DiskFile file = directory.openLogFile(segment.getName())) {
                bytes = readBytes(file, file.getSize());
            }
            if (!LogBatch.findBatches(bytes, segment.salt).isEmpty()) {
                directory.renameEntry(
                        segment.getName(), new Segment(segment.number, segment.salt ^ binding, 0).getName());
            }
        }
        directory.sync();
    }

    private static List<Segment> listSegments(Directory directory) {
        return directory.listNames().stream()
                .map(Segment::parseName)
                .filter(Objects::nonNull)
                .toList();
    }

    private static LogBatch.@Nullable Header readFirstHeader(Directory directory, Segment segment) {
        try (DiskFile file = directory.openLogFile(segment.getName())) {
            return LogBatch.Header.decode(readBytes(file, Math.min(file.getSize(), LogBatch.HEADER_BYTES)), 0);
        }
    }

    private static byte[] readBytes(DiskFile file, long byteCount) {
        byte[] bytes = new byte[Math.toIntExact(byteCount)];
        file.readWithZeroFill(0, bytes, bytes.length);
        return bytes;
    }

    List<Segment> getSegments() {
        return segments;
    }

    /** Returns the files without an intact batch, which {@link #getSegments} omits. */
    List<Segment> getEmptySegments() {
        return emptySegments;
    }

    /** Returns the files of which a block could not be read. */
    List<Segment> getUnreadableSegments() {
        return unreadableSegments;
    }

    boolean hasReadableBlock() {
        return hasReadableBlock;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the newest host record, or null if the log is empty or a batch after that record is missing. */
    LogRecord.@Nullable Host getHost() {
        return hasRecentGap ? null : host;
    }

    /** Returns the groups, with a trust of at most diskDiskState. */
    List<RecoveredGroup> getGroups(DiskState diskDiskState) {
        return groups.values().stream()
                .filter(group -> group.state != null)
                .map(group -> group.finishReplay(diskDiskState))
                .toList();
    }

    private boolean replaySegment(Directory directory, Segment segment, long binding) {
        List<LogBatch> batches;
        try (DiskFile file = directory.openLogFile(segment.getName())) {
            byte[] bytes = new byte[Math.toIntExact(file.getSize())];
            int unreadableCount = file.readWithZeroFill(0, bytes, bytes.length).size();
            if (unreadableCount > 0) {
                unreadableSegments.add(segment);
            }
            hasReadableBlock |= unreadableCount < Math.ceilDiv(bytes.length, Directory.BLOCK_SIZE);
            batches = LogBatch.findBatches(bytes, segment.salt ^ binding);
            if (batches.isEmpty()) {
                return false;
            }
            // After a process crash the last batch may be only in the page cache.
            file.sync();
            segment.capacity = bytes.length;
            segment.usedBytes = bytes.length;
        }
        segment.firstSequence = batches.getFirst().sequence();
        segments.add(segment);
        batches.forEach(this::replayBatch);
        return true;
    }

    private void replayBatch(LogBatch batch) {
        if (batch.sequence() != lastSequence + 1) {
            hasRecentGap = true;
            // The missing batch may have replaced any entry that was not committed.
            groups.values().forEach(group -> group.discardEntriesAfter(group.commitIndex));
        }
        lastSequence = batch.sequence();
        while (batch.records().hasRemaining()) {
            switch (LogRecord.decode(batch.records())) {
                case LogRecord.Host record -> {
                    host = record;
                    hasRecentGap = false;
                }
                case LogRecord.State record -> getGroup(record.groupId()).replayState(record);
                case LogRecord.Stop record -> getGroup(record.groupId()).confirmerId = record.confirmerId();
                case LogRecord.Entries record -> getGroup(record.groupId()).replayEntries(record, lastSequence);
            }
        }
    }

    private GroupReplay getGroup(int groupId) {
        return groups.computeIfAbsent(groupId, _ -> new GroupReplay());
    }

    /** One group during replay. Entries may have holes, which a later checkpoint normally covers. */
    private static final class GroupReplay {
        private final NavigableMap<Long, StoredEntry> entries = new TreeMap<>();
        private LogRecord.@Nullable State state;
        private long commitIndex;
        private long lastIndex;
        private int confirmerId = GroupLog.NO_CONFIRMER;

        void replayState(LogRecord.State record) {
            state = record;
            confirmerId = GroupLog.NO_CONFIRMER;
            commitIndex = record.commitIndex();
            lastIndex = record.lastIndex();
            entries.headMap(record.checkpoint().getIndex(), true).clear();
            discardEntriesAfter(lastIndex);
        }

        void replayEntries(LogRecord.Entries record, long sequence) {
            commitIndex = record.commitIndex();
            lastIndex = record.firstIndex() - 1;
            discardEntriesAfter(lastIndex);
            for (Entry entry : record.entries()) {
                entries.put(++lastIndex, new StoredEntry(entry, sequence));
            }
        }

        void discardEntriesAfter(long index) {
            entries.tailMap(index, false).clear();
        }

        RecoveredGroup finishReplay(DiskState diskDiskState) {
            LogRecord.State last = requireNonNull(state);
            List<StoredEntry> prefix = new ArrayList<>();
            long prefixEnd = last.checkpoint().getIndex();
            while (entries.containsKey(prefixEnd + 1)) {
                prefix.add(entries.get(++prefixEnd));
            }
            DiskState diskState =
                    prefixEnd < lastIndex ? DiskState.LOST : Collections.max(List.of(last.diskState(), diskDiskState));
            return new RecoveredGroup(
                    new LogRecord.State(
                            last.groupId(),
                            last.isStored(),
                            diskState,
                            Math.max(
                                    last.term(),
                                    prefix.isEmpty()
                                            ? 0
                                            : prefix.getLast().entry().term()),
                            last.votedFor(),
                            last.checkpoint(),
                            Math.min(commitIndex, prefixEnd),
                            prefixEnd,
                            last.deleted(),
                            last.generations()),
                    prefix,
                    confirmerId);
        }
    }
}
