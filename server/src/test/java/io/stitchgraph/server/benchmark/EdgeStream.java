package io.stitchgraph.server.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;

/** Edges with 24-byte keys, uniformly random endpoints, 7.5 distinct edges per node and three types. */
final class EdgeStream {
    static final int BATCH_EDGES = 100;
    private static final int KEY_BYTES = 24;
    private static final List<byte[]> TYPES = encodeTexts("paid_with", "used_device", "shipped_to");

    private final KeyFormat keyFormat;
    private final long distinctEdgeCount;
    private final long nodeCount;
    private final SplittableRandom random = new SplittableRandom(1);
    private long edgeIndex;

    enum KeyFormat {
        /** A type prefix and hexadecimal digits, like the keys of the workload generator. */
        HEX,
        /** 24 random characters out of 62. */
        BASE62
    }

    private static final List<byte[]> PREFIXES = encodeTexts("account:", "card:", "device:", "address:");
    private static final byte[] DIGITS =
            "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ".getBytes(US_ASCII);

    /** After distinctEdgeCount edges, the stream repeats them in random order. */
    EdgeStream(KeyFormat keyFormat, long distinctEdgeCount) {
        this.keyFormat = keyFormat;
        this.distinctEdgeCount = distinctEdgeCount;
        this.nodeCount = distinctEdgeCount * 2 / 15;
    }

    byte[] createBatch() {
        var writer = new ByteWriter(BATCH_EDGES * 64);
        for (int count = 0; count < BATCH_EDGES; count++, edgeIndex++) {
            createEdge(edgeIndex < distinctEdgeCount ? edgeIndex : random.nextLong(distinctEdgeCount))
                    .encode(writer);
        }
        return writer.toByteArray();
    }

    /** Thread-safe. */
    Edge createEdge(long index) {
        var edgeRandom = new SplittableRandom(index);
        return new Edge(drawKey(edgeRandom), drawKey(edgeRandom), TYPES.get(edgeRandom.nextInt(TYPES.size())));
    }

    /** Thread-safe. */
    byte[] drawKey(SplittableRandom nodeRandom) {
        var keyRandom = new SplittableRandom(~nodeRandom.nextLong(nodeCount));
        var key = new byte[KEY_BYTES];
        int offset = 0;
        if (keyFormat == KeyFormat.HEX) {
            byte[] prefix = PREFIXES.get(keyRandom.nextInt(PREFIXES.size()));
            System.arraycopy(prefix, 0, key, 0, prefix.length);
            offset = prefix.length;
        }
        int radix = keyFormat == KeyFormat.HEX ? 16 : DIGITS.length;
        while (offset < KEY_BYTES) {
            key[offset++] = DIGITS[(int) Math.unsignedMultiplyHigh(keyRandom.nextLong(), radix)];
        }
        return key;
    }

    private static List<byte[]> encodeTexts(String... texts) {
        return List.of(texts).stream().map(text -> text.getBytes(US_ASCII)).toList();
    }
}
