package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.protocol.gateway.read.Services;

/** What the searches of one gateway share. */
record SearchServices(
        Services gateway,
        NeighborhoodReads neighborhoods,
        EdgeVersions edgeVersions,
        BanFilter banFilter,
        HubCache hubs,
        SearchMemory memory) {}
