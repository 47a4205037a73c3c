package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * Writes the chunks of a {@link LabelBase}: all that a read of its version or a later one can observe of an index. Nodes
 * and links keep their order, so every listing keeps its order too. The owner of the index uses it, and may apply
 * later versions between its calls.
 */
public final class BaseWriter {
    private static final int STEP_RECORD_COUNT = 1024;

    /** Every record of the forest is longer, so a bit for each such range of addresses identifies it. */
    private static final int RECORD_ALIGNMENT_BITS = 3;

    private enum Phase {
        SUMMARIES,
        FOREST,
        BANNED_NODES,
        BAN_CHANGES,
        DONE
    }

    private final LabelIndex index;
    private final LabelBase base;
    private final long version;
    private final LabelForest forest;
    private final ForestRecords records;
    private final ByteWriter output = new ByteWriter();

    /** A bit for each group record whose label has a record in the base, by page. They grow with the index, so they are off the heap. */
    private final Long2ObjectOpenHashMap<MemorySegment> writtenGroups = new Long2ObjectOpenHashMap<>();

    private Phase phase = Phase.SUMMARIES;
    private int scannedSequence;
    private int writtenSequence;
    private int lastSequence;
    private long nextRecord;
    private byte[] position = {};
    private long writtenLabel;
    private long writtenVersion;

    /** index must have applied base.version(), and its own base must be older. */
    public BaseWriter(LabelIndex index, LabelBase base) {
        this.index = index;
        this.base = base;
        version = base.version();
        forest = index.forest;
        records = forest.getRecords();
        base.encode(beginRecord(BaseRecord.HEADER));
        index.getStage().encodeLastActivation(version, output);
    }

    public boolean isDone() {
        return phase == Phase.DONE;
    }

    /** Returns the size of the chunk that {@link #drainChunk} would return. */
    public int getByteCount() {
        return output.getLength();
    }

    public byte[] drainChunk() {
        byte[] chunk = output.toByteArray();
        output.truncate(0);
        return chunk;
    }

    /**
     * Examines a bounded number of records, which takes a fraction of a millisecond. It stops once the chunk has chunkBytes, so that
     * the chunks depend only on the base.
     */
    public void runStep(int chunkBytes) {
        for (int count = 0; count < STEP_RECORD_COUNT && !isDone() && getByteCount() < chunkBytes; count++) {
            switch (phase) {
                case SUMMARIES -> writeNextSummary();
                case FOREST -> writeNextRecord();
                case BANNED_NODES -> writeNextBannedNode();
                default -> writeNextBanChange();
            }
        }
    }

    private void writeNextSummary() {
        if (scannedSequence >= index.getLastLabelSequence()) {
            beginRecord(BaseRecord.LAST_SEQUENCE).writeVarint(lastSequence);
            nextRecord = records.getArena().getFirstRecord();
            phase = Phase.FOREST;
            return;
        }
        long label = Labels.createLabel(index.getShardId(), ++scannedSequence);
        StoredSummary stored = index.findSummary(label, version);
        long liveLabel = forest.findLiveLabel(label, version);
        if (stored != null || liveLabel != Labels.NONE) {
            lastSequence = scannedSequence;
        }
        if (stored == null || (liveLabel != label && liveLabel != Labels.NONE)) {
            return;
        }
        beginRecord(BaseRecord.SUMMARY).writeVarint(scannedSequence - writtenSequence);
        writtenSequence = scannedSequence;
        switch (stored) {
            case Summary summary -> writeSummary(summary.size(), summary.bannedCount(), summary.shards());
            case SummaryReference reference
            when index.summaries.isRotated(label, version) -> writeSummary(0, 0, reference.shards());
            case SummaryReference reference -> {
                LabelBase.HeavyTotals totals = Objects.requireNonNull(base.findTotals(label));
                writeSummary(totals.size(), totals.bannedCount(), reference.shards());
            }
        }
    }

    /** A size of 0 stands for a rotation marker. */
    private void writeSummary(long size, long bannedCount, ShardSet shards) {
        var encoded = new ByteWriter(16);
        shards.encode(encoded);
        output.writeVarint(size).writeVarint(bannedCount).writeBytes(encoded.getArray(), 0, encoded.getLength());
    }

    private void writeNextRecord() {
        long record = nextRecord;
        if (record == NULL || !forest.existsAt(record, version)) {
            nextRecord = index.bans.getForest().getRecords().getArena().getFirstRecord();
            phase = Phase.BANNED_NODES;
            return;
        }
        nextRecord = records.getFollowingRecord(record);
        if (forest.isNode(record, version)) {
            long firstVersion = forest.findFirstVersion(record);
            boolean isMoved = firstVersion != records.getVersion(record);
            beginMember(isMoved ? BaseRecord.MOVED_NODE : BaseRecord.NODE, record)
                    .writeBytes(records.copyKey(record));
            if (isMoved) {
                output.writeVarint(firstVersion);
            }
        } else if (records.isLink(record) && isWritten(records.getNext(record))) {
            beginMember(BaseRecord.LINK, record).writeVarint(records.getLabel(records.getNext(record)));
        } else if (isLiveHomeGroup(record)) {
            beginMember(BaseRecord.GROUP, record);
        }
    }

    /** Only its home shard tells whether a label is absorbed, so it keeps the group without members too. */
    private boolean isLiveHomeGroup(long record) {
        if (!records.isGroup(record) || forest.findRoot(record, version) != record) {
            return false;
        }
        long label = records.getLabel(record);
        return Labels.getHomeShard(label) == index.getShardId() && index.findSummary(label, version) != null;
    }

    private ByteWriter beginMember(BaseRecord kind, long record) {
        long group = records.isGroup(record) ? record : records.getHeader(record) & ForestRecords.ADDRESS_MASK;
        markWritten(group);
        if (records.getLabel(group) != writtenLabel) {
            writtenLabel = records.getLabel(group);
            beginRecord(BaseRecord.LABEL).writeVarint(writtenLabel);
        }
        if (records.getVersion(record) != writtenVersion) {
            beginRecord(BaseRecord.VERSION).writeVarint(records.getVersion(record) - writtenVersion);
            writtenVersion = records.getVersion(record);
        }
        return beginRecord(kind);
    }

    private boolean isWritten(long group) {
        MemorySegment bits = writtenGroups.get(group >>> PagedArena.PAGE_BITS);
        int bitIndex = getBitIndex(group);
        return bits != null && (bits.getAtIndex(JAVA_LONG, bitIndex / Long.SIZE) & (1L << bitIndex)) != 0;
    }

    private void markWritten(long group) {
        MemorySegment bits = writtenGroups.computeIfAbsent(
                group >>> PagedArena.PAGE_BITS,
                _ -> index.getMemory()
                        .allocateUnshared((1 << (PagedArena.PAGE_BITS - RECORD_ALIGNMENT_BITS)) / Byte.SIZE));
        int bitIndex = getBitIndex(group);
        bits.setAtIndex(
                JAVA_LONG, bitIndex / Long.SIZE, bits.getAtIndex(JAVA_LONG, bitIndex / Long.SIZE) | (1L << bitIndex));
    }

    private static int getBitIndex(long group) {
        return (int) (PagedArena.getOffset(group) >>> RECORD_ALIGNMENT_BITS);
    }

    private void writeNextBannedNode() {
        LabelForest banForest = index.bans.getForest();
        ForestRecords banRecords = banForest.getRecords();
        if (nextRecord == NULL || !banForest.existsAt(nextRecord, version)) {
            phase = Phase.BAN_CHANGES;
            return;
        }
        byte[] nextPosition = null;
        if (banRecords.isGroup(nextRecord) && banForest.findRoot(nextRecord, version) == nextRecord) {
            Slice<byte[]> slice =
                    index.listMembers(banRecords.getLabel(nextRecord), version, /* bannedOnly= */ true, position, 1);
            slice.items().forEach(this::writeBannedNode);
            nextPosition = slice.nextPosition();
        }
        position = nextPosition == null ? new byte[0] : nextPosition;
        nextRecord = nextPosition == null ? banRecords.getFollowingRecord(nextRecord) : nextRecord;
    }

    private void writeBannedNode(byte[] key) {
        beginRecord(BaseRecord.BANNED_NODE)
                .writeBytes(key)
                .writeList(
                        index.bans.listChangeVersions(key, version),
                        (changeVersion, out) -> out.writeVarint(changeVersion));
    }

    private void writeNextBanChange() {
        Slice<BanChange> slice = index.listBanChanges(version, position, 1);
        for (BanChange change : slice.items()) {
            beginRecord(BaseRecord.BAN_CHANGE)
                    .writeBytes(change.node())
                    .writeBoolean(change.banned())
                    .writeVarint(change.version());
        }
        byte[] nextPosition = slice.nextPosition();
        if (nextPosition == null) {
            phase = Phase.DONE;
        } else {
            position = nextPosition;
        }
    }

    private ByteWriter beginRecord(BaseRecord kind) {
        return output.writeByte(kind.ordinal());
    }
}
