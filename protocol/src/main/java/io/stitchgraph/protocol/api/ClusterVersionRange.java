package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The cluster versions at which a server can run. The <em>cluster version</em> is a number in the root's log that decides which
 * formats the servers write. docs/internals/formats.md says how to change a format.
 */
public record ClusterVersionRange(int min, int max) {
    /** The cluster version from which the formats of release 0.7.0 may be written. */
    public static final int RELEASE_070 = 7;

    /** The range of this release. Release 0.6.0 has introduced cluster version 6. */
    public static final ClusterVersionRange SUPPORTED = new ClusterVersionRange(6, RELEASE_070);

    /** Throws {@link UnsupportedClusterVersionException} if clusterVersion is above the range of this release. */
    public static void requireSupport(int clusterVersion) {
        if (clusterVersion > SUPPORTED.max) {
            throw new UnsupportedClusterVersionException(
                    "the cluster has cluster version %d, and this release supports %s: start the newer release"
                            .formatted(clusterVersion, SUPPORTED));
        }
    }

    public static ClusterVersionRange decode(ByteReader reader) {
        return new ClusterVersionRange(reader.readVarint32(), reader.readVarint32());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeVarint(min).writeVarint(max);
    }

    public boolean overlaps(ClusterVersionRange other) {
        return min <= other.max && other.min <= max;
    }

    @Override
    public String toString() {
        return min == max ? Integer.toString(min) : min + " to " + max;
    }
}
