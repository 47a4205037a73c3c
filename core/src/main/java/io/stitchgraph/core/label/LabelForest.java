package io.stitchgraph.core.label;

import static io.stitchgraph.core.label.ForestRecords.ABSORBED;
import static io.stitchgraph.core.label.ForestRecords.ADDRESS_MASK;
import static io.stitchgraph.core.label.ForestRecords.GROUP;
import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * A partially persistent union-find with member lists, over one shard's nodes. Single-threaded.
 *
 * <p>A record adds something to a label at a version: a <em>node record</em> adds a key, and a <em>link record</em>
 * adds the members of an absorbed label. The first record of a label is also its <em>group record</em>. The pointer of
 * a record refers to
 *
 * <ul>
 *   <li>its group record, if it is not one itself;
 *   <li>the last record of the member list, in the group record of a live label;
 *   <li>the link record, in the group record of an absorbed label.
 * </ul>
 *
 * <p>A member list starts at the group record and only grows at its end. A merge appends a link record and then the
 * absorbed list, in constant time. The members of a label that is live at version V are therefore the node records from
 * its group record up to the first record that is newer than V, whatever happened later.
 *
 * <p>The stitcher always absorbs the smaller component, which bounds the depth without path compression.
 *
 * <p>A record of {@link PagedArena#HIDDEN_VERSION} exists at no version until it is activated. Its label must have only
 * such records. If its key is also added with a real version, before or after it, it is <em>void</em>: it stays in its
 * member list, but is no node. Neither is a record at the versions at which it has a successor ({@link KeyChains}). So a
 * split rewrites no link, and costs nothing for the nodes that keep their label.
 *
 * <p>The steps of prefetching only add to the {@link Prefetcher}. The caller runs one step for a whole batch, and loads
 * the lines before the next step.
 */
final class LabelForest {
    /** The value of homeShard for a forest that lacks some of its shard's labels. */
    static final int NO_HOME_SHARD = -1;

    private static final byte[] NO_KEY = {};
    private static final int SWEPT_TABLES_PER_STEP = 32;
    private static final int MERGED_TABLES_PER_STEP = 8;

    private final int homeShard;
    private final ForestRecords records;
    private final Prefetcher prefetcher;
    private final KeyChains chains;
    private final HashIndex nodesByKey;
    private final HashIndex groupsByLabel;

    /** The group records of the labels of homeShard, by sequence number. It takes half the memory of a hash index. */
    private final PagedArray homeGroups;

    private int homeGroupCount;

    /** The home labels up to this sequence number are sparse since the base, and so are in groupsByLabel. */
    private int baseSequence;

    /** Whether labels that were reserved before the base may precede the next one. */
    private boolean maySkipLabels;

    private long nodeCount;
    private long newestVersion;
    private long newestVisibleVersion;

    /** What the activation of the hidden records adds to nodeCount. */
    private long hiddenNodeCount;

    /** Whether the hidden records are successors, or else new nodes. A stage has one kind. */
    private boolean hasHiddenSuccessors;

    /** The tables of each hash index that have no entry of the hidden records that are being dropped. */
    private int sweptTableCount;

    LabelForest(Partitioner partitioner, int homeShard, ForestRecords records, Memory memory, Prefetcher prefetcher) {
        this.prefetcher = prefetcher;
        this.homeShard = homeShard;
        this.records = records;
        this.chains = new KeyChains(partitioner, records, memory, prefetcher);
        this.nodesByKey = chains.getHashIndex();
        this.groupsByLabel =
                new HashIndex(memory, prefetcher, records.getArena(), group -> hashLabel(records.getLabel(group)));
        this.homeGroups = new PagedArray(memory, Segments.UINT40_BYTES);
    }

    /** Returns the record of a key at version, or NULL if the node is absent. */
    long findNode(byte[] key, int offset, int length, long hash, long version) {
        return selectNode(chains.findNewest(key, offset, length, hash), version);
    }

    long findNode(byte[] key, int offset, int length, long hash, long version, HashIndex.Probe probe) {
        return selectNode(chains.findNewest(key, offset, length, hash, probe), version);
    }

    /** Like {@link #findNode}, given the key's newest record or NULL. */
    long selectNode(long newest, long version) {
        long record = newest;
        while (record != NULL && !existsAt(record, version)) {
            record = records.getPredecessor(record);
        }
        return isPresent(record) ? record : NULL;
    }

    /** Like {@link #findNode}, for the key with hash. */
    long findNodeByHash(long hash, long version) {
        return selectNode(chains.findNewestByHash(hash), version);
    }

    /** Returns the last version up to version that has removed the node whose newest record is newest, or 0. */
    long findLastRemoval(long newest, long version) {
        long tombstone = findLastTombstone(newest, version);
        return tombstone == NULL ? 0 : records.getVersion(tombstone);
    }

    /** Returns the record of {@link #findLastRemoval}, or NULL. */
    long findLastTombstone(long newest, long version) {
        for (long record = newest; record != NULL; record = records.getPredecessor(record)) {
            long recordVersion = records.getVersion(record);
            if (records.isTombstone(record)
                    && recordVersion <= version
                    && selectNode(newest, recordVersion) == NULL
                    && selectNode(newest, recordVersion - 1) != NULL) {
                return record;
            }
        }
        return NULL;
    }

    /** Returns the version since which the node of a record has existed without interruption. */
    long findFirstVersion(long node) {
        long first = node;
        for (long previous = node; previous != NULL; previous = selectNode(first, records.getVersion(first) - 1)) {
            first = previous;
        }
        return records.getFirstVersion(first);
    }

    /** Returns whether a record that exists at version is that of its node at version. */
    boolean isNode(long record, long version) {
        return records.getKeyLength(record) != 0
                && !records.isTombstone(record)
                && (!records.isShadowed(record) || selectNode(chains.findNewest(record), version) == record);
    }

    /** Returns the group record of label, of any version, or NULL. */
    long findGroup(long label) {
        if (isInHomeArray(label)) {
            return findHomeGroup(label);
        }
        long group = groupsByLabel.findFirstCandidate(hashLabel(label));
        while (group != NULL && records.getLabel(group) != label) {
            group = groupsByLabel.findNextCandidate();
        }
        return group;
    }

    /** Returns whether record was added at or before version. A read of the newest state does not decode it. */
    boolean existsAt(long record, long version) {
        return version >= newestVersion || records.getVersion(record) <= version;
    }

    /** Returns the label that has the members of label at version, or NONE if it has none in this forest. */
    long findLiveLabel(long label, long version) {
        long group = findGroup(label);
        return group == NULL || !existsAt(group, version) ? Labels.NONE : records.getLabel(findRoot(group, version));
    }

    /** Returns the group record of the label that record belongs to at version. The record must not be newer. */
    long findRoot(long record, long version) {
        long current = record;
        for (long parent = getParent(current, version); parent != NULL; parent = getParent(current, version)) {
            current = parent;
        }
        return current;
    }

    /** Adds an absent key to a live label, or any key to a reserved one, and returns its node record. */
    long addNode(byte[] key, int offset, int length, long hash, long label, long version) {
        long newest = chains.findNewest(key, offset, length, hash);
        boolean isHidden = version == PagedArena.HIDDEN_VERSION;
        if (isHidden) {
            hasHiddenSuccessors = false;
        }
        if (newest != NULL) {
            return isHidden
                    ? stageKnownKey(key, offset, length, hash, label, newest)
                    : addKnownKey(key, offset, length, hash, label, version, newest);
        }
        long node = appendMember(key, offset, length, label, version, NULL, /* isSuccessor= */ false);
        nodesByKey.insertEntry(hash, node);
        hiddenNodeCount += isHidden ? 1 : 0;
        nodeCount += isHidden ? 0 : 1;
        return node;
    }

    /**
     * Moves a node to label, or removes it if label is NONE, and returns the new record. A hidden successor may precede
     * the creation of its node.
     */
    long addSuccessor(byte[] key, int offset, int length, long hash, long label, long version) {
        long newest = chains.findNewest(key, offset, length, hash);
        recordVersion(version);
        long record = label == Labels.NONE
                ? records.appendRecord(key, offset, length, version, NULL, label, /* isSuccessor= */ true)
                : appendMember(key, offset, length, label, version, NULL, /* isSuccessor= */ true);
        records.setPredecessor(record, newest);
        chains.setNewest(hash, newest, record);
        int countChange = (isPresent(record) ? 1 : 0) - (isPresent(newest) ? 1 : 0);
        if (version == PagedArena.HIDDEN_VERSION) {
            hasHiddenSuccessors = true;
            hiddenNodeCount += countChange;
        } else {
            nodeCount += countChange;
        }
        return record;
    }

    private long stageKnownKey(byte[] key, int offset, int length, long hash, long label, long newest) {
        if (records.getArena().isHidden(newest)) {
            throw new IllegalStateException("a node of label=%d is staged twice".formatted(label));
        }
        // Only a removal changes this, so it does not depend on which deltas precede the chunk.
        boolean isSuccessor = records.isSuccessor(newest);
        long node = appendMember(key, offset, length, label, PagedArena.HIDDEN_VERSION, NULL, isSuccessor);
        if (isSuccessor) {
            records.setPredecessor(node, isPresent(newest) ? NULL : newest);
        }
        if (isPresent(newest)) {
            records.markShadowed(node);
        } else {
            chains.setNewest(hash, newest, node);
            hiddenNodeCount++;
        }
        return node;
    }

    private long addKnownKey(byte[] key, int offset, int length, long hash, long label, long version, long newest) {
        long visible = chains.skipHidden(newest);
        if (isPresent(visible)) {
            throw new IllegalStateException("a node of label=%d exists before version=%d".formatted(label, version));
        }
        long node = appendMember(key, offset, length, label, version, NULL, visible != NULL);
        if (visible != NULL) {
            records.setPredecessor(node, visible);
        }
        if (newest != visible && hasHiddenSuccessors) {
            records.setPredecessor(chains.findOldestHidden(newest), node);
        } else {
            records.markShadowed(newest);
            chains.setNewest(hash, newest, node);
        }
        hiddenNodeCount -= newest != visible ? 1 : 0;
        nodeCount++;
        return node;
    }

    private boolean isPresent(long record) {
        return record != NULL && !records.isTombstone(record);
    }

    /** Lets the next labelCount labels of the home shard get their first members in any order, or never. */
    void reserveHomeLabels(int firstSequence, int labelCount) {
        skipLabelsBefore(firstSequence);
        if (firstSequence != homeGroupCount + 1L) {
            throw new IllegalStateException(
                    "firstSequence=%d does not follow sequence=%d".formatted(firstSequence, homeGroupCount));
        }
        homeGroupCount += labelCount;
        homeGroups.addHole(homeGroupCount - baseSequence);
    }

    /** Precedes the records of a base, or follows the image of an index that has one. */
    void setBaseSequence(int sequence) {
        baseSequence = sequence;
        homeGroupCount = Math.max(homeGroupCount, sequence);
        maySkipLabels = homeGroupCount == sequence;
    }

    /** Adds an absent key of a base, which got label at version and has existed since firstVersion. */
    void addBaseNode(byte[] key, long hash, long label, long version, long firstVersion) {
        long node = appendMember(key, 0, key.length, label, version, NULL, firstVersion != version);
        if (firstVersion != version) {
            records.appendFirstVersion(node, firstVersion);
        }
        nodesByKey.insertEntry(hash, node);
        nodeCount++;
    }

    /** Starts the list of a base's label with a record that adds nothing. */
    void addEmptyGroup(long label, long version) {
        records.markEmpty(appendMember(NO_KEY, 0, 0, label, version, NULL, /* isSuccessor= */ false));
    }

    private void skipLabelsBefore(long sequence) {
        if (maySkipLabels && sequence > homeGroupCount) {
            maySkipLabels = false;
            homeGroupCount = (int) sequence - 1;
            homeGroups.addHole(homeGroupCount - baseSequence);
        }
    }

    private boolean isInHomeArray(long label) {
        return Labels.getHomeShard(label) == homeShard && Labels.getSequence(label) > baseSequence;
    }

    private int getHomeIndex(long label) {
        return Labels.getHomeIndex(label) - baseSequence;
    }

    /** Forgets the groups of reserved labels. */
    void clearHomeLabels(int firstSequence, int labelCount) {
        int start = firstSequence - 1 - baseSequence;
        homeGroups.clearElements(start, start + labelCount);
    }

    void activateHiddenRecords(long version) {
        records.getArena().activateHiddenPages(version);
        nodeCount += hiddenNodeCount;
        hiddenNodeCount = 0;
        newestVersion = version;
        newestVisibleVersion = version;
    }

    /** Does a part of dropping the hidden records, and returns true when they are gone. None may be added meanwhile. */
    boolean dropHiddenRecords() {
        for (int count = 0; count < SWEPT_TABLES_PER_STEP; count++, sweptTableCount++) {
            if (sweptTableCount >= Math.max(nodesByKey.getTableCount(), groupsByLabel.getTableCount())) {
                if (undoSplits()) {
                    return false;
                }
                records.getArena().dropHiddenPages();
                sweptTableCount = 0;
                hiddenNodeCount = 0;
                newestVersion = newestVisibleVersion;
                return true;
            }
            for (HashIndex index : List.of(nodesByKey, groupsByLabel)) {
                if (sweptTableCount < index.getTableCount()) {
                    index.replaceEntries(sweptTableCount, index == nodesByKey ? chains::skipHidden : this::omitHidden);
                }
            }
        }
        return false;
    }

    private long omitHidden(long record) {
        return records.getArena().isHidden(record) ? NULL : record;
    }

    /** Frees some of the tables that the hidden records have added. Returns false if none was left. */
    private boolean undoSplits() {
        int count = 0;
        while (count < MERGED_TABLES_PER_STEP && (nodesByKey.undoLastSplit() || groupsByLabel.undoLastSplit())) {
            count++;
        }
        return count > 0;
    }

    /** Moves the members of absorbedLabel to the live label. Returns false if it has none in this forest. */
    boolean linkLabel(long absorbedLabel, long label, long version) {
        long absorbedGroup = findGroup(absorbedLabel);
        if (absorbedGroup == NULL) {
            return false;
        }
        if (absorbedLabel == label) {
            throw new IllegalStateException("label=%d absorbs itself at version=%d".formatted(label, version));
        }
        long link = appendMember(NO_KEY, 0, 0, label, version, absorbedGroup, /* isSuccessor= */ false);
        records.setNext(link, absorbedGroup);
        records.updateHeader(absorbedGroup, link | ABSORBED);
        return true;
    }

    /**
     * Returns the first record with a key at or after record in the member list at version, or NULL. It skips no more
     * link records than the forest is deep.
     */
    long skipLinks(long record, long version) {
        for (long current = record; current != NULL && existsAt(current, version); current = records.getNext(current)) {
            if (records.getKeyLength(current) != 0) {
                return current;
            }
        }
        return NULL;
    }

    /** Returns whether an arbitrary address is a record of a key's chain in the member list of group at version. */
    boolean isInMemberList(long address, long group, long version) {
        return chains.containsRecord(address) && existsAt(address, version) && findRoot(address, version) == group;
    }

    /** Prefetches for {@link #addNode}, and is the first step for {@link #findNode}. Overwrites scratch. */
    void prefetchNodeEntries(long[] hashes, int count, long[] scratch, Prefetcher prefetcher) {
        nodesByKey.prefetchBuckets(hashes, count, scratch, prefetcher);
    }

    /** The second step for {@link #findNode}. */
    void prefetchNodeRecords(long[] hashes, int count, Prefetcher prefetcher, HashIndex.Probe probe) {
        for (int index = 0; index < count; index++) {
            prefetcher.addRecord(records.getArena(), nodesByKey.findFirstCandidate(hashes[index], probe));
        }
    }

    /** The first step for changes to the member lists of labels. Overwrites both scratch arrays. */
    void prefetchGroupEntries(long[] labels, int count, long[] hashScratch, long[] scratch) {
        int hashCount = 0;
        for (int index = 0; index < count; index++) {
            long label = labels[index];
            if (!isInHomeArray(label)) {
                hashScratch[hashCount++] = hashLabel(label);
            } else if (hasHomeGroup(label)) {
                prefetcher.addElement(homeGroups, getHomeIndex(label));
            }
        }
        groupsByLabel.prefetchBuckets(hashScratch, hashCount, scratch);
    }

    /** The second step. Sets each element of groups to a group record that is probably that of its label, or to NULL. */
    void prefetchGroupRecords(long[] labels, int count, long[] groups) {
        for (int index = 0; index < count; index++) {
            long label = labels[index];
            groups[index] =
                    isInHomeArray(label) ? findHomeGroup(label) : groupsByLabel.findFirstCandidate(hashLabel(label));
            prefetcher.addRecord(records.getArena(), groups[index]);
        }
    }

    /** The third step, given the result of the second. */
    void prefetchTails(long[] groups, int count) {
        for (int index = 0; index < count; index++) {
            if (groups[index] != NULL) {
                prefetcher.addRecord(records.getArena(), records.getHeader(groups[index]) & ADDRESS_MASK);
            }
        }
    }

    /** Prefetches for {@link #findRoot} with the first count nodes, one level at a time. Overwrites scratch. */
    void prefetchPaths(long[] nodes, int count, long[] scratch, Prefetcher prefetcher) {
        int pathCount = 0;
        for (int index = 0; index < count; index++) {
            scratch[pathCount] = nodes[index];
            pathCount += nodes[index] != NULL ? 1 : 0;
        }
        while (pathCount > 1) {
            int parentCount = 0;
            for (int index = 0; index < pathCount; index++) {
                long header = records.getHeader(scratch[index]);
                scratch[parentCount] = header & ADDRESS_MASK;
                parentCount += (header & (GROUP | ABSORBED)) != GROUP ? 1 : 0;
            }
            for (int index = 0; index < parentCount; index++) {
                prefetcher.addRecord(records.getArena(), scratch[index]);
            }
            prefetcher.loadLines();
            pathCount = parentCount;
        }
    }

    KeyChains getChains() {
        return chains;
    }

    ForestRecords getRecords() {
        return records;
    }

    long getNodeCount() {
        return nodeCount;
    }

    double getLimitShare() {
        return Math.max(
                records.getArena().getLimitShare(),
                Math.max(nodesByKey.getLimitShare(), groupsByLabel.getLimitShare()));
    }

    long getAllocatedBytes() {
        return records.getArena().getAllocatedBytes()
                + nodesByKey.getAllocatedBytes()
                + groupsByLabel.getAllocatedBytes()
                + homeGroups.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        image.getFields().writeVarint(homeGroupCount).writeVarint(nodeCount).writeVarint(newestVersion);
        records.getArena().saveImage(image);
        nodesByKey.saveImage(image);
        groupsByLabel.saveImage(image);
        homeGroups.saveImage(image);
    }

    void loadImage(ImageReader image) {
        homeGroupCount = image.getFields().readVarint32();
        nodeCount = image.getFields().readVarint();
        newestVersion = image.getFields().readVarint();
        newestVisibleVersion = newestVersion;
        records.getArena().loadImage(image);
        nodesByKey.loadImage(image);
        groupsByLabel.loadImage(image);
        homeGroups.loadImage(image);
    }

    private boolean hasHomeGroup(long label) {
        return Labels.getSequence(label) >= 1 && Labels.getSequence(label) <= homeGroupCount;
    }

    private long findHomeGroup(long label) {
        int index = getHomeIndex(label);
        return hasHomeGroup(label) ? Segments.getUint40(homeGroups.getPage(index), homeGroups.getOffset(index)) : NULL;
    }

    /** Returns the next record on the path to the root at version, or NULL if record is the root. */
    private long getParent(long record, long version) {
        long header = records.getHeader(record);
        long pointer = header & ADDRESS_MASK;
        boolean hasParent = (header & GROUP) == 0 || ((header & ABSORBED) != 0 && existsAt(pointer, version));
        return hasParent ? pointer : NULL;
    }

    /** Appends a record to the list of label. The list then ends with that record, or with absorbedGroup's list. */
    private long appendMember(
            byte[] key, int offset, int length, long label, long version, long absorbedGroup, boolean isSuccessor) {
        long absorbedTail = absorbedGroup == NULL ? NULL : getTail(absorbedGroup);
        recordVersion(version);
        long group = findGroup(label);
        long record = records.appendRecord(key, offset, length, version, group, label, isSuccessor);
        if (group == NULL) {
            group = record;
            registerGroup(label, group);
        } else {
            records.setNext(getTail(group), record);
        }
        records.updateHeader(group, absorbedTail == NULL ? record : absorbedTail);
        return record;
    }

    private void recordVersion(long version) {
        newestVersion = Math.max(newestVersion, version);
        newestVisibleVersion = version == PagedArena.HIDDEN_VERSION ? newestVisibleVersion : version;
    }

    private long getTail(long group) {
        long header = records.getHeader(group);
        if ((header & ABSORBED) != 0) {
            throw new IllegalStateException("label=" + records.getLabel(group) + " changes after it was absorbed");
        }
        return header & ADDRESS_MASK;
    }

    private void registerGroup(long label, long group) {
        if (!isInHomeArray(label)) {
            groupsByLabel.insertEntry(hashLabel(label), group);
            return;
        }
        skipLabelsBefore(Labels.getSequence(label));
        if (Labels.getSequence(label) == homeGroupCount + 1L) {
            homeGroups.ensureCapacity(++homeGroupCount - baseSequence);
        } else if (!hasHomeGroup(label)) {
            throw new IllegalStateException("label=%d does not follow sequence=%d".formatted(label, homeGroupCount));
        }
        int index = getHomeIndex(label);
        long offset = homeGroups.getOffset(index);
        Segments.setUint40(homeGroups.prepareWrite(index, offset, Segments.UINT40_BYTES), offset, group);
    }

    private static long hashLabel(long label) {
        return HashCommon.murmurHash3(label);
    }
}
