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
public record VersionMarkers(
        long version, long lastRemovalVersion, List<Long> periodVersions, boolean hasUnfinishedExpiry) {
    public static final VersionMarkers NONE = new VersionMarkers(0, 0, List.of());

    public VersionMarkers(long version, long lastRemovalVersion, List<Long> periodVersions) {
        this(version, lastRemovalVersion, periodVersions, false);
    }

    /** Keeps the period that contains firstVersion, and the later ones. */
    public VersionMarkers dropPeriodsBefore(long firstVersion) {
        int index = periodVersions.size() - 1;
        while (index > 0 && periodVersions.get(index) > firstVersion) {
            index--;
        }
        return index <= 0
                ? this
                : new VersionMarkers(
                        version,
                        lastRemovalVersion,
                        List.copyOf(periodVersions.subList(index, periodVersions.size())),
                        hasUnfinishedExpiry);
    }

    static VersionMarkers decode(ByteReader reader) {
        return new VersionMarkers(
                reader.readVarint(),
                reader.readVarint(),
                reader.readList(ByteReader::readVarint),
                reader.readBoolean());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(version)
                .writeVarint(lastRemovalVersion)
                .writeList(periodVersions, (periodVersion, output) -> output.writeVarint(periodVersion))
                .writeBoolean(hasUnfinishedExpiry);
    }
}
