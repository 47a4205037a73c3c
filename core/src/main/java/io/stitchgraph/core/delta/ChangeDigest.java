package io.stitchgraph.core.delta;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * All that one version changed, on every shard, with hashes in place of keys. It turns facts about a node at the
 * previous version into exact facts at this one, or says that it cannot. journal/change-digest.md has the reasoning.
 *
 * <pre>
 * bytes   summaries: varint(label) varint(size) varint(bannedCount)
 * bytes   links: varint(absorbed label) varint(label)
 * bytes   keys: int(hash) varint(label of a new node, or NONE for a ban change)
 * </pre>
 */
public final class ChangeDigest {
    // A slot of table: the tag, which is 0 or a label or short hash with its kind, and up to two values.
    private static final int SLOT_LENGTH = 3;
    private static final int KIND_BITS = 2;

    /** The size and the ban count of a label. */
    private static final int SUMMARY = 1;

    /** The label that has absorbed a label. */
    private static final int LINK = 2;

    /** The label of the one new node that has a hash, or NONE if the hash has a ban change or several new nodes. */
    private static final int KEY = 3;

    private static final int MIN_KEY_RECORD_BYTES = Integer.BYTES + 1;

    /** Open addressing, at most half full. Every gateway decodes every digest, so that allocates nothing else. */
    private final long[] table;

    private final int slotMask;

    /** Has a bit for each label and short hash in table. Most facts miss it, which unlike a probe is a predictable branch. */
    private final long[] filter;

    public ChangeDigest(ByteReader reader) {
        ByteReader summaries = reader.readSlice();
        ByteReader links = reader.readSlice();
        ByteReader keys = reader.readSlice();
        int maxCount =
                countVarints(summaries) / 3 + countVarints(links) / 2 + keys.getRemaining() / MIN_KEY_RECORD_BYTES;
        slotMask = HashCommon.nextPowerOfTwo(2 * maxCount + 2) - 1;
        table = new long[SLOT_LENGTH * (slotMask + 1)];
        filter = new long[Math.max(1, (slotMask + 1) / 4)];
        while (summaries.hasRemaining()) {
            int slot = addSlot(summaries.readVarint(), SUMMARY);
            table[slot + 1] = summaries.readVarint();
            table[slot + 2] = summaries.readVarint();
        }
        while (links.hasRemaining()) {
            int slot = addSlot(links.readVarint(), LINK);
            table[slot + 1] = links.readVarint();
        }
        while (keys.hasRemaining()) {
            int hash = keys.readInt();
            long label = keys.readVarint();
            boolean isAmbiguous = table[findSlot(hash, KEY)] != 0;
            table[addSlot(hash, KEY) + 1] = isAmbiguous ? Labels.NONE : label;
        }
    }

    /** Encodes the digest of a version, given its deltas for every shard that has any. */
    public static ByteWriter encode(List<byte[]> shardDeltas, Partitioner partitioner) {
        var summaries = new ByteWriter();
        var links = new ByteWriter();
        var keys = new ByteWriter();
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
                        default ->
                            keys.writeInt(shortenHash(
                                            partitioner.hashKey(deltas, batch.offsets[index], batch.lengths[index])))
                                    .writeVarint(batch.kinds[index] == DeltaWriter.NODE ? label : Labels.NONE);
                    }
                }
            }
        }
        var digest = new ByteWriter(summaries.getLength() + links.getLength() + keys.getLength() + 16);
        for (ByteWriter section : List.of(summaries, links, keys)) {
            digest.writeBytes(section.getArray(), 0, section.getLength());
        }
        return digest;
    }

    /**
     * Applies this version to facts, except to its version field. After false, the facts are unusable.
     *
     * <p>A matching hash may belong to another key, so it usually ends the attempt. The exception is an absent node that
     * will exist: one of the digests holds its creation. If this match is not that record, then the real one is a
     * second match, and fails the attempt.
     */
    public boolean advanceFacts(LookupResult facts) {
        if (!mayContain(shortenHash(facts.keyHash)) && !mayContain(facts.label)) {
            return true;
        }
        int slot = findSlot(shortenHash(facts.keyHash), KEY);
        if (table[slot] != 0) {
            long newLabel = table[slot + 1];
            if (newLabel == Labels.NONE || facts.label != Labels.NONE || !facts.willExist) {
                return false;
            }
            facts.label = newLabel;
        }
        if (facts.label == Labels.NONE) {
            return true;
        }
        slot = findSlot(facts.label, LINK);
        if (table[slot] != 0) {
            facts.label = table[slot + 1];
        }
        slot = findSlot(facts.label, SUMMARY);
        if (table[slot] != 0) {
            facts.summary = new Summary(table[slot + 1], table[slot + 2], ShardSet.EMPTY);
        }
        return true;
    }

    /** Passes the short hash of each key whose ban state the encoded digest changes. */
    public static void forEachBanHash(ByteReader digest, IntConsumer action) {
        digest.skipBytes(digest.readLength());
        digest.skipBytes(digest.readLength());
        for (ByteReader keys = digest.readSlice(); keys.hasRemaining(); ) {
            int hash = keys.readInt();
            if (keys.readVarint() == Labels.NONE) {
                action.accept(hash);
            }
        }
    }

    /** Returns what a digest keeps of a key's hash. */
    public static int shortenHash(long hash) {
        return Long.hashCode(hash);
    }

    private boolean mayContain(long id) {
        long hash = HashCommon.mix(id);
        return (filter[(int) (hash >>> 6) & (filter.length - 1)] & 1L << hash) != 0;
    }

    private int addSlot(long id, int kind) {
        long hash = HashCommon.mix(id);
        filter[(int) (hash >>> 6) & (filter.length - 1)] |= 1L << hash;
        int slot = findSlot(id, kind);
        table[slot] = id << KIND_BITS | kind;
        return slot;
    }

    /** Returns the index in table of the slot of id, or of the free one that it would take. */
    private int findSlot(long id, int kind) {
        long tag = id << KIND_BITS | kind;
        for (int probe = (int) HashCommon.mix(tag); ; probe++) {
            int slot = SLOT_LENGTH * (probe & slotMask);
            if (table[slot] == tag || table[slot] == 0) {
                return slot;
            }
        }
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
