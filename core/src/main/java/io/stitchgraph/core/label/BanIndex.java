package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.UINT40_BYTES;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The ban history of one shard. A second forest holds only the nodes that were ever banned and follows the same merges.
 * Each of its labels has a list of {@link BanIntervals}, which grows like a member list. So the intervals that a label had
 * at any version are contiguous, and listing its banned members visits no other node. A split ends
 * the interval of a banned node that it moves, and begins another under the new label. An unbanned node stays under its old
 * label until its next ban. A node's removal ends its history. Single-threaded.
 */
final class BanIndex {
    /** Above every position of release 0.3.0, which listed in another order, so that its cursors are refused. */
    private static final long FIRST_INTERVAL_POSITION = 1L << PagedArena.ADDRESS_BITS;

    /**
     * The attachment of a node record is its newest history entry. Its banned count is 0 or 1, and its size is the
     * interval that the change begins or ends.
     */
    private final ForestRecords records;

    private final Partitioner partitioner;
    private final LabelForest forest;
    private final HistoryStore history;
    private final BanIntervals intervals;

    /** The node record and the history entry of each change, in version order. */
    private final PagedArray changes;

    private int changeCount;

    BanIndex(Partitioner partitioner, Memory memory, Prefetcher prefetcher) {
        this.partitioner = partitioner;
        this.records = new ForestRecords(memory, /* hasAttachments= */ true);
        this.forest = new LabelForest(partitioner, LabelForest.NO_HOME_SHARD, records, memory, prefetcher);
        this.history = new HistoryStore(memory);
        this.intervals = new BanIntervals(memory);
        this.changes = new PagedArray(memory, 2 * UINT40_BYTES);
    }

    /** Flips the state of a node, whose label at version is label. */
    void changeBan(byte[] key, int offset, int length, long hash, long label, boolean banned, long version) {
        addChange(flipState(key, offset, length, hash, label, banned, version), version);
    }

    /** While this is true, changes may come in any order of their versions. */
    void setRestoring(boolean isRestoring) {
        records.getArena().setUnorderedVersions(isRestoring);
        history.setUnorderedVersions(isRestoring);
    }

    /** Gives a node of a base the result of {@link #listChangeVersions}, without listing those changes. */
    void restoreHistory(byte[] key, long label, List<Long> versions) {
        for (int index = 0; index < versions.size(); index++) {
            flipState(key, 0, key.length, partitioner.hashKey(key), label, index % 2 == 0, versions.get(index));
        }
    }

    /** Lists the next change of a base, and applies it unless {@link #restoreHistory} has. */
    void restoreChange(byte[] key, long label, boolean banned, long version) {
        long hash = partitioner.hashKey(key);
        long node = forest.findNode(key, 0, key.length, hash, version);
        boolean isApplied = node != NULL && history.getVersion(records.getAttachment(node)) >= version;
        addChange(isApplied ? node : flipState(key, 0, key.length, hash, label, banned, version), version);
    }

    /** Returns the versions of a node's changes up to version, oldest first. The first is a ban, and they alternate. */
    List<Long> listChangeVersions(byte[] key, long version) {
        List<Long> versions = new ArrayList<>();
        long node = forest.findNode(key, 0, key.length, partitioner.hashKey(key), version);
        for (long entry = findChange(records.getAttachment(node), version);
                entry != NULL;
                entry = findChange(entry, versions.getLast() - 1)) {
            versions.add(history.getVersion(entry));
        }
        return versions.reversed();
    }

    LabelForest getForest() {
        return forest;
    }

    /** Returns the node's record. */
    private long flipState(byte[] key, int offset, int length, long hash, long label, boolean banned, long version) {
        long node = forest.findNode(key, offset, length, hash, version);
        if (banned == (node != NULL && isBanned(node, version))) {
            throw new IllegalStateException(
                    "a node of label=%d already has banned=%b at version=%d".formatted(label, banned, version));
        }
        long newest = node == NULL ? NULL : records.getAttachment(node);
        int interval;
        if (banned) {
            int firstInterval = findFirstInterval(forest.findGroup(label));
            if (node == NULL) {
                node = forest.addNode(key, offset, length, hash, label, version);
            } else if (!hasLabel(node, label, version)) {
                node = forest.addSuccessor(key, offset, length, hash, label, version);
            }
            interval = intervals.addInterval(node);
            intervals.concatenateLists(firstInterval, interval);
        } else {
            interval = (int) history.getSize(newest);
            intervals.endInterval(interval, version);
        }
        records.setAttachment(node, history.appendEntry(newest, version, interval, banned ? 1 : 0));
        return node;
    }

    private void addChange(long node, long version) {
        long entry = history.findEntry(records.getAttachment(node), version);
        changes.ensureCapacity(Math.incrementExact(changeCount));
        MemorySegment page = changes.prepareWrite(changeCount, changes.getOffset(changeCount), 2 * UINT40_BYTES);
        Segments.setUint40(page, changes.getOffset(changeCount), node);
        Segments.setUint40(page, changes.getOffset(changeCount) + UINT40_BYTES, entry);
        changeCount++;
    }

    /** Follows the move of a node to label, or its removal if label is NONE. Neither is a ban change. */
    void moveNode(byte[] key, long label, long version) {
        long hash = partitioner.hashKey(key);
        long node = forest.findNode(key, 0, key.length, hash, version);
        if (node == NULL || hasLabel(node, label, version)) {
            return;
        }
        long newest = records.getAttachment(node);
        boolean isBanned = isBanned(node, version);
        if (isBanned) {
            intervals.endInterval((int) history.getSize(newest), version);
        }
        if (label == Labels.NONE) {
            forest.addSuccessor(key, 0, key.length, hash, label, version);
        } else if (isBanned) {
            int firstInterval = findFirstInterval(forest.findGroup(label));
            long successor = forest.addSuccessor(key, 0, key.length, hash, label, version);
            int interval = intervals.addInterval(successor);
            intervals.concatenateLists(firstInterval, interval);
            records.setAttachment(successor, history.appendEntry(newest, version, interval, 1));
        }
    }

    void linkLabel(long absorbedLabel, long label, long version) {
        int absorbedInterval = findFirstInterval(forest.findGroup(absorbedLabel));
        if (absorbedInterval != BanIntervals.NONE) {
            int firstInterval = findFirstInterval(forest.findGroup(label));
            forest.linkLabel(absorbedLabel, label, version);
            intervals.concatenateLists(firstInterval, absorbedInterval);
        }
    }

    boolean isBanned(byte[] key, int offset, int length, long hash, long version, HashIndex.Probe probe) {
        long node = forest.findNode(key, offset, length, hash, version, probe);
        return node != NULL && isBanned(node, version);
    }

    BanDecision findLastChanges(byte[] key, long hash, long version) {
        long node = forest.findNode(key, 0, key.length, hash, version);
        long last = node == NULL ? NULL : findChange(records.getAttachment(node), version);
        if (last == NULL) {
            return BanDecision.NONE;
        }
        long lastVersion = history.getVersion(last);
        long previous = findChange(last, lastVersion - 1);
        long previousVersion = previous == NULL ? 0 : history.getVersion(previous);
        return history.getBannedCount(last) != 0
                ? new BanDecision(lastVersion, previousVersion)
                : new BanDecision(previousVersion, lastVersion);
    }

    /** A position is the next interval. */
    Slice<byte[]> listBannedMembers(long label, long version, long baseVersion, byte[] start, int limit) {
        Position position = Position.decode(start, baseVersion);
        long group = forest.findGroup(label);
        int interval;
        if (position.baseVersion() == baseVersion || position.hasLastItem()) {
            boolean isExact = position.baseVersion() == baseVersion;
            long decoded = isExact
                    ? position.value() - FIRST_INTERVAL_POSITION
                    : history.getSize(
                            history.findEntry(records.getAttachment(position.findLastNode(forest, version)), version));
            if (!isListed(decoded, group, version)) {
                throw new CorruptDataException("interval=%d is not a banned member of label=%d at version=%d"
                        .formatted(decoded, label, version));
            }
            interval = isExact ? (int) decoded : intervals.findNext((int) decoded, version);
        } else {
            interval = findFirstInterval(group);
            if (interval != BanIntervals.NONE && !intervals.endsAfter(interval, version)) {
                interval = intervals.findNext(interval, version);
            }
        }
        List<byte[]> keys = new ArrayList<>();
        for (; isListed(interval, group, version); interval = intervals.findNext(interval, version)) {
            if (keys.size() == limit) {
                return new Slice<>(
                        keys,
                        position.withLastKey(partitioner.hashKey(keys.getLast()))
                                .encodeAt(FIRST_INTERVAL_POSITION + interval, baseVersion));
            }
            keys.add(records.copyKey(intervals.getNode(interval)));
        }
        return new Slice<>(keys, null);
    }

    /** A position is the index of the next change. The changes of removed nodes count toward limit, but are omitted. */
    Slice<BanChange> listChanges(long afterVersion, long version, long baseVersion, byte[] encodedPosition, int limit) {
        Position position = Position.decode(encodedPosition, baseVersion);
        boolean isExact = position.baseVersion() == baseVersion;
        long start = isExact
                ? position.value()
                : position.hasLastItem() ? findChangeAfter(position) : countChanges(afterVersion);
        if (isExact && !containsChange(start, version)) {
            throw new CorruptDataException("position=%d is not a ban change of version=%d".formatted(start, version));
        }
        List<BanChange> items = new ArrayList<>();
        int index = (int) start;
        for (; index - start < limit && containsChange(index, version); index++) {
            long node = Segments.getUint40(changes.getPage(index), changes.getOffset(index));
            long entry = getEntry(index);
            if (!forest.getChains().isRemovedBy(node, version)) {
                items.add(new BanChange(
                        records.copyKey(node), history.getBannedCount(entry) != 0, history.getVersion(entry)));
            }
        }
        if (!items.isEmpty()) {
            position = position.withLastItem(
                    partitioner.hashKey(items.getLast().node()), items.getLast().version());
        }
        return new Slice<>(items, containsChange(index, version) ? position.encodeAt(index, baseVersion) : null);
    }

    /** Returns the index of the change that follows the last item of position. */
    private int findChangeAfter(Position position) {
        for (int index = countChanges(position.lastVersion() - 1);
                containsChange(index, position.lastVersion());
                index++) {
            if (forest.getChains().hashKey(Segments.getUint40(changes.getPage(index), changes.getOffset(index)))
                    == position.lastHash()) {
                return index + 1;
            }
        }
        throw new CorruptDataException("the position follows no ban change of version=" + position.lastVersion());
    }

    /** Returns the number of changes up to version. */
    private int countChanges(long version) {
        int low = 0;
        for (int high = version == 0 ? 0 : changeCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (containsChange(middle, version)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    double getLimitShare() {
        return Math.max(
                (double) changeCount / Integer.MAX_VALUE, Math.max(forest.getLimitShare(), history.getLimitShare()));
    }

    long getAllocatedBytes() {
        return forest.getAllocatedBytes()
                + history.getAllocatedBytes()
                + intervals.getAllocatedBytes()
                + changes.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        image.getFields().writeVarint(changeCount);
        forest.saveImage(image);
        history.saveImage(image);
        intervals.saveImage(image);
        changes.saveImage(image);
    }

    void loadImage(ImageReader image) {
        changeCount = image.getFields().readVarint32();
        forest.loadImage(image);
        history.loadImage(image);
        intervals.loadImage(image);
        changes.loadImage(image);
    }

    /** Returns the first interval of the first node of a group record, or NONE if group is NULL. */
    private int findFirstInterval(long group) {
        if (group == NULL) {
            return BanIntervals.NONE;
        }
        long node = forest.skipLinks(group, Long.MAX_VALUE);
        return (int) history.getSize(history.findEntry(records.getAttachment(node), records.getVersion(node)));
    }

    /** Returns whether an arbitrary number is an interval that contains version, of a member of group at version. */
    private boolean isListed(long interval, long group, long version) {
        if (!intervals.containsInterval(interval) || !intervals.endsAfter((int) interval, version)) {
            return false;
        }
        long node = intervals.getNode((int) interval);
        long entry = history.findEntry(records.getAttachment(node), version);
        return entry != NULL
                && history.getBannedCount(entry) != 0
                && history.getSize(entry) == interval
                && forest.findRoot(node, version) == group;
    }

    /** Returns the last entry up to version that is no move, in the history that ends with newest, or NULL. */
    private long findChange(long newest, long version) {
        long entry = history.findEntry(newest, version);
        while (entry != NULL && history.getBannedCount(entry) != 0) {
            long previous = history.findEntry(entry, history.getVersion(entry) - 1);
            if (previous == NULL || history.getBannedCount(previous) == 0) {
                break;
            }
            entry = previous;
        }
        return entry;
    }

    private boolean hasLabel(long node, long label, long version) {
        return records.getLabel(forest.findRoot(node, version)) == label;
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
