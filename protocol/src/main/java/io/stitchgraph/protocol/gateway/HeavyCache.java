package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The recent summaries of heavy components, which the root broadcasts so that the giant's home shard is no hot spot.
 * A gap in the stream clears it. Owned by the event loop.
 */
final class HeavyCache {
    private static final int MAX_RECORDS_PER_LABEL = 128;

    /** A summary that holds from version until the next record. It has no shard set. */
    private record Change(long version, Summary summary) {}

    private final int heavyThreshold;
    /** Newest first. */
    private final Long2ObjectOpenHashMap<ArrayDeque<Change>> recordsByLabel = new Long2ObjectOpenHashMap<>();

    private final CoveredVersions versions = new CoveredVersions(recordsByLabel::clear);

    HeavyCache(int heavyThreshold) {
        this.heavyThreshold = heavyThreshold;
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        if (versions.addVersionUpdate(versionUpdate)) {
            for (HeavyUpdate update : versionUpdate.heavyUpdates()) {
                addRecord(update.label(), versionUpdate.version(), update.size(), update.bannedCount());
            }
        }
    }

    /** Returns true if the root keeps label's summary for as long as the component lives. */
    boolean isHeavy(long label) {
        return recordsByLabel.containsKey(label);
    }

    /** Returns true if a pair must carry the summary of label. */
    boolean needsSummary(long label) {
        return label != Labels.NONE && !isHeavy(label);
    }

    /** Returns null on a miss. label must be a component's id at version. */
    @Nullable
    Summary findSummary(long label, long version) {
        ArrayDeque<Change> records = recordsByLabel.get(label);
        if (records != null && versions.containsVersion(version)) {
            for (Change record : records) {
                if (record.version() <= version) {
                    return record.summary();
                }
            }
        }
        return null;
    }

    /** Takes a summary from its home shard, for a heavy component that has not changed in the covered versions. */
    void offerSummary(long label, long version, Summary summary) {
        if (summary.size() >= heavyThreshold && versions.containsVersion(version) && !isHeavy(label)) {
            addRecord(label, version, summary.size(), summary.bannedCount());
        }
    }

    private void addRecord(long label, long version, long size, long bannedCount) {
        ArrayDeque<Change> records = recordsByLabel.computeIfAbsent(label, _ -> new ArrayDeque<>(1));
        if (records.size() == MAX_RECORDS_PER_LABEL) {
            records.removeLast();
        }
        records.addFirst(new Change(version, new Summary(size, bannedCount, ShardSet.EMPTY)));
    }
}
