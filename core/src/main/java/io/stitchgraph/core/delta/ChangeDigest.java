package io.stitchgraph.core.delta;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one version changed, on every shard, with hashes in place of keys. It turns facts about a node at the
 * previous version into exact facts at this one, or says that it cannot. journal/change-digest.md has the reasoning.
 *
 * <pre>
 * bytes   summaries: varint(label) varint(size) varint(bannedCount)
 * bytes   links: varint(absorbed label) varint(label)
 * bytes   keys: int(hash) varint(label of a new node, or NONE for a ban change)
 * [bytes  bans: varint(shardId) int(fingerprint) boolean(isBanned)]   absent if empty, and from release 0.6.0, which ignores it
 * </pre>
 */
public final class ChangeDigest {
    /** A change of a node's ban state. */
    public record BanRecord(int shardId, int fingerprint, boolean isBanned) {}

    // The kinds of records.
    private static final int SUMMARY = 1;
    private static final int LINK = 2;
    private static final int KEY = 3;
    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;

    private static final int NO_RECORD = -1;
    private static final int SEVERAL_RECORDS = -2;

    private final byte[] array;

    /**
     * Open addressing by label or short hash, at most half full. A slot is 0, or a record's offset in array with its kind.
     * Every gateway indexes every digest, and reads few of its records.
     */
    private final int[] slots;

    /** Has a bit for each label and short hash. Most facts miss it, which unlike a probe is a predictable branch. */
    private final long[] filter;

    /** Keeps the array of reader. */
    public ChangeDigest(ByteReader reader) {
        array = reader.getArray();
        ByteReader summaries = reader.readSlice();
        ByteReader links = reader.readSlice();
        ByteReader keys = reader.readSlice();

        int maxCount =
                countVarints(summaries) / 3 + countVarints(links) / 2 + keys.getRemaining() / (Integer.BYTES + 1);
        slots = new int[HashCommon.nextPowerOfTwo(2 * maxCount + 4)];
        filter = new long[slots.length / 4];
        while (summaries.hasRemaining()) {
            addRecord(summaries.getPosition(), summaries.readVarint(), SUMMARY);
            summaries.readVarint();
            summaries.readVarint();
        }
        while (links.hasRemaining()) {
            addRecord(links.getPosition(), links.readVarint(), LINK);
            links.readVarint();
        }
        while (keys.hasRemaining()) {
            addRecord(keys.getPosition(), keys.readInt(), KEY);
            keys.readVarint();
        }
    }

    /** Encodes the digest of a version, given its deltas for every shard that has any. */
    public static ByteWriter encode(List<byte[]> shardDeltas, Partitioner partitioner) {
        var summaries = new ByteWriter();
        var links = new ByteWriter();
        var keys = new ByteWriter();
        var bans = new ByteWriter(0);
        var batch = new DeltaBatch(partitioner.getShardCount());
        for (byte[] deltas : shardDeltas) {
            batch.beginVersion();
            for (var reader = new ByteReader(deltas); reader.hasRemaining(); ) {
                int count = batch.readRecords(reader);
                for (int index = 0; index < count; index++) {
                    long label = batch.labels[index];
                    switch (batch.kinds[index]) {
                        case DeltaBatch.ROTATION_MARKER -> {}
                        case DeltaWriter.SUMMARY, DeltaBatch.ROTATED_SUMMARY ->
                            summaries
                                    .writeVarint(label)
                                    .writeVarint(batch.values[index])
                                    .writeVarint(batch.bannedCounts[index]);
                        case DeltaWriter.LINK ->
                            links.writeVarint(batch.values[index]).writeVarint(label);
                        default -> {
                            long keyHash = partitioner.hashKey(deltas, batch.offsets[index], batch.lengths[index]);
                            keys.writeInt(shortenHash(keyHash))
                                    .writeVarint(batch.kinds[index] == DeltaWriter.NODE ? label : Labels.NONE);
                            if (batch.kinds[index] == DeltaBatch.BAN_CHANGE) {
                                bans.writeVarint(partitioner.getShard(keyHash))
                                        .writeInt(Partitioner.getFingerprint(keyHash))
                                        .writeBoolean(batch.bannedCounts[index] != 0);
                            }
                        }
                    }
                }
            }
        }
        var digest = new ByteWriter(summaries.getLength() + links.getLength() + keys.getLength() + 16);
        for (ByteWriter section : List.of(summaries, links, keys)) {
            digest.writeBytes(section.getArray(), 0, section.getLength());
        }
        return bans.getLength() == 0 ? digest : digest.writeBytes(bans.getArray(), 0, bans.getLength());
    }

    /** Returns the ban changes of a digest, or null if it is empty or lists none. */
    public static @Nullable List<BanRecord> readBanRecords(ByteReader digest) {
        for (int section = 0; section < 3 && digest.hasRemaining(); section++) {
            digest.readSlice();
        }
        if (!digest.hasRemaining()) {
            return null;
        }
        List<BanRecord> records = new ArrayList<>();
        for (ByteReader bans = digest.readSlice(); bans.hasRemaining(); ) {
            records.add(new BanRecord(bans.readVarint32(), bans.readInt(), bans.readBoolean()));
        }
        return records;
    }

    /**
     * Applies this version to facts, except to its version field. After false, the facts are unusable.
     *
     * <p>A matching hash may belong to another key, so it usually ends the attempt. The exception is an absent node that
     * will exist: one of the digests holds its creation. If this match is not that record, then the real one is a
     * second match, and fails the attempt.
     */
    public boolean advanceFacts(LookupResult facts) {
        int keyOffset = findValues(shortenHash(facts.keyHash), KEY);
        if (keyOffset != NO_RECORD) {
            long newLabel = keyOffset == SEVERAL_RECORDS
                    ? Labels.NONE
                    : openReader(keyOffset).readVarint();
            if (newLabel == Labels.NONE || facts.label != Labels.NONE || !facts.willExist) {
                return false;
            }
            facts.label = newLabel;
        }
        if (facts.label == Labels.NONE || !mayContain(HashCommon.mix(facts.label))) {
            return true;
        }
        int linkOffset = findValues(facts.label, LINK);
        if (linkOffset != NO_RECORD) {
            facts.label = openReader(linkOffset).readVarint();
        }
        int summaryOffset = findValues(facts.label, SUMMARY);
        if (summaryOffset != NO_RECORD) {
            ByteReader values = openReader(summaryOffset);
            facts.summary = new Summary(values.readVarint(), values.readVarint(), ShardSet.EMPTY);
        }
        return true;
    }

    /** Returns what a digest keeps of a key's hash. */
    public static int shortenHash(long hash) {
        return Long.hashCode(hash);
    }

    private boolean mayContain(long hash) {
        return (filter[getFilterIndex(hash)] & 1L << hash) != 0;
    }

    private int getFilterIndex(long hash) {
        return (int) (hash >>> 6) & (filter.length - 1);
    }

    private int getFirstSlot(long hash) {
        return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    }

    private void addRecord(int offset, long id, int kind) {
        long hash = HashCommon.mix(id);
        filter[getFilterIndex(hash)] |= 1L << hash;
        int slot = getFirstSlot(hash);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = offset << KIND_BITS | kind;
    }

    /** Returns the offset after id in its last record of that kind, NO_RECORD, or for a KEY also SEVERAL_RECORDS. */
    private int findValues(long id, int kind) {
        long hash = HashCommon.mix(id);
        int result = NO_RECORD;
        if (mayContain(hash)) {
            for (int slot = getFirstSlot(hash); slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
                if ((slots[slot] & KIND_MASK) == kind) {
                    ByteReader reader = openReader(slots[slot] >>> KIND_BITS);
                    if ((kind == KEY ? reader.readInt() : reader.readVarint()) == id) {
                        result = kind == KEY && result != NO_RECORD ? SEVERAL_RECORDS : reader.getPosition();
                    }
                }
            }
        }
        return result;
    }

    private ByteReader openReader(int offset) {
        return new ByteReader(array, offset, array.length - offset);
    }

    private static int countVarints(ByteReader section) {
        byte[] array = section.getArray();
        int count = 0;
        for (int index = section.getPosition(); index < section.getPosition() + section.getRemaining(); index++) {
            count += ~array[index] >>> (Integer.SIZE - 1);
        }
        return count;
    }
}
