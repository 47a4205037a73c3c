package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A node with many edges, at one version.
 *
 * @param degree the number of its distinct edges in both directions
 * @param addedEdgeCount how many of those first appeared after the version that the request has named
 */
public record Hub(byte[] key, long degree, long addedEdgeCount) {
    /** Puts the hub with the most added edges first. */
    public static final Comparator<Hub> ORDER =
            Comparator.comparingLong(Hub::addedEdgeCount).reversed().thenComparing(Hub::key, Arrays::compareUnsigned);

    public static Hub decode(ByteReader reader) {
        return new Hub(reader.readBytes(), reader.readVarint(), reader.readVarint());
    }

    public void encode(ByteWriter writer) {
        writer.writeBytes(key).writeVarint(degree).writeVarint(addedEdgeCount);
    }
}
