package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.platform.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's labels, bans and home summaries at every version, built from the deltas of the {@code Stitcher}.
 *
 * <p>One thread at a time may own it, and others may read beside that one through a {@link LabelReader}. Every method that changes it holds
 * the lock that excludes those. The state is a function of the deltas and of the
 * chunks of the stages that they activate ({@link LabelStage}). A read at version V
 * returns the same result on every replica that has applied at least V, apart from the shard set of a summary. The
 * caller must not read at a version whose deltas it has yet to apply.
 */
public final class LabelIndex {
    /** Every earlier image is also one of this version. Version 2 added holes of any size, and 3 successors and the base. */
    public static final int IMAGE_FORMAT_VERSION = 3;

    /** About 0.2 ms, in which a reader on another core ends its batch. Waking a parked owner can take far longer. */
    private static final int MAX_SPIN_COUNT = 400_000;

    static final int BATCH_SIZE = DeltaBatch.CAPACITY;

    private final Partitioner partitioner;
    private final int shardId;
    private final Memory memory;

    /** A node record is MARKED if the node was ever banned. */
    private final ForestRecords records;

    final LabelForest forest;
    final SummaryStore summaries;
    final BanIndex bans;
    private final StagedSplit split;
    private final LabelStage stage;
    private final DeltaBatch deltaBatch;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] keyHashes = new long[BATCH_SIZE];
    private final long[] groupLabels = new long[2 * BATCH_SIZE];
    private final long[] summaryLabels = new long[BATCH_SIZE];
    private final long[] hashScratch = new long[2 * BATCH_SIZE];
    private final long[] addressScratch = new long[2 * BATCH_SIZE];
    private final LabelReader ownReader = new LabelReader();
    private final StampedLock lock = new StampedLock();
    private LabelBase base = LabelBase.NONE;
    private long appliedVersion;
    private boolean isIntact = true;

    /** Keeps new readers from delaying a change that waits for earlier ones. */
    private volatile boolean isChangeWaiting;

    private int maxSkippedCount = MemberLister.MAX_SKIPPED_RECORDS;

    public LabelIndex(Partitioner partitioner, int shardId, int heavyThreshold, Memory memory) {
        this.partitioner = partitioner;
        this.shardId = shardId;
        this.memory = memory;
        this.records = new ForestRecords(memory, /* hasAttachments= */ false);
        this.forest = new LabelForest(partitioner, shardId, records, memory, prefetcher);
        this.summaries = new SummaryStore(partitioner.getShardCount(), heavyThreshold, memory);
        this.bans = new BanIndex(partitioner, memory, prefetcher);
        this.deltaBatch = new DeltaBatch(partitioner.getShardCount());
        this.split = new StagedSplit(partitioner, shardId, forest, summaries, bans, prefetcher);
        this.stage = new LabelStage(
                this,
                forest,
                summaries,
                bans,
                split,
                () -> new DeferredRecords(memory, prefetcher),
                partitioner.getShardCount());
    }

    /** Returns this index. */
    public LabelIndex applyKnobs(Knobs knobs) {
        maxSkippedCount = knobs.getValue("skippedRecordCount", 1, MemberLister.MAX_SKIPPED_RECORDS);
        return this;
    }

    public int getShardId() {
        return shardId;
    }

    /** Returns what has replaced the earliest deltas. The caller must not read at a version before it. */
    public LabelBase getBase() {
        return base;
    }

    Memory getMemory() {
        return memory;
    }

    void startFromBase(LabelBase newBase) {
        base = newBase;
        appliedVersion = newBase.version();
    }

    /**
     * Returns whether a record about key at version is at most oldestVersion, and the node has been absent at some version from
     * the one to the other. A base has no trace of that node's removal, so {@link #findLastBanRemoval} could not override the
     * record. oldestVersion must be readable. Thread-safe: it waits for a change in progress.
     */
    public boolean isObsolete(byte[] key, long version, long oldestVersion) {
        if (version > oldestVersion) {
            return false;
        }
        long hash = partitioner.hashKey(key);
        while (isChangeWaiting) {
            // The owner gets the lock as soon as the current readers have left.
        }
        long stamp = lock.readLock();
        try {
            if (!isIntact) {
                throw new IllegalStateException("a change of the index of shardId=" + shardId + " has failed");
            }
            long node = forest.findNode(key, 0, key.length, hash, oldestVersion, new HashIndex.Probe());
            return node == NULL || forest.findFirstVersion(node) > version;
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** Returns the last version whose deltas have been applied. */
    public long getAppliedVersion() {
        return appliedVersion;
    }

    /** Returns false while the owner changes this index. After true, the owner waits for {@link #unlockForReading}. Thread-safe. */
    public boolean tryLockForReading() {
        boolean isLocked = !isChangeWaiting && lock.tryReadLock() != 0;
        if (isLocked && !isIntact) {
            unlockForReading();
            return false;
        }
        return isLocked;
    }

    public void unlockForReading() {
        lock.asReadLock().unlock();
    }

    /** Runs change without concurrent readers, and returns its result. After an exception they are refused for good. */
    boolean applyChange(BooleanSupplier change) {
        long stamp = lockForWriting();
        boolean wasIntact = isIntact;
        try {
            isIntact = false;
            boolean result = change.getAsBoolean();
            isIntact = wasIntact;
            return result;
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private long lockForWriting() {
        isChangeWaiting = true;
        int spinCount = 0;
        while (lock.isReadLocked() && spinCount < MAX_SPIN_COUNT) {
            spinCount++;
        }
        long stamp = lock.writeLock();
        isChangeWaiting = false;
        return stamp;
    }

    void runChange(Runnable change) {
        applyChange(() -> {
            change.run();
            return true;
        });
    }

    public LabelStage getStage() {
        return stage;
    }

    /** Returns true if the key at index of batch has a hash that is fenced at the applied version. */
    public boolean isFenced(NodeBatch batch, int index) {
        return !stage.getFencedHashes().isEmpty()
                && stage.getFencedHashes()
                        .contains(partitioner.hashKey(
                                batch.getKeyArray(), batch.getKeyOffset(index), batch.getKeyLength(index)));
    }

    /**
     * Applies this shard's deltas of a version that is greater than all applied so far. After an exception the index
     * must be discarded.
     *
     * @throws CorruptDataException if deltas is malformed
     * @throws IllegalStateException if deltas contradicts the applied versions
     */
    public void applyDeltas(long version, ByteReader deltas) {
        if (version <= appliedVersion) {
            throw new IllegalStateException("version=%d must exceed appliedVersion=%d on shardId=%d"
                    .formatted(version, appliedVersion, shardId));
        }
        runChange(() -> {
            appliedVersion = version;
            StageDelta stageDelta = StageDelta.decodeIfPresent(deltas);
            if (stageDelta != null) {
                stage.applyDelta(version, stageDelta);
            } else {
                applyRecords(version, deltas);
            }
        });
    }

    /** version is the applied one, or that of hidden records. */
    void applyRecords(long version, ByteReader deltas) {
        deltaBatch.beginVersion();
        while (deltas.hasRemaining()) {
            applyBatch(version, deltas);
        }
    }

    /** Applies the next few records of the current version. */
    private void applyBatch(long version, ByteReader deltas) {
        int count = deltaBatch.readRecords(deltas);
        prepareDeltas(deltas.getArray(), count);
        int keyCount = 0;
        for (int index = 0; index < count; index++) {
            switch (deltaBatch.kinds[index]) {
                case DeltaWriter.NODE -> applyNode(deltas.getArray(), index, keyHashes[keyCount++], version);
                case DeltaWriter.LINK -> applyLink(deltaBatch.values[index], deltaBatch.labels[index]);
                case DeltaWriter.SUMMARY -> applySummary(deltas.getArray(), index, version);
                case DeltaBatch.ROTATION_MARKER -> applyRotationMarker(deltas.getArray(), index);
                case DeltaBatch.ROTATED_SUMMARY -> {} // Only the delta history keeps it.
                default -> applyBanChange(deltas.getArray(), index, keyHashes[keyCount++]);
            }
        }
    }

    /** Sets the label and ban state of each key of batch, at that key's version. */
    public void findNodes(NodeBatch batch) {
        ownReader.findNodes(this, batch);
    }

    /**
     * Returns the summary of a label whose home is this shard, or null if the label did not exist at version, or a
     * removal had ended it. An absorbed label keeps its last summary. For a heavy component the result may be a reference.
     */
    public @Nullable StoredSummary findSummary(long label, long version) {
        if (Labels.getHomeShard(label) != shardId) {
            throw new IllegalArgumentException("the home of label=" + label + " is not shardId=" + shardId);
        }
        return summaries.findSummary(label, version);
    }

    /**
     * Returns at most limit of this shard's members of label at version, in time proportional to limit. A label that
     * is not live at version has no members. After a split a slice may be short or empty, and yet have a nextPosition.
     *
     * @param position empty, or a nextPosition from any replica for the same label, version and bannedOnly
     * @throws CorruptDataException if position is neither
     */
    public Slice<byte[]> listMembers(long label, long version, boolean bannedOnly, byte[] position, int limit) {
        checkLimit(limit);
        return bannedOnly
                ? bans.listBannedMembers(label, version, base.version(), position, limit)
                : MemberLister.listMembers(forest, label, version, base.version(), position, limit, maxSkippedCount);
    }

    /**
     * Returns the last removal up to version that has ended a ban of the node, as a decision that it is not banned, or NONE.
     * Only a request that lists the node can do that. The removal of an unbanned node, as by an expiry, decides nothing.
     */
    public BanDecision findLastBanRemoval(byte[] key, long version) {
        BanDecision removal = findLastRemoval(key, version);
        while (removal.unbanVersion() > 0
                && !findLastBanChanges(key, removal.unbanVersion() - 1).isBanned()) {
            removal = findLastRemoval(key, removal.unbanVersion() - 1);
        }
        return removal;
    }

    /** Returns the version of the last removal of a node up to version as its unbanVersion, or NONE. */
    public BanDecision findLastRemoval(byte[] key, long version) {
        long newest = forest.getChains().findNewest(key, 0, key.length, partitioner.hashKey(key));
        return BanDecision.createFor(/* banned= */ false, forest.findLastRemoval(newest, version));
    }

    /** Returns the first version of a node that exists at version, since it was last absent. */
    public long findFirstVersion(byte[] key, long version) {
        return forest.findFirstVersion(forest.findNode(key, 0, key.length, partitioner.hashKey(key), version));
    }

    void prefetchSummaries(LabelReader reader, long[] labels, int count) {
        for (int next = 0; next < count; ) {
            int homeCount = 0;
            for (; next < count && homeCount < BATCH_SIZE; next++) {
                reader.scratch[homeCount] = labels[next];
                homeCount += Labels.getHomeShard(labels[next]) == shardId ? 1 : 0;
            }
            summaries.prefetchElements(reader.scratch, homeCount, reader.prefetcher);
            reader.prefetcher.loadLines();
            summaries.prefetchNewestEntries(reader.scratch, homeCount, reader.prefetcher);
            reader.prefetcher.loadLines();
        }
    }

    /** Returns the label that has the members of label at version, or NONE if label has had none on this shard. */
    public long findLiveLabel(long label, long version) {
        return forest.findLiveLabel(label, version);
    }

    /** Returns at most limit of this shard's ban changes up to version, oldest first, without those of a node before its
     * removal. Pages like listMembers. */
    public Slice<BanChange> listBanChanges(long version, byte[] position, int limit) {
        return listBanChanges(0, version, position, limit);
    }

    /** Like {@link #listBanChanges(long, byte[], int)}, for the changes after afterVersion. */
    public Slice<BanChange> listBanChanges(long afterVersion, long version, byte[] position, int limit) {
        checkLimit(limit);
        return bans.listChanges(afterVersion, version, base.version(), position, limit);
    }

    /** Passes at least the keys with that {@link Partitioner#getFingerprint} that are nodes at any version of this index. */
    public void forEachKey(int fingerprint, Consumer<byte[]> consumer) {
        forest.getChains().forEachKey(fingerprint, consumer);
    }

    /** Returns the versions, up to version, of the last change of key to each state. */
    public BanDecision findLastBanChanges(byte[] key, long version) {
        return bans.findLastChanges(key, partitioner.hashKey(key), version);
    }

    /**
     * Returns at most limit of this shard's nodes at version, oldest first.
     *
     * @param position empty, or a nextPosition from any replica for the same version
     */
    public Slice<LabeledNode> listNodes(long version, byte[] position, int limit) {
        return listNodes(0, version, position, limit);
    }

    /** Like {@link #listNodes(long, byte[], int)}, for the nodes that were created, or moved by a split, after afterVersion. */
    public Slice<LabeledNode> listNodes(long afterVersion, long version, byte[] position, int limit) {
        return scanRecords(
                afterVersion,
                version,
                position,
                limit,
                LabeledNode::key,
                start -> start.findLastNode(forest, version),
                (address, items) -> {
                    if (forest.isNode(address, version)) {
                        byte[] key = records.copyKey(address);
                        boolean banned = records.isMarked(address)
                                && bans.isBanned(
                                        key, 0, key.length, partitioner.hashKey(key), version, ownReader.probe);
                        items.add(new LabeledNode(key, records.getLabel(forest.findRoot(address, version)), banned));
                    }
                });
    }

    /** Returns at most limit of the nodes of afterVersion that a removal up to version has taken. Pages like listNodes. */
    public Slice<byte[]> listRemovedNodes(long afterVersion, long version, byte[] position, int limit) {
        return scanRecords(
                afterVersion,
                version,
                position,
                limit,
                key -> key,
                start -> start.findLastTombstone(forest, version),
                (address, items) -> {
                    if (records.getKeyLength(address) != 0 && records.isTombstone(address)) {
                        long newest = forest.getChains().findNewest(address);
                        if (forest.selectNode(newest, afterVersion) != NULL
                                && forest.findLastRemoval(newest, version) == records.getVersion(address)) {
                            items.add(records.copyKey(address));
                        }
                    }
                });
    }

    private interface RecordVisitor<T> {
        void visitRecord(long address, List<T> items);
    }

    /** Visits the records in (afterVersion, version] until it has limit items.
     *
     * @param findLastRecord returns the record of the last item of a position from an index with another base */
    private <T> Slice<T> scanRecords(
            long afterVersion,
            long version,
            byte[] position,
            int limit,
            Function<T, byte[]> getKey,
            ToLongFunction<Position> findLastRecord,
            RecordVisitor<T> visitor) {
        checkLimit(limit);
        PagedArena arena = records.getArena();
        Position start = Position.decode(position, base.version());
        long address;
        if (start.baseVersion() == base.version()) {
            address = arena.findAddress(start.value());
        } else {
            address = start.hasLastItem()
                    ? records.getFollowingRecord(findLastRecord.applyAsLong(start))
                    : arena.findPageStart(afterVersion);
        }
        while (afterVersion > 0 && address != NULL && records.getVersion(address) <= afterVersion) {
            address = records.getFollowingRecord(address);
        }
        List<T> items = new ArrayList<>();
        long maxCount = (long) limit + maxSkippedCount;
        for (long count = 0;
                items.size() < limit && count < maxCount && address != NULL && forest.existsAt(address, version);
                count++) {
            visitor.visitRecord(address, items);
            address = records.getFollowingRecord(address);
        }
        Position next = items.isEmpty() ? start : start.withLastKey(partitioner.hashKey(getKey.apply(items.getLast())));
        return new Slice<>(
                items,
                address != NULL && forest.existsAt(address, version)
                        ? next.encodeAt(arena.getPosition(address), base.version())
                        : null);
    }

    /** Returns the number of this shard's nodes at the newest applied version. */
    public long getNodeCount() {
        return forest.getNodeCount();
    }

    /** Returns the highest sequence number of an assigned or reserved label whose home is this shard. */
    public int getLastLabelSequence() {
        return summaries.getLabelCount();
    }

    /** Returns the bytes allocated from {@link Memory#allocate}. */
    public long getMemoryBytes() {
        return forest.getAllocatedBytes()
                + summaries.getAllocatedBytes()
                + bans.getAllocatedBytes()
                + stage.getAllocatedBytes();
    }

    public Usage getUsage() {
        return new Usage(
                getMemoryBytes(),
                Math.max(forest.getLimitShare(), Math.max(summaries.getLimitShare(), bans.getLimitShare())));
    }

    /**
     * The size of an index.
     *
     * @param limitShare how near the fullest structure is to its fixed limit, at which deltas fail: from 0 to 1
     */
    public record Usage(long memoryBytes, double limitShare) {
        public static final Usage EMPTY = new Usage(0, 0);
    }

    /** Returns whether the last applied deltas are those of version, and there is no stage, which an image cannot hold. */
    public boolean canSnapshot(long version) {
        return appliedVersion == version && stage.getStageId() == LabelStage.NO_STAGE && !stage.needsCleanup();
    }

    /**
     * Captures the present state, in time proportional to its number of pages. Only one image may be open at a time. Any
     * change to what is captured, or to the layout of a page, needs a new {@link #IMAGE_FORMAT_VERSION}.
     */
    public ImageWriter captureImage() {
        var image = new ImageWriter();
        image.getFields().writeVarint(appliedVersion);
        forest.saveImage(image);
        summaries.saveImage(image);
        bans.saveImage(image);
        stage.saveImage(image);
        if (base.version() > 0) {
            base.encode(image.getFields());
            summaries.saveBaseImage(image);
        }
        return image;
    }

    /** Restores an image into a new index, which is usable once the caller has filled the pages of image. */
    public void loadImage(ImageReader image) {
        appliedVersion = image.getFields().readVarint();
        forest.loadImage(image);
        summaries.loadImage(image);
        bans.loadImage(image);
        stage.decodeActivations(image.getFields());
        if (image.getFields().hasRemaining()) {
            base = LabelBase.decode(image.getFields());
            forest.setBaseSequence(summaries.loadBaseImage(image));
        }
    }

    private static void checkLimit(int limit) {
        if (limit < 1) {
            throw new IllegalArgumentException("limit=" + limit + " must be positive");
        }
    }

    /** Changes only reader and batch. */
    void findNodeRange(LabelReader reader, NodeBatch batch, int start, int count) {
        long[] hashes = reader.keyHashes;
        long[] nodes = reader.nodes;
        byte[] keys = batch.getKeyArray();
        for (int index = 0; index < count; index++) {
            hashes[index] =
                    partitioner.hashKey(keys, batch.getKeyOffset(start + index), batch.getKeyLength(start + index));
        }
        if (count > 1) {
            forest.prefetchNodeEntries(hashes, count, reader.scratch, reader.prefetcher);
            reader.prefetcher.loadLines();
            forest.prefetchNodeRecords(hashes, count, reader.prefetcher, reader.probe);
            reader.prefetcher.loadLines();
        }
        for (int index = 0; index < count; index++) {
            int keyIndex = start + index;
            nodes[index] = forest.findNode(
                    keys,
                    batch.getKeyOffset(keyIndex),
                    batch.getKeyLength(keyIndex),
                    hashes[index],
                    batch.getVersion(keyIndex),
                    reader.probe);
        }
        forest.prefetchPaths(nodes, count, reader.scratch, reader.prefetcher);
        for (int index = 0; index < count; index++) {
            setResult(reader, batch, start + index, nodes[index], hashes[index]);
        }
    }

    private void setResult(LabelReader reader, NodeBatch batch, int index, long node, long hash) {
        if (node == NULL) {
            batch.setResult(index, Labels.NONE, false);
            return;
        }
        long version = batch.getVersion(index);
        boolean banned = records.isMarked(node)
                && bans.isBanned(
                        batch.getKeyArray(),
                        batch.getKeyOffset(index),
                        batch.getKeyLength(index),
                        hash,
                        version,
                        reader.probe);
        batch.setResult(index, records.getLabel(forest.findRoot(node, version)), banned);
    }

    /** Hashes the keys of the decoded deltas into keyHashes, and prefetches what applying them reads. */
    private void prepareDeltas(byte[] array, int count) {
        int keyCount = 0;
        int groupCount = 0;
        int summaryCount = 0;
        long lastLabel = Labels.NONE;
        for (int index = 0; index < count; index++) {
            int kind = deltaBatch.kinds[index];
            if (kind == DeltaWriter.NODE || kind == DeltaBatch.BAN_CHANGE) {
                keyHashes[keyCount++] =
                        partitioner.hashKey(array, deltaBatch.offsets[index], deltaBatch.lengths[index]);
            }
            if ((kind == DeltaWriter.NODE || kind == DeltaWriter.LINK) && deltaBatch.labels[index] != lastLabel) {
                lastLabel = deltaBatch.labels[index];
                groupLabels[groupCount++] = deltaBatch.labels[index];
            }
            if (kind == DeltaWriter.LINK) {
                groupLabels[groupCount++] = deltaBatch.values[index];
            }
            if (kind == DeltaWriter.SUMMARY) {
                summaryLabels[summaryCount++] = deltaBatch.labels[index];
            }
        }
        prefetchDeltas(keyCount, groupCount, summaryCount);
    }

    /** Prefetches for links of the first count labels. */
    void prefetchGroups(long[] labels, int count) {
        System.arraycopy(labels, 0, groupLabels, 0, count);
        prefetchDeltas(0, count, 0);
    }

    /** Follows all chains of dependent loads together, one step at a time. */
    private void prefetchDeltas(int keyCount, int groupCount, int summaryCount) {
        forest.prefetchGroupEntries(groupLabels, groupCount, hashScratch, addressScratch);
        summaries.prefetchElements(summaryLabels, summaryCount, prefetcher);
        forest.prefetchNodeEntries(keyHashes, keyCount, addressScratch, prefetcher);
        prefetcher.loadLines();

        forest.prefetchGroupRecords(groupLabels, groupCount, addressScratch);
        summaries.prefetchNewestEntries(summaryLabels, summaryCount, prefetcher);
        prefetcher.loadLines();

        forest.prefetchTails(addressScratch, groupCount);
        prefetcher.loadLines();
    }

    private void applyNode(byte[] array, int index, long hash, long version) {
        checkShard(partitioner.getShard(hash));
        forest.addNode(
                array, deltaBatch.offsets[index], deltaBatch.lengths[index], hash, deltaBatch.labels[index], version);
    }

    private void applyLink(long absorbedLabel, long label) {
        // The summary that the stitcher routed by is exact, so a shard that never had a member receives no link.
        // A base omits a label whose members have all left.
        if (!forest.linkLabel(absorbedLabel, label, appliedVersion) && base.version() == 0) {
            throw new IllegalStateException("absorbedLabel=%d has no members on shardId=%d at version=%d"
                    .formatted(absorbedLabel, shardId, appliedVersion));
        }
        bans.linkLabel(absorbedLabel, label, appliedVersion);
    }

    private void applySummary(byte[] array, int index, long version) {
        long label = deltaBatch.labels[index];
        checkShard(Labels.getHomeShard(label));
        long size = deltaBatch.values[index];
        long bannedCount = deltaBatch.bannedCounts[index];
        int offset = deltaBatch.offsets[index];
        if (version == PagedArena.HIDDEN_VERSION) {
            summaries.appendSummary(label, version, size, bannedCount, array, offset, deltaBatch.lengths[index]);
        } else {
            summaries.appendRecordedSummary(
                    label, version, size, bannedCount, array, offset, deltaBatch.lengths[index]);
        }
    }

    private void applyRotationMarker(byte[] array, int index) {
        long label = deltaBatch.labels[index];
        checkShard(Labels.getHomeShard(label));
        summaries.appendRotationMarker(
                label, appliedVersion, array, deltaBatch.offsets[index], deltaBatch.lengths[index]);
    }

    private void applyBanChange(byte[] array, int index, long hash) {
        int offset = deltaBatch.offsets[index];
        int length = deltaBatch.lengths[index];
        long newest = forest.getChains().findNewest(array, offset, length, hash);
        long node = forest.selectNode(newest, appliedVersion);
        if (node == NULL) {
            throw new IllegalStateException(
                    "a ban change names an absent node on shardId=%d at version=%d".formatted(shardId, appliedVersion));
        }
        records.updateHeader(node, records.getHeader(node) | ForestRecords.MARKED);
        split.markHiddenSuccessors(newest);
        long label = records.getLabel(forest.findRoot(node, appliedVersion));
        bans.changeBan(array, offset, length, hash, label, deltaBatch.bannedCounts[index] != 0, appliedVersion);
    }

    private void checkShard(int expectedShardId) {
        if (expectedShardId != shardId) {
            throw new IllegalStateException("shardId=%d received a delta for shardId=%d at version=%d"
                    .formatted(shardId, expectedShardId, appliedVersion));
        }
    }
}
