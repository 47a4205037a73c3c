package io.stitchgraph.core.delta;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
    private static final long UNCHANGED = -1;
    private static final int TYPICAL_RECORD_BYTES = 6;

    private final Long2ObjectOpenHashMap<Summary> summariesByLabel;
    private final Long2LongOpenHashMap survivorsByLabel;
    /** The label of the one new node that has a hash, or NONE if the hash has a ban change or several new nodes. */
    private final Int2LongOpenHashMap labelsByKeyHash;

    public ChangeDigest(ByteReader reader) {
        ByteReader summaries = reader.readSlice();
        summariesByLabel = new Long2ObjectOpenHashMap<>(summaries.getRemaining() / TYPICAL_RECORD_BYTES);
        while (summaries.hasRemaining()) {
            summariesByLabel.put(
                    summaries.readVarint(),
                    new Summary(summaries.readVarint(), summaries.readVarint(), ShardSet.EMPTY));
        }
        ByteReader links = reader.readSlice();
        survivorsByLabel = new Long2LongOpenHashMap(links.getRemaining() / TYPICAL_RECORD_BYTES);
        while (links.hasRemaining()) {
            survivorsByLabel.put(links.readVarint(), links.readVarint());
        }
        ByteReader keys = reader.readSlice();
        labelsByKeyHash = new Int2LongOpenHashMap(keys.getRemaining() / TYPICAL_RECORD_BYTES);
        labelsByKeyHash.defaultReturnValue(UNCHANGED);
        while (keys.hasRemaining()) {
            int hash = keys.readInt();
            if (labelsByKeyHash.put(hash, keys.readVarint()) != UNCHANGED) {
                labelsByKeyHash.put(hash, Labels.NONE);
            }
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
        long newLabel = labelsByKeyHash.get(shortenHash(facts.keyHash));
        if (newLabel != UNCHANGED) {
            if (newLabel == Labels.NONE || facts.label != Labels.NONE || !facts.willExist) {
                return false;
            }
            facts.label = newLabel;
        }
        if (facts.label == Labels.NONE) {
            return true;
        }
        facts.label = survivorsByLabel.getOrDefault(facts.label, facts.label);
        Summary summary = summariesByLabel.get(facts.label);
        if (summary != null) {
            facts.summary = summary;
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
}
