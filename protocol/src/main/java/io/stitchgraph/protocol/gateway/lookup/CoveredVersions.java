package io.stitchgraph.protocol.gateway.lookup;

import io.stitchgraph.protocol.message.StreamMessage;

/**
 * The range of versions for which a cache of the root's stream is complete: it holds every change in (firstVersion,
 * lastVersion]. Version updates can be lost, repeated or reordered. Owned by the event loop.
 */
final class CoveredVersions {
    private final Runnable clearCache;
    private long firstVersion;
    private long lastVersion;

    CoveredVersions(Runnable clearCache) {
        this.clearCache = clearCache;
    }

    /**
     * Extends the range to versionUpdate's version. After a gap it first clears the cache and starts a new range. Returns false if
     * versionUpdate is not new, and otherwise the caller must add its changes to the cache.
     */
    boolean addVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        if (versionUpdate.version() <= lastVersion) {
            return false;
        }
        if (versionUpdate.previousVersion() != lastVersion) {
            clearCache.run();
            firstVersion = versionUpdate.previousVersion();
        }
        lastVersion = versionUpdate.version();
        return true;
    }

    /** Records that the cache lacks the changes up to version, which must be in the range. */
    void dropThrough(long version) {
        firstVersion = version;
    }

    /** Returns true if the cache holds every change after version, and version is not in the future. */
    boolean containsVersion(long version) {
        return firstVersion <= version && version <= lastVersion;
    }

    long getLastVersion() {
        return lastVersion;
    }
}
