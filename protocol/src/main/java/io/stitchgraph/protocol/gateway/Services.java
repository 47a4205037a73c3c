package io.stitchgraph.protocol.gateway;

import io.stitchgraph.protocol.cluster.ServerContext;

/** What the requests of one gateway share. */
record Services(
        ServerContext context,
        Dispatcher dispatcher,
        Lookups lookups,
        RepeatFinder repeats,
        Appends appends,
        ReadVersions readVersions,
        LedgerGate ledgerGate,
        HeavyCache heavyCache,
        RecentChanges recentChanges,
        CheckActivity checks,
        BulkQueue bulkWrites,
        BulkQueue bulkReads) {
    /** Returns true if a lookup of the key needs no frame. */
    boolean hostsKey(long keyHash) {
        return context.view().getNearestHost(context.partitioner().getShard(keyHash)) == context.serverId();
    }

    /** Valid for a label of any version that has passed {@link LedgerGate}. */
    String formatComponentId(long label) {
        return context.view().getLedger().content().formatComponentId(label);
    }
}
