package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * What an edge store must know before it takes an edge of at most version. The root publishes it in each version update.
 *
 * @param lastRemovalVersion the version of the last removal up to version, or 0
 * @param periodVersions the starts of periods up to version, ascending. A period whose edges have all been handed over
 *     may be missing.
 */
public record VersionMarkers(long version, long lastRemovalVersion, List<Long> periodVersions) {
    public static final VersionMarkers NONE = new VersionMarkers(0, 0, List.of());

    static VersionMarkers decode(ByteReader reader) {
        return new VersionMarkers(reader.readVarint(), reader.readVarint(), reader.readList(ByteReader::readVarint));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(version)
                .writeVarint(lastRemovalVersion)
                .writeList(periodVersions, (periodVersion, output) -> output.writeVarint(periodVersion));
    }
}
