package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.UINT40_BYTES;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The ban history of one shard. A second forest holds only the nodes that were ever banned and follows the same
 * merges, so listing a component's banned members visits no other node. Single-threaded.
 */
final class BanIndex {
    /** The attachment of a node record is its newest history entry, with a banned count of 0 or 1. */
    private final ForestRecords records;

    private final LabelForest forest;
    private final HistoryStore history;

    /** The node record and the history entry of each change, in version order. */
    private final PagedArray changes;

    private int changeCount;

    BanIndex(Partitioner partitioner, Memory memory, Prefetcher prefetcher) {
        this.records = new ForestRecords(memory, /* hasAttachments= */ true);
        this.forest = new LabelForest(partitioner, LabelForest.NO_HOME_SHARD, records, memory, prefetcher);
        this.history = new HistoryStore(memory);
        this.changes = new PagedArray(memory, 2 * UINT40_BYTES);
    }

    /** Flips the state of a node, whose label at version is label. */
    void changeBan(byte[] key, int offset, int length, long hash, long label, boolean banned, long version) {
        long node = forest.findNode(key, offset, length, hash);
        if (banned == (node != NULL && isBanned(node, version))) {
            throw new IllegalStateException(
                    "a node of label=%d already has banned=%b at version=%d".formatted(label, banned, version));
        }
        long newest = node == NULL ? NULL : records.getAttachment(node);
        if (node == NULL) {
            node = forest.addNode(key, offset, length, hash, label, version);
        }
        long entry = history.appendEntry(newest, version, 1, banned ? 1 : 0, /* isPageable= */ false);
        records.setAttachment(node, entry);
        changes.ensureCapacity(Math.incrementExact(changeCount));
        MemorySegment page = changes.getPage(changeCount);
        Segments.setUint40(page, changes.getOffset(changeCount), node);
        Segments.setUint40(page, changes.getOffset(changeCount) + UINT40_BYTES, entry);
        changeCount++;
    }

    void linkLabel(long absorbedLabel, long label, long version) {
        forest.linkLabel(absorbedLabel, label, version);
    }

    boolean isBanned(byte[] key, int offset, int length, long hash, long version) {
        long node = forest.findNode(key, offset, length, hash);
        return node != NULL && isBanned(node, version);
    }

    BanDecision findLastChanges(byte[] key, long hash, long version) {
        long node = forest.findNode(key, 0, key.length, hash);
        long last = node == NULL ? NULL : history.findEntry(records.getAttachment(node), version);
        if (last == NULL) {
            return BanDecision.NONE;
        }
        long lastVersion = history.getVersion(last);
        long previous = history.findEntry(last, lastVersion - 1);
        long previousVersion = previous == NULL ? 0 : history.getVersion(previous);
        return history.getBannedCount(last) != 0
                ? new BanDecision(lastVersion, previousVersion)
                : new BanDecision(previousVersion, lastVersion);
    }

    Slice<byte[]> listBannedMembers(long label, long version, byte[] position, int limit) {
        return MemberLister.listMembers(forest, label, version, position, limit, node -> isBanned(node, version));
    }

    /** A position is the index of the next change. */
    Slice<BanChange> listChanges(long version, byte[] position, int limit) {
        long start = position.length == 0 ? 0 : Positions.decodePosition(position);
        if (position.length > 0 && !containsChange(start, version)) {
            throw new CorruptDataException("position=%d is not a ban change of version=%d".formatted(start, version));
        }
        List<BanChange> items = new ArrayList<>();
        int index = (int) start;
        for (; items.size() < limit && containsChange(index, version); index++) {
            byte[] key = records.copyKey(Segments.getUint40(changes.getPage(index), changes.getOffset(index)));
            long entry = getEntry(index);
            items.add(new BanChange(key, history.getBannedCount(entry) != 0, history.getVersion(entry)));
        }
        return new Slice<>(items, containsChange(index, version) ? Positions.encodePosition(index) : null);
    }

    double getLimitShare() {
        return Math.max(
                (double) changeCount / Integer.MAX_VALUE, Math.max(forest.getLimitShare(), history.getLimitShare()));
    }

    long getAllocatedBytes() {
        return forest.getAllocatedBytes() + history.getAllocatedBytes() + changes.getAllocatedBytes();
    }

    private boolean isBanned(long node, long version) {
        long entry = history.findEntry(records.getAttachment(node), version);
        return entry != NULL && history.getBannedCount(entry) != 0;
    }

    private boolean containsChange(long index, long version) {
        return index < changeCount && history.getVersion(getEntry((int) index)) <= version;
    }

    private long getEntry(int index) {
        return Segments.getUint40(changes.getPage(index), changes.getOffset(index) + UINT40_BYTES);
    }
}
