package io.stitchgraph.replication.log;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One group's durable Raft state, held in memory. A change takes effect at once and is recorded in the write-ahead
 * log; whatever depends on it waits through {@link #runWhenDurable}. Owned by the event loop.
 *
 * <p>Invariant: baseIndex &le; checkpoint index &le; commitIndex &le; lastIndex. The entries after baseIndex are in
 * memory. Only those after the checkpoint survive a restart; the others are kept for replicas that lag.
 */
public final class GroupLog {
    public static final int NO_VOTE = -1;
    public static final int NO_CONFIRMER = -1;

    private final WriteAheadLog writeAheadLog;
    private final int groupId;
    private final boolean isStored;
    private final LogPosition deletedPosition;
    private List<Slot> slots = new ArrayList<>();

    /** The membership from each index on: the one of the checkpoint, and those of later entries. */
    private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

    private Membership membership;
    private DiskState diskState;

    /** The state in the records, which a restart continues from. */
    private DiskState recordedDiskState;

    private int confirmerId;
    private DiskGenerations generations;
    private DiskGenerations durableGenerations;
    private int term;
    private int votedFor;
    private Checkpoint checkpoint;
    private LogPosition base;
    private long baseOffset;
    private long commitIndex;
    private long durableIndex;
    private long lastWriteSequence;
    private long voteSequence;
    private boolean isCheckpointRequested;

    GroupLog(WriteAheadLog writeAheadLog, LogRecovery.RecoveredGroup group) {
        LogRecord.State state = group.state();
        confirmerId = group.confirmerId();
        this.writeAheadLog = writeAheadLog;
        groupId = state.groupId();
        isStored = state.isStored();
        deletedPosition = state.deleted();
        diskState = state.diskState();
        recordedDiskState = diskState;
        generations = state.generations();
        durableGenerations = generations;
        term = state.term();
        votedFor = state.votedFor();
        checkpoint = state.checkpoint();
        base = checkpoint.position();
        membership = checkpoint.membership();
        memberships.put(base.index(), membership);
        commitIndex = state.commitIndex();
        group.entries().forEach(stored -> addSlot(stored.entry(), stored.sequence()));
        durableIndex = getLastIndex();
    }

    public int getGroupId() {
        return groupId;
    }

    boolean isStored() {
        return isStored;
    }

    /** Returns the newest position that an earlier, removed replica of the group had reached on this server. */
    public LogPosition getDeletedPosition() {
        return deletedPosition;
    }

    public DiskState getDiskState() {
        return diskState;
    }

    public void setDiskState(DiskState newDiskState) {
        diskState = newDiskState;
        recordedDiskState = newDiskState;
        appendStateRecord();
    }

    /** Changes the disk state without recording it, so that a restart undoes the change. */
    public void setVolatileDiskState(DiskState newDiskState) {
        diskState = newDiskState;
    }

    /** Returns the peer that the stop record names, or {@link #NO_CONFIRMER} without one. See {@code DiskVerifier}. */
    public int getConfirmerId() {
        return confirmerId;
    }

    /** Writes the stop record, or with {@link #NO_CONFIRMER} deletes it. */
    public void setConfirmerId(int newConfirmerId) {
        confirmerId = newConfirmerId;
        appendStateRecord();
    }

    public DiskGenerations getGenerations() {
        return generations;
    }

    public DiskGenerations getDurableGenerations() {
        return durableGenerations;
    }

    public void setGenerations(DiskGenerations newGenerations) {
        generations = newGenerations;
        appendStateRecord();
        runWhenDurable(() -> durableGenerations = newGenerations);
    }

    public int getTerm() {
        return term;
    }

    public int getVotedFor() {
        return votedFor;
    }

    public void setVote(int newTerm, int newVotedFor) {
        term = newTerm;
        votedFor = newVotedFor;
        appendStateRecord();
        voteSequence = lastWriteSequence;
    }

    public boolean isVoteDurable() {
        return writeAheadLog.isDurable(voteSequence);
    }

    /** Runs task once every change made so far is durable. */
    public void runWhenDurable(Runnable task) {
        writeAheadLog.runWhenDurable(lastWriteSequence, task);
    }

    public long getBaseIndex() {
        return base.index();
    }

    public long getLastIndex() {
        return base.index() + slots.size();
    }

    public LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    /** Returns the position of the entry at index, which may also be the base index. */
    public LogPosition getPosition(long index) {
        return index == base.index() ? base : getSlot(index).position;
    }

    /** Returns whether position is in the log, at the base index or later. */
    public boolean containsPosition(LogPosition position) {
        long index = position.index();
        return index >= base.index()
                && index <= getLastIndex()
                && getPosition(index).equals(position);
    }

    /** Returns true if the entry at position is certainly neither in this log nor in the state before its base. */
    public boolean lacksPosition(LogPosition position) {
        return position.index() < base.index() ? checkpoint.conflictsWith(position) : !containsPosition(position);
    }

    /** Returns true if this log has the term and the index of position with other entries, which proves two histories. */
    public boolean hasOtherContentAt(LogPosition position) {
        return position.index() < base.index()
                ? checkpoint.termEnds().stream().anyMatch(position::differsOnlyInContent)
                : position.index() <= getLastIndex()
                        && getPosition(position.index()).differsOnlyInContent(position);
    }

    /** Applies {@link #hasOtherContentAt} to previous, and to those of the entries after it that overlap this log. */
    public boolean hasOtherContent(LogPosition previous, List<Entry> entries) {
        LogPosition position = previous;
        for (Entry entry : entries) {
            if (position.index() >= getLastIndex() || hasOtherContentAt(position)) {
                break;
            }
            position = entry.computePosition(position);
        }
        return hasOtherContentAt(position);
    }

    public Entry getEntry(long index) {
        return getSlot(index).entry;
    }

    /** Returns the position of the last entry with a payload, or the base if none is in memory. */
    public LogPosition findLastPayloadPosition() {
        long index = getLastIndex();
        while (index > base.index() && getEntry(index).payload() == null) {
            index--;
        }
        return getPosition(index);
    }

    /** Returns the payloads of the entries after index, or of all that are in memory if index precedes them. */
    public List<byte[]> listPayloadsAfter(long index) {
        return slots.stream()
                .skip(Math.max(0, index - base.index()))
                .map(slot -> slot.entry.payload())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the size of the entries after fromIndex, up to and including toIndex. */
    public long countBytes(long fromIndex, long toIndex) {
        return getEndOffset(toIndex) - getEndOffset(fromIndex);
    }

    /** Returns the newest membership, whether or not it is committed. */
    public Membership getMembership() {
        return membership;
    }

    /** Returns the membership in effect at index, which must not precede the checkpoint. */
    public Membership getMembershipAt(long index) {
        return requireNonNull(memberships.floorEntry(index)).getValue();
    }

    /** Returns the index from which {@link #getMembership} is in effect, or that of the checkpoint if it is later. */
    public long getMembershipIndex() {
        return memberships.lastKey();
    }

    public boolean isMembershipCommitted() {
        return getMembershipIndex() <= commitIndex;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** The commit index is recorded with the next record, except that a membership's commit gets its own. */
    public void advanceCommitIndex(long index) {
        if (index > commitIndex) {
            boolean wasMembershipCommitted = isMembershipCommitted();
            commitIndex = index;
            if (!wasMembershipCommitted && isMembershipCommitted()) {
                appendStateRecord();
            }
        }
    }

    /** Returns the last index up to which the entries are durable here or covered by the checkpoint. */
    public long getDurableIndex() {
        durableIndex = Math.max(durableIndex, checkpoint.getIndex());
        while (durableIndex < getLastIndex() && writeAheadLog.isDurable(getSlot(durableIndex + 1).sequence)) {
            durableIndex++;
        }
        return durableIndex;
    }

    public void appendEntries(List<Entry> entries) {
        lastWriteSequence =
                writeAheadLog.appendRecord(new LogRecord.Entries(groupId, commitIndex, getLastIndex() + 1, entries));
        for (Entry entry : entries) {
            addSlot(entry, lastWriteSequence);
        }
    }

    public void truncateEntriesFrom(long index) {
        if (index <= commitIndex) {
            throw new IllegalStateException("groupId=%d cannot truncate from index=%d at commitIndex=%d"
                    .formatted(groupId, index, commitIndex));
        }
        slots.subList((int) (index - base.index() - 1), slots.size()).clear();
        memberships.tailMap(index, true).clear();
        membership = getMembershipAt(index);
        durableIndex = Math.min(durableIndex, index - 1);
        appendStateRecord();
    }

    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    /** Describes a checkpoint at index, which must not precede the current one. */
    public Checkpoint createCheckpoint(String name, long index) {
        List<LogPosition> termEnds = new ArrayList<>(checkpoint.termEnds());
        LogPosition position = getPosition(index);
        LogPosition previous = checkpoint.position();
        while (previous.term() != position.term()) {
            LogPosition next = getPosition(previous.index() + 1);
            if (next.term() != previous.term()) {
                termEnds.add(previous);
            }
            previous = next;
        }
        int firstKeptIndex = Math.max(0, termEnds.size() - Checkpoint.MAX_TERM_END_COUNT);
        return new Checkpoint(
                name, position, getMembershipAt(index), List.copyOf(termEnds.subList(firstKeptIndex, termEnds.size())));
    }

    /** Adopts a checkpoint whose files are durable. The entries are kept only if they include its position. */
    public void setCheckpoint(Checkpoint newCheckpoint) {
        long index = newCheckpoint.getIndex();
        if (!containsPosition(newCheckpoint.position())) {
            if (index <= commitIndex) {
                throw new IllegalStateException("groupId=%d has commitIndex=%d and conflicts with the checkpoint at %s"
                        .formatted(groupId, commitIndex, newCheckpoint.position()));
            }
            slots.clear();
            memberships.clear();
            base = newCheckpoint.position();
            durableIndex = index;
        }
        checkpoint = newCheckpoint;
        commitIndex = Math.max(commitIndex, index);
        memberships.headMap(index).clear();
        memberships.put(index, checkpoint.membership());
        membership = getMembershipAt(getLastIndex());
        isCheckpointRequested = false;
        appendStateRecord();
    }

    /** Asks for a checkpoint before the group's own entries call for one. */
    public void requestCheckpoint() {
        isCheckpointRequested = true;
    }

    public boolean isCheckpointRequested() {
        return isCheckpointRequested;
    }

    /** Frees the entries up to the checkpoint, except for those after neededIndex if they fit in maxBytes. */
    public void trimEntries(long neededIndex, long maxBytes) {
        long index = Math.clamp(neededIndex, base.index(), checkpoint.getIndex());
        while (countBytes(index, checkpoint.getIndex()) > maxBytes) {
            index++;
        }
        int count = (int) (index - base.index());
        if (count > 0) {
            baseOffset = getEndOffset(index);
            base = getPosition(index);
            // Clearing the prefix would pass each of its references through the collector's barriers.
            slots = new ArrayList<>(slots.subList(count, slots.size()));
        }
    }

    /** Records the present state, with the commit index. */
    public void appendStateRecord() {
        lastWriteSequence = writeAheadLog.appendRecord(new LogRecord.State(
                groupId,
                isStored,
                recordedDiskState,
                term,
                votedFor,
                checkpoint,
                commitIndex,
                getLastIndex(),
                deletedPosition,
                generations));
        if (confirmerId != NO_CONFIRMER) {
            writeAheadLog.appendRecord(new LogRecord.Stop(groupId, confirmerId));
        }
    }

    /** Returns the sequence of the batch with the first entry after the checkpoint, or Long.MAX_VALUE. */
    long getOldestNeededSequence() {
        return checkpoint.getIndex() == getLastIndex() ? Long.MAX_VALUE : getSlot(checkpoint.getIndex() + 1).sequence;
    }

    /** Copies the entries after the checkpoint to the open batch, so that their old segments can be released. */
    void rewriteEntries() {
        List<Slot> liveSlots = slots.subList((int) (checkpoint.getIndex() - base.index()), slots.size());
        List<Entry> entries = liveSlots.stream().map(slot -> slot.entry).toList();
        lastWriteSequence = writeAheadLog.appendRecord(
                new LogRecord.Entries(groupId, commitIndex, checkpoint.getIndex() + 1, entries));
        liveSlots.forEach(slot -> slot.sequence = lastWriteSequence);
    }

    private void addSlot(Entry entry, long sequence) {
        slots.add(new Slot(
                entry,
                entry.computePosition(getLastPosition()),
                getEndOffset(getLastIndex()) + entry.getByteCount(),
                sequence));
        if (entry.membership() != null) {
            membership = entry.membership();
            memberships.put(getLastIndex(), membership);
        }
    }

    private long getEndOffset(long index) {
        return index == base.index() ? baseOffset : getSlot(index).endOffset;
    }

    private Slot getSlot(long index) {
        if (index <= base.index() || index > getLastIndex()) {
            throw new IllegalStateException("groupId=%d has no entry at index=%d: baseIndex=%d lastIndex=%d"
                    .formatted(groupId, index, base.index(), getLastIndex()));
        }
        return slots.get((int) (index - base.index() - 1));
    }

    /** An entry, its position, the total size of the log through it, and the batch that holds it. */
    private static final class Slot {
        private final Entry entry;
        private final LogPosition position;
        private final long endOffset;
        private long sequence;

        Slot(Entry entry, LogPosition position, long endOffset, long sequence) {
            this.entry = entry;
            this.position = position;
            this.endOffset = endOffset;
            this.sequence = sequence;
        }
    }
}
