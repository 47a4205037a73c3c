package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.protocol.gateway.call.CheckActivity;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.MetadataBarrier;
import io.stitchgraph.protocol.gateway.lookup.Blocks;
import io.stitchgraph.protocol.gateway.lookup.HeavyCache;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.lookup.RecentChanges;

/** What the requests of one gateway share. */
public record Services(
        ServerContext context,
        Dispatcher dispatcher,
        Lookups lookups,
        ReadVersions readVersions,
        MetadataBarrier metadataBarrier,
        Blocks blocks,
        HeavyCache heavyCache,
        RecentChanges recentChanges,
        CheckActivity checks,
        BulkQueue bulkWrites,
        BulkQueue bulkReads) {

    /** Valid for a label of any version that has passed {@link MetadataBarrier}. */
    public String formatComponentId(long label) {
        return context.view().getMetadata().content().formatComponentId(label);
    }
}
