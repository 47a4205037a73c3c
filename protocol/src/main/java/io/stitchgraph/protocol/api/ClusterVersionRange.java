package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Knobs;

/**
 * The cluster versions at which a server can run. The <em>cluster version</em> is a number in the root's log that decides which
 * formats the servers write. docs/internals/formats.md says how to change a format.
 */
public record ClusterVersionRange(int min, int max) {
    /** The cluster version from which the formats of release 0.7.0 may be written. */
    public static final int RELEASE_070 = 7;

    /** The range of this release. Release 0.6.0 has introduced cluster version 6. */
    public static final ClusterVersionRange SUPPORTED = new ClusterVersionRange(6, RELEASE_070);

    public static final String FIRST_VERSION_KNOB = "firstClusterVersion";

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

    /** Returns the version at which a cluster starts. Below the highest, a simulation runs like an upgrade that is not finalized. */
    public int selectFirstVersion(Knobs knobs) {
        return knobs.getValue(FIRST_VERSION_KNOB, min, max);
    }

    public boolean overlaps(ClusterVersionRange other) {
        return min <= other.max && other.min <= max;
    }

    @Override
    public String toString() {
        return min == max ? Integer.toString(min) : min + " to " + max;
    }
}
