package io.stitchgraph.protocol.gateway;

import io.stitchgraph.protocol.cluster.ServerContext;

/** What the requests of one gateway share. */
record Services(
        ServerContext context,
        Dispatcher dispatcher,
        Lookups lookups,
        Appends appends,
        ReadVersions readVersions,
        VersionGaps versionGaps,
        HeavyCache heavyCache,
        RecentChanges recentChanges) {}
