package io.stitchgraph.replication;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replays the write-ahead log at startup. A torn last batch is ignored, because nothing that depends on it was sent.
 * A missing batch that others follow is damage: replay continues, and each group whose state may have been in that
 * batch is {@link Trust#LOST}. A damaged last batch cannot be told from a torn one, except by the volatile marker.
 */
final class LogRecovery {
    /** An entry and the batch that holds it. */
    record StoredEntry(Entry entry, long sequence) {}

    /** A group's state, and the consecutive entries that follow its checkpoint. */
    record RecoveredGroup(LogRecord.State state, List<StoredEntry> entries) {}

    private final List<Segment> segments = new ArrayList<>();
    private final Map<Integer, GroupReplay> groups = new TreeMap<>();
    private LogRecord.@Nullable Host host;
    private long lastSequence;

    /** Whether a batch is missing after the last segment header, which restates every group. */
    private boolean hasRecentGap;

    private LogRecovery() {}

    /** Reads and syncs every segment, and deletes those without an intact batch. Blocks. */
    static LogRecovery replayLog(Directory directory) {
        var recovery = new LogRecovery();
        for (String name : directory.listNames()) {
            Segment segment = Segment.parseName(name);
            if (segment != null && !recovery.replaySegment(directory, segment)) {
                directory.deleteEntry(name);
            }
        }
        return recovery;
    }

    List<Segment> getSegments() {
        return segments;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the newest host record, or null if the log is empty or a batch after that record is missing. */
    LogRecord.@Nullable Host getHost() {
        return hasRecentGap ? null : host;
    }

    /** Returns the groups, with a trust of at most diskTrust. */
    List<RecoveredGroup> getGroups(Trust diskTrust) {
        return groups.values().stream()
                .filter(group -> group.state != null)
                .map(group -> group.finishReplay(diskTrust))
                .toList();
    }

    private boolean replaySegment(Directory directory, Segment segment) {
        List<LogBatch> batches;
        try (DiskFile file = directory.openLogFile(segment.getName())) {
            byte[] bytes = new byte[Math.toIntExact(file.getSize())];
            file.read(0, ByteBuffer.wrap(bytes));
            batches = LogBatch.findBatches(bytes, segment.salt);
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

        void replayState(LogRecord.State record) {
            state = record;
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

        RecoveredGroup finishReplay(Trust diskTrust) {
            LogRecord.State last = requireNonNull(state);
            List<StoredEntry> prefix = new ArrayList<>();
            long prefixEnd = last.checkpoint().getIndex();
            while (entries.containsKey(prefixEnd + 1)) {
                prefix.add(entries.get(++prefixEnd));
            }
            Trust trust = prefixEnd < lastIndex ? Trust.LOST : Collections.max(List.of(last.trust(), diskTrust));
            return new RecoveredGroup(
                    new LogRecord.State(
                            last.groupId(),
                            last.isStored(),
                            trust,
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
                    prefix);
        }
    }
}
