package io.stitchgraph.cli.importer;

import java.util.BitSet;

/**
 * What the records of exports show about whether they have every shard, which the last line of release 0.3.0 does not
 * say. journal/restore.md has the reasoning and the measurements.
 */
final class ReleasedExportEvidence {
    /** A whole export lacks only the versions that changed nothing, and one shard also those of the other shards. */
    private static final double MIN_VERSION_SHARE = 0.95;

    /** Bounds the set of versions to 16 MiB. */
    private static final int MAX_TRACKED_VERSION = 1 << 27;

    /** No ban change can follow an edge in one shard. */
    private static final long AFTER_EDGE = Long.MAX_VALUE;

    private final BitSet versions = new BitSet();
    private long minBanVersion;
    private boolean hasFileOfSeveralShards;

    void beginFile() {
        minBanVersion = 0;
    }

    void addEdge(long version) {
        minBanVersion = AFTER_EDGE;
        addVersion(version);
    }

    /** A shard lists its ban changes in version order and then its edges, so any other order begins a second shard. */
    void addBanChange(long version) {
        hasFileOfSeveralShards |= version < minBanVersion;
        minBanVersion = version;
        addVersion(version);
    }

    void addAll(ReleasedExportEvidence other) {
        versions.or(other.versions);
        hasFileOfSeveralShards |= other.hasFileOfSeveralShards;
    }

    /** An export has one shard or all of them. */
    boolean showsAllShards(long exportVersion) {
        return hasFileOfSeveralShards || versions.cardinality() >= MIN_VERSION_SHARE * exportVersion;
    }

    private void addVersion(long version) {
        if (version > 0 && version < MAX_TRACKED_VERSION) {
            versions.set((int) version);
        }
    }
}
