package io.stitchgraph.protocol.block;

import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The first 32 bits of each hash of a {@link BlockGroup}, which a gateway sends to every shard in each round of a scan. It accepts
 * every key of the group, and at most one in 400,000 others for a group of 10,000 hashes. Immutable.
 */
public final class BlockProbe {
    private final BlockHash secret;
    private final int[] sortedPrefixes;

    private BlockProbe(BlockHash secret, int[] sortedPrefixes) {
        this.secret = secret;
        this.sortedPrefixes = sortedPrefixes;
    }

    public static BlockProbe create(BlockGroup group) {
        return new BlockProbe(
                group.getSecret(),
                group.streamHashes().mapToInt(BlockProbe::getPrefix).sorted().toArray());
    }

    public static BlockProbe decode(ByteReader reader) {
        BlockHash secret = BlockHash.decode(reader);
        byte[] bytes = reader.readBytes();
        int[] prefixes = new int[bytes.length / Integer.BYTES];
        ByteBuffer.wrap(bytes).asIntBuffer().get(prefixes);
        return new BlockProbe(secret, prefixes);
    }

    /** Returns the position of a scan for this probe that continues at nodePosition of the label index. */
    public byte[] encodePosition(byte[] nodePosition) {
        var writer = new ByteWriter();
        secret.encode(writer);
        ByteBuffer prefixes = ByteBuffer.allocate(sortedPrefixes.length * Integer.BYTES);
        prefixes.asIntBuffer().put(sortedPrefixes);
        return writer.writeBytes(prefixes.array()).writeBytes(nodePosition).toByteArray();
    }

    public boolean mayContainKey(byte[] key, BlockHasher hasher) {
        return Arrays.binarySearch(sortedPrefixes, getPrefix(hasher.hashKey(secret, key))) >= 0;
    }

    private static int getPrefix(BlockHash hash) {
        return (int) (hash.high() >> Integer.SIZE);
    }
}
