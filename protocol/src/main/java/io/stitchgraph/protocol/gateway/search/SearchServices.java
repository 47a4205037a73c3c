package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.gateway.read.Services;

/** What the searches of one gateway share. */
record SearchServices(
        Services gateway,
        SearchHost host,
        NeighborhoodReads neighborhoods,
        EdgeVersions edgeVersions,
        BallView balls,
        HubCache hubs,
        ReadWindow readWindow,
        LongSearchQueue longSearches,
        SearchMemory memory) {}
