package io.stitchgraph.protocol.api;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.VersionedEdge;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bounded, possibly empty part of an export. next is null in the last chunk. */
public record ExportChunk(
        long version,
        List<VersionedEdge> edges,
        List<BanChange> banChanges,
        @Nullable Position next) {
    /** Where an export continues. Opaque to the caller. */
    public record Position(long version, int shardId, int lastShardId, boolean isInEdges, byte[] shardPosition) {}
}
