package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * The export from which a ban request copies its state.
 *
 * @param clusterId empty if it is unknown
 * @param isExact false if the loader's input may lack ban changes
 * @param isRestore true if the export is part of a restore, which takes the files of only one cluster
 */
public record SourceExport(String clusterId, long version, boolean isExact, boolean isRestore) {
    public static SourceExport decode(ByteReader reader) {
        return new SourceExport(reader.readString(), reader.readVarint(), reader.readBoolean(), reader.readBoolean());
    }

    public ByteWriter encode(ByteWriter writer) {
        return writer.writeString(clusterId)
                .writeVarint(version)
                .writeBoolean(isExact)
                .writeBoolean(isRestore);
    }

    /** Returns whether this export's states replace those of other. The versions of two clusters have no order. */
    public boolean supersedesExport(SourceExport other) {
        boolean isSameCluster =
                (clusterId.isEmpty() || other.clusterId.isEmpty()) ? isRestore : clusterId.equals(other.clusterId);
        return isSameCluster && isExact && (version > other.version || (version == other.version && !other.isExact));
    }
}
