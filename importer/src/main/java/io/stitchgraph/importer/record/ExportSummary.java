package io.stitchgraph.importer.record;

import io.stitchgraph.client.ExportFile;
import io.stitchgraph.client.ExportOrigin;
import org.jspecify.annotations.Nullable;

/** What the lines of one export have shown so far. Its parsing thread changes it. */
public final class ExportSummary {
    /** No ban change can follow an edge in one shard. */
    private static final long AFTER_EDGE = Long.MAX_VALUE;

    private long version;
    private @Nullable ExportOrigin origin;
    private long minBanVersion;
    private boolean hasEdgeLine;
    private boolean hasNodeLine;
    private boolean hasLastLine;
    private boolean isSalvage;
    private boolean hasSeveralShards;

    public void addEdgeLine(long edgeVersion) {
        hasEdgeLine = true;
        minBanVersion = AFTER_EDGE;
        version = Math.max(version, edgeVersion);
    }

    /**
     * A shard lists its ban changes in version order and then its edges, so a ban in any other order begins a second
     * shard. An unban shows nothing: the commands of 0.3.0 write a newer server's bare nodes as unbans, after the edges.
     */
    public void addBanLine(long changeVersion, boolean banned) {
        hasSeveralShards |= banned && changeVersion < minBanVersion;
        minBanVersion = banned ? changeVersion : Math.max(minBanVersion, changeVersion);
        addNodeLine(changeVersion);
    }

    public void addNodeLine(long nodeVersion) {
        hasNodeLine = true;
        version = Math.max(version, nodeVersion);
    }

    /** Notes a last line, whether or not it is valid. */
    public void addLastLine(boolean isOfSalvage) {
        hasLastLine = true;
        isSalvage |= isOfSalvage;
    }

    /** Only a salvage repeats a ban, which it does for each one that no version has. */
    void addRepeatedBanLine() {
        isSalvage = true;
    }

    /** A salvage is no version of its cluster. Those of releases before 0.7.0 show it only by a repeated ban. */
    public boolean isSalvage() {
        return isSalvage;
    }

    void setOrigin(long exportVersion, @Nullable ExportOrigin exportOrigin) {
        version = exportVersion;
        origin = exportOrigin;
    }

    /** Other programs also write edges with a version, or bans with one, but only an export has both in one file. */
    public boolean isCertainExport() {
        return hasLastLine || (hasEdgeLine && hasNodeLine);
    }

    /** An export has one shard or all of them, so two shards prove that a file of release 0.3.0 is whole. */
    public boolean isWhole() {
        return origin == null ? hasSeveralShards : origin.shard() == null || origin.shardCount() == 1;
    }

    /** Without a valid last line, returns the highest version of a record. */
    public long getVersion() {
        return version;
    }

    /** Returns null without a valid last line, and for a file of release 0.3.0. */
    public @Nullable String findClusterId() {
        return origin == null ? null : origin.clusterId();
    }

    public ExportFile createFile() {
        return new ExportFile(version, origin);
    }
}
