package io.stitchgraph.protocol.block;

import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sorted set of the hashes that one secret has keyed, in 16 bytes for each. Immutable. */
public final class BlockGroup {
    private final BlockHash secret;

    /** The high and the low half of each hash. */
    private final long[] halves;

    private BlockGroup(BlockHash secret, long[] halves) {
        this.secret = secret;
        this.halves = halves;
    }

    public static BlockGroup create(BlockHash secret, Stream<BlockHash> hashes) {
        return new BlockGroup(
                secret,
                hashes.sorted()
                        .distinct()
                        .flatMapToLong(hash -> LongStream.of(hash.high(), hash.low()))
                        .toArray());
    }

    static BlockGroup decode(ByteReader reader) {
        return create(BlockHash.decode(reader), reader.readList(BlockHash::decode).stream());
    }

    void encode(ByteWriter writer) {
        secret.encode(writer);
        writer.writeVarint(getCount());
        for (long half : halves) {
            writer.writeLong(half);
        }
    }

    public BlockHash getSecret() {
        return secret;
    }

    public int getCount() {
        return halves.length / 2;
    }

    public BlockHash getHash(int index) {
        return new BlockHash(halves[2 * index], halves[2 * index + 1]);
    }

    public Stream<BlockHash> streamHashes() {
        return IntStream.range(0, getCount()).mapToObj(this::getHash);
    }

    public boolean containsHash(BlockHash hash) {
        int index = countLowerHashes(hash);
        return index < getCount() && getHash(index).equals(hash);
    }

    /** Returns the hashes of this group whose presence in other equals isPresent. */
    BlockGroup selectHashes(BlockGroup other, boolean isPresent) {
        return new BlockGroup(
                secret,
                IntStream.range(0, getCount())
                        .filter(index -> other.containsHash(getHash(index)) == isPresent)
                        .flatMap(index -> IntStream.of(2 * index, 2 * index + 1))
                        .mapToLong(index -> halves[index])
                        .toArray());
    }

    /** Returns groups of up to maxCount hashes that together equal this one. */
    Stream<BlockGroup> splitHashes(int maxCount) {
        return IntStream.iterate(0, start -> start < halves.length, start -> start + 2 * maxCount)
                .mapToObj(start -> new BlockGroup(
                        secret, Arrays.copyOfRange(halves, start, Math.min(halves.length, start + 2 * maxCount))));
    }

    /** states has true for each hash that the result must contain, and false for each that it must lack. */
    BlockGroup withStates(SortedMap<BlockHash, Boolean> states) {
        var result = new LongArrayList(halves.length + 2 * states.size());
        int start = 0;
        for (Map.Entry<BlockHash, Boolean> state : states.entrySet()) {
            BlockHash hash = state.getKey();
            int end = countLowerHashes(hash);
            result.addElements(result.size(), halves, 2 * start, 2 * (end - start));
            start = containsHash(hash) ? end + 1 : end;
            if (state.getValue()) {
                result.add(hash.high());
                result.add(hash.low());
            }
        }
        result.addElements(result.size(), halves, 2 * start, halves.length - 2 * start);
        return new BlockGroup(secret, result.toLongArray());
    }

    private int countLowerHashes(BlockHash hash) {
        int low = 0;
        for (int high = getCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (getHash(middle).compareTo(hash) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BlockGroup group && secret.equals(group.secret) && Arrays.equals(halves, group.halves);
    }

    @Override
    public int hashCode() {
        return secret.hashCode() ^ Arrays.hashCode(halves);
    }

    /** Omits the secret, because changes are logged. */
    @Override
    public String toString() {
        return getCount() + " hashes";
    }
}
