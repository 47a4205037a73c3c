package io.stitchgraph.protocol.gateway.lookup;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent summaries of heavy components, which the root broadcasts so that no shard is a hot spot for the giant. A gap in
 * the stream clears them. It also keeps the last results for older versions, which the pages of a listing share. No summary
 * here has a shard set. Owned by the event loop.
 */
public final class HeavyCache {
    /** After this many changes, those before them are dropped. For one giant they span at least 8 s. */
    private static final int CHANGES_PER_GENERATION = 16_384;

    private static final int MAX_SEARCH_RESULTS = 1024;

    /** The changes of one label, oldest first. Each holds until the next. */
    private static final class Changes {
        final LongArrayList versions = new LongArrayList(1);
        final LongArrayList sizes = new LongArrayList(1);
        final LongArrayList bannedCounts = new LongArrayList(1);

        /** Returns the index of the change that holds at version, or -1. */
        int findChange(long version) {
            int count = versions.size();
            if (versions.getLong(count - 1) <= version) {
                return count - 1;
            }
            int index = Arrays.binarySearch(versions.elements(), 0, count, version);
            return index >= 0 ? index : -index - 2;
        }

        void dropBefore(long version) {
            int count = Math.max(0, findChange(version));
            for (LongArrayList values : new LongArrayList[] {versions, sizes, bannedCounts}) {
                values.removeElements(0, count);
                values.trim(2 * values.size());
            }
        }
    }

    private record LabelVersion(long label, long version) {}

    private final int heavyThreshold;
    private final int changesPerGeneration;
    private final Long2ObjectOpenHashMap<Changes> changesByLabel = new Long2ObjectOpenHashMap<>();
    private final LinkedHashMap<LabelVersion, Summary> searchResults = new LinkedHashMap<>();
    private final CoveredVersions versions = new CoveredVersions(changesByLabel::clear);
    private long generationVersion;
    private int generationChangeCount;

    public HeavyCache(int heavyThreshold, Knobs knobs) {
        changesPerGeneration = knobs.getValue("heavyCacheChangeCount", 4, CHANGES_PER_GENERATION);
        this.heavyThreshold = heavyThreshold;
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        if (!versions.addVersionUpdate(versionUpdate)) {
            return;
        }
        for (HeavyUpdate update : versionUpdate.heavyUpdates()) {
            addChange(update.label(), versionUpdate.version(), update.size(), update.bannedCount());
        }
        generationChangeCount += versionUpdate.heavyUpdates().size();
        if (generationChangeCount >= changesPerGeneration) {
            changesByLabel.values().forEach(changes -> changes.dropBefore(generationVersion));
            generationVersion = versionUpdate.version();
            generationChangeCount = 0;
        }
    }

    /** Returns true if the root keeps label's summary for as long as the component lives. */
    public boolean isHeavy(long label) {
        return changesByLabel.containsKey(label);
    }

    /** Returns true if a pair must carry the summary of label. */
    public boolean needsSummary(long label) {
        return label != Labels.NONE && !isHeavy(label);
    }

    /** Returns null on a miss. label must be a component's id at version. */
    public @Nullable Summary findSummary(long label, long version) {
        Changes changes = changesByLabel.get(label);
        int index = changes != null && versions.containsVersion(version) ? changes.findChange(version) : -1;
        if (changes != null && index >= 0) {
            return new Summary(changes.sizes.getLong(index), changes.bannedCounts.getLong(index), ShardSet.EMPTY);
        }
        return searchResults.isEmpty() ? null : searchResults.get(new LabelVersion(label, version));
    }

    /** Takes a summary from a shard, for a heavy component that has not changed in the covered versions. */
    public void offerSummary(long label, long version, Summary summary) {
        if (summary.size() >= heavyThreshold && versions.containsVersion(version) && !isHeavy(label)) {
            addChange(label, version, summary.size(), summary.bannedCount());
        }
    }

    void addSearchResult(long label, long version, Summary summary) {
        searchResults.put(new LabelVersion(label, version), summary);
        if (searchResults.size() > MAX_SEARCH_RESULTS) {
            searchResults.pollFirstEntry();
        }
    }

    private void addChange(long label, long version, long size, long bannedCount) {
        Changes changes = changesByLabel.computeIfAbsent(label, _ -> new Changes());
        changes.versions.add(version);
        changes.sizes.add(size);
        changes.bannedCounts.add(bannedCount);
    }
}
