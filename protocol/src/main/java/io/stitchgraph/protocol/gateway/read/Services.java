package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.BulkQueue;
import io.stitchgraph.protocol.gateway.call.CheckActivity;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.EventClock;
import io.stitchgraph.protocol.gateway.call.MetadataBarrier;
import io.stitchgraph.protocol.gateway.lookup.Blocks;
import io.stitchgraph.protocol.gateway.lookup.HeavyCache;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import io.stitchgraph.protocol.gateway.lookup.RecentChanges;
import io.stitchgraph.protocol.gateway.lookup.VersionSource;

/** What the requests of one gateway share. */
public record Services(
        ServerContext context,
        EventClock clock,
        Dispatcher dispatcher,
        Lookups lookups,
        VersionSource readVersions,
        MetadataBarrier metadataBarrier,
        StandbyLag standbyLag,
        Blocks blocks,
        HeavyCache heavyCache,
        RecentChanges recentChanges,
        CheckActivity checks,
        BulkQueue bulkWrites,
        BulkQueue bulkReads) {
    /** The scans of one page of the largest component. More would only wait in the shards' queues. */
    private static final int READ_WINDOW_COST = 64 * BulkQueue.SLICE_COST;

    public static Services create(ServerContext context, VersionSource readVersions) {
        var dispatcher = new Dispatcher(context);
        var checks = new CheckActivity(context);
        var heavyCache = new HeavyCache(
                context.settings().heavyThreshold(), context.platform().knobs());
        return new Services(
                context,
                new EventClock(context),
                dispatcher,
                new Lookups(context, dispatcher, heavyCache),
                readVersions,
                new MetadataBarrier(context.view()),
                new StandbyLag(context, dispatcher),
                new Blocks(context, dispatcher, readVersions),
                heavyCache,
                new RecentChanges(context.platform().knobs()),
                checks,
                new BulkQueue(context, checks, Long.MAX_VALUE),
                new BulkQueue(context, checks, READ_WINDOW_COST));
    }

    /** Valid for a label of any version that has passed {@link MetadataBarrier}. */
    public String formatComponentId(long label) {
        return context.view().getMetadata().content().formatComponentId(label);
    }
}
