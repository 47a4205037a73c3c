package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What the searches of one gateway share. */
record SearchServices(
        Services gateway,
        IntFunction<@Nullable CachedNeighborhoods> localCachesByShard,
        NeighborhoodReads neighborhoods,
        EdgeVersions edgeVersions,
        BanFilter banFilter,
        BallView balls,
        HubCache hubs,
        ReadWindow readWindow,
        LongSearchQueue longSearches,
        SearchMemory memory) {}
