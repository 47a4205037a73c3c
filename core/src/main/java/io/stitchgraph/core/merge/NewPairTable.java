package io.stitchgraph.core.merge;

import static io.stitchgraph.core.delta.DeltaWriter.PAIR_SIZE;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.memory.Segments;
import java.util.Arrays;

/**
 * The labels that one generation of the {@link Window} created for two new nodes without a ban, which is what a burst
 * of new keys consists of. Such a label's first state follows from the shard of its second node. Its home shard assigns
 * sequence numbers in order, so recording that shard is an append of two bytes, without the cache miss of a hash table.
 * Single-threaded.
 */
final class NewPairTable {
    static final int ABSENT = -1;

    /** A body starts with NONE, the size and the banned count. */
    private static final long BODY_PREFIX = PAIR_SIZE << Byte.SIZE;

    private static final int BODY_PREFIX_BYTES = 3;
    private static final int MIN_CAPACITY = 16;

    /** For each home shard, one more than the second shard of each label from firstSequences on, or 0. */
    private final short[][] secondShards;

    private final int[] firstSequences;
    private final int[] counts;

    NewPairTable(int shardCount) {
        this(new short[shardCount][], new int[shardCount], new int[shardCount]);
        Arrays.fill(secondShards, new short[0]);
    }

    private NewPairTable(short[][] secondShards, int[] firstSequences, int[] counts) {
        this.secondShards = secondShards;
        this.firstSequences = firstSequences;
        this.counts = counts;
    }

    /** Writes the body that the window's entry for label would have, in 8 bytes at offset, and returns its length. */
    static int writeBody(long label, int secondShard, byte[] target, int offset) {
        long shards = MutableShardSet.encodePair(Labels.getHomeShard(label), secondShard);
        Segments.ARRAY_LONG.set(target, offset, BODY_PREFIX | shards << (BODY_PREFIX_BYTES * Byte.SIZE));
        return countBodyBytes(shards);
    }

    /** @param shards the result of {@link MutableShardSet#encodePair} */
    static int countBodyBytes(long shards) {
        return BODY_PREFIX_BYTES + (int) (shards >>> MutableShardSet.PAIR_LENGTH_SHIFT);
    }

    /** label must be the newest of its home shard. */
    void addPair(long label, int secondShard) {
        int homeShard = Labels.getHomeShard(label);
        if (counts[homeShard] == 0) {
            firstSequences[homeShard] = (int) Labels.getSequence(label);
        }
        int index = (int) Labels.getSequence(label) - firstSequences[homeShard];
        if (index >= secondShards[homeShard].length) {
            secondShards[homeShard] = Arrays.copyOf(secondShards[homeShard], MIN_CAPACITY + 2 * index);
        }
        secondShards[homeShard][index] = (short) (secondShard + 1);
        counts[homeShard] = index + 1;
    }

    /** Returns the shard of the second node of label, or ABSENT. */
    int findSecondShard(long label) {
        int homeShard = Labels.getHomeShard(label);
        int index = (int) Labels.getSequence(label) - firstSequences[homeShard];
        return Integer.compareUnsigned(index, counts[homeShard]) < 0 ? secondShards[homeShard][index] - 1 : ABSENT;
    }

    /** Returns a table that any thread may read. It shares the arrays, whose elements below counts never change. */
    NewPairTable captureSnapshot() {
        return new NewPairTable(secondShards.clone(), firstSequences.clone(), counts.clone());
    }

    /** Visits each pair as a label entry. */
    void visitPairs(WindowGeneration.EntryVisitor visitor) {
        byte[] body = new byte[Long.BYTES];
        for (int homeShard = 0; homeShard < counts.length; homeShard++) {
            for (int index = 0; index < counts[homeShard]; index++) {
                long label = Labels.createLabel(homeShard, firstSequences[homeShard] + index);
                int secondShard = findSecondShard(label);
                if (secondShard != ABSENT) {
                    visitor.visitEntry(/* isKey= */ false, label, body, writeBody(label, secondShard, body, 0));
                }
            }
        }
    }
}
