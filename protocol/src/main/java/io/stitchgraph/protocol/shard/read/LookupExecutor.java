package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelReader;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.GroupRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Runs lookups in label indexes, and encodes their results. Owned by one thread. */
final class LookupExecutor {
    private static final long NO_SUMMARY = -1;

    /** The indexes of the shards on this server. */
    interface HomeIndexes {
        /** Returns null unless that shard's index can be read at once, at every version up to version. */
        @Nullable
        LabelIndex findIndex(int shardId, long version);
    }

    private final HomeIndexes homes;
    private final LabelReader reader = new LabelReader();
    private final NodeBatch nodeBatch = new NodeBatch();
    /** For each item of the current lookup, the version at which its summary is requested, or NO_SUMMARY. */
    private final LongArrayList summaryVersions = new LongArrayList();

    private final LongArrayList summaryLabels = new LongArrayList();

    /** The result of homes for each home shard that the current lookup has needed. */
    private final Int2ObjectOpenHashMap<@Nullable LabelIndex> homeIndexes = new Int2ObjectOpenHashMap<>(4);

    LookupExecutor(HomeIndexes homes) {
        this.homes = homes;
    }

    /** labels must be readable at latestVersion, which is at least the lookup's minVersion. */
    Bytes executeLookup(GroupRequest.Lookup lookup, LabelIndex labels, long latestVersion) {
        return lookup.isSummary()
                ? findSummaries(lookup, labels, latestVersion)
                : findNodes(lookup, labels, latestVersion);
    }

    /** Fills homeIndexes for the summaries that nodeBatch requests, and prefetches those. */
    private void prepareSummaries(long maxVersion) {
        summaryLabels.clear();
        for (int index = 0; index < nodeBatch.getCount(); index++) {
            long label = nodeBatch.getLabel(index);
            if (summaryVersions.getLong(index) != NO_SUMMARY && label != Labels.NONE) {
                summaryLabels.add(label);
                int homeId = Labels.getHomeShard(label);
                if (!homeIndexes.containsKey(homeId)) {
                    homeIndexes.put(homeId, homes.findIndex(homeId, maxVersion));
                }
            }
        }
        if (summaryLabels.size() > 1) {
            for (LabelIndex index : homeIndexes.values()) {
                if (index != null) {
                    reader.prefetchSummaries(index, summaryLabels.elements(), summaryLabels.size());
                }
            }
        }
    }

    private Bytes findNodes(GroupRequest.Lookup lookup, LabelIndex labels, long latestVersion) {
        ByteReader items = lookup.items().openReader();
        nodeBatch.clear();
        summaryVersions.clear();
        while (items.hasRemaining()) {
            long version = lookup.isLatest() ? latestVersion : items.readVarint();
            summaryVersions.add(items.readBoolean() ? version : NO_SUMMARY);
            int length = items.readLength();
            nodeBatch.addKey(items.getArray(), items.skipBytes(length), length, version);
        }
        reader.findNodes(labels, nodeBatch);
        prepareSummaries(lookup.isLatest() ? latestVersion : lookup.minVersion());
        var writer = new ByteWriter(16 + 10 * nodeBatch.getCount());
        for (int index = 0; index < nodeBatch.getCount(); index++) {
            if (nodeBatch.getVersion(index) < labels.getBase().version()) {
                writer.writeVarint(GroupRequest.Lookup.EXPIRED_NODE);
                continue;
            }
            if (lookup.isLatest() && labels.isFenced(nodeBatch, index)) {
                writer.writeVarint(GroupRequest.Lookup.FENCED_NODE);
            }
            long label = nodeBatch.getLabel(index);
            long version = summaryVersions.getLong(index);
            LabelIndex home =
                    version == NO_SUMMARY || label == Labels.NONE ? null : homeIndexes.get(Labels.getHomeShard(label));
            Summary summary = home != null && home.findSummary(label, version) instanceof Summary found ? found : null;
            writer.writeVarint(label << 2 | (summary != null ? 2 : 0) | (nodeBatch.isBanned(index) ? 1 : 0));
            if (summary != null) {
                summary.encode(writer);
            }
        }
        homeIndexes.clear();
        return Bytes.wrap(writer);
    }

    private Bytes findSummaries(GroupRequest.Lookup lookup, LabelIndex labels, long latestVersion) {
        summaryVersions.clear();
        summaryLabels.clear();
        for (ByteReader items = lookup.items().openReader(); items.hasRemaining(); ) {
            summaryVersions.add(lookup.isLatest() ? latestVersion : items.readVarint());
            summaryLabels.add(items.readVarint());
        }
        reader.prefetchSummaries(labels, summaryLabels.elements(), summaryLabels.size());
        var writer = new ByteWriter(16 + 2 * lookup.items().length());
        for (int index = 0; index < summaryLabels.size(); index++) {
            if (summaryVersions.getLong(index) < labels.getBase().version()) {
                writer.writeByte(GroupRequest.Lookup.EXPIRED_SUMMARY);
                continue;
            }
            StoredSummary stored = labels.findSummary(summaryLabels.getLong(index), summaryVersions.getLong(index));
            switch (stored) {
                case Summary summary -> summary.encode(writer.writeBoolean(true));
                case SummaryReference reference ->
                    reference.encode(writer.writeBoolean(false).writeBoolean(true));
                case null -> writer.writeBoolean(false).writeBoolean(false);
            }
        }
        return Bytes.wrap(writer);
    }
}
