package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * What a ball filter is complete for. Take the edges of a version X from minVersion to edgeVersion, and the bans of a version from X to
 * banVersion, or those of banVersion if X is later. If a node is banned, or has at most maxDegree edges and reaches a ban in at most radius hops through such
 * nodes, the filter has it with at most that distance. It has a hub at the start of such a path too, as a node or as a hub.
 *
 * @param requestedDegree the maxDegree for which it was built, which is higher than maxDegree if that ball did not fit the memory
 * @param readVersion the newest version whose edges have been read for it, at which its next extension must end
 */
public record BallCoverage(
        long maxDegree,
        long requestedDegree,
        int radius,
        long minVersion,
        long edgeVersion,
        long readVersion,
        long banVersion) {
    static BallCoverage decode(ByteReader reader) {
        return new BallCoverage(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(maxDegree).writeVarint(requestedDegree).writeVarint(radius);
        writer.writeVarint(minVersion).writeVarint(edgeVersion);
        writer.writeVarint(readVersion).writeVarint(banVersion);
    }

    /** Returns this coverage with each version raised to at least the given one. */
    public BallCoverage raiseVersions(
            long newMinVersion, long newEdgeVersion, long newReadVersion, long newBanVersion) {
        return new BallCoverage(
                maxDegree,
                requestedDegree,
                radius,
                Math.max(minVersion, newMinVersion),
                Math.max(edgeVersion, newEdgeVersion),
                Math.max(readVersion, newReadVersion),
                Math.max(banVersion, newBanVersion));
    }

    /** Returns a number that is higher for the more recent of two filters. */
    public long getProgress() {
        return edgeVersion + banVersion;
    }
}
