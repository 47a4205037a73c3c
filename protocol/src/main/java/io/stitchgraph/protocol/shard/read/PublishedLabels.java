package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.label.LabelIndex;

/**
 * The labels of a replica that could answer any lookup up to receivedVersion at one moment. A version never changes, so
 * another thread that reads index later gets the results of that moment.
 *
 * @param appliedVersion the newest version that needed no queued deltas then
 * @param lastBlockVersion the last version up to receivedVersion that has deltas
 */
public record PublishedLabels(LabelIndex index, long appliedVersion, long lastBlockVersion, long receivedVersion) {
    /** Returns the newest version that can be read now. The caller must hold the lock of index. */
    long findReadableVersion() {
        long indexVersion = index.getAppliedVersion();
        return indexVersion >= lastBlockVersion ? receivedVersion : Math.max(appliedVersion, indexVersion);
    }
}
