package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.RootCommand.ShippingProgress;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.ShippingStatus.DestinationLimit;
import io.stitchgraph.protocol.message.ShippingStatus.Limit;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.VersionMarkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each shard has handed over the edges of its log. It is part of the root's replicated state: a statement is
 * logged after the reports that confirmed its shipments, so every state that has it also has those cuts. The root
 * acknowledges a write before its origin logs the assignment, so only this table can tell that an origin has nothing left.
 * Owned by the event loop.
 */
public final class ShippingTable {
    /**
     * @param versionedIndex the end of the last range that got a version
     * @param shippedIndex the entries up to it are handed over, except to laggingDestinations
     * @param shippedVersion while shippedIndex is below versionedIndex, a version that has no entry after shippedIndex
     */
    private record Origin(
            long versionedIndex, long shippedIndex, long shippedVersion, List<DestinationLimit> laggingDestinations) {
        static Origin decode(ByteReader reader) {
            return new Origin(
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(DestinationLimit::decode));
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(versionedIndex).writeVarint(shippedIndex).writeVarint(shippedVersion);
            writer.writeList(laggingDestinations, DestinationLimit::encode);
        }

        boolean hasUnshippedEntries() {
            return shippedIndex < versionedIndex;
        }
    }

    /** The destinations of a payment's edges. */
    private static final int DESTINATIONS_PER_ENTRY = 4;

    private final List<Origin> origins;

    /** The lowest limit that any origin states for each destination. */
    private List<DestinationLimit> laggingDestinations;

    private ShippingTable(List<Origin> origins) {
        this.origins = new ArrayList<>(origins);
        laggingDestinations = mergeLimits(origins);
    }

    /** Returns a table in which every entry up to the cuts of backlogs counts as unshipped. */
    static ShippingTable create(List<ShardBacklog> backlogs) {
        return new ShippingTable(backlogs.stream()
                .map(backlog -> new Origin(backlog.getCutIndex(), 0, 0, List.of()))
                .toList());
    }

    static ShippingTable decode(ByteReader reader) {
        return new ShippingTable(reader.readList(Origin::decode));
    }

    void encode(ByteWriter writer) {
        writer.writeList(origins, Origin::encode);
    }

    /** Returns true if applying progress can change a status. */
    public boolean isChangedBy(ShippingProgress progress) {
        Origin origin = origins.get(progress.shardId());
        return progress.cutIndex() >= origin.shippedIndex()
                && ((origin.hasUnshippedEntries() && progress.cutIndex() > origin.shippedIndex())
                        || !progress.laggingDestinations().equals(origin.laggingDestinations()));
    }

    /** Returns about how many shipments a round of all origins would now take. */
    public long estimateShipmentCount() {
        return origins.stream()
                .filter(Origin::hasUnshippedEntries)
                .mapToLong(origin -> Math.min(
                        origins.size(), DESTINATIONS_PER_ENTRY * (origin.versionedIndex() - origin.shippedIndex())))
                .sum();
    }

    /** markers are those of the root's version. The status omits the periods whose edges have all been handed over. */
    public ShippingStatus computeStatus(VersionMarkers markers, long requestedVersion) {
        var minimum = new Limit(markers.version(), 0);
        for (int originId = 0; originId < origins.size(); originId++) {
            Origin origin = origins.get(originId);
            if (origin.hasUnshippedEntries() && origin.shippedVersion() < minimum.version()) {
                minimum = new Limit(origin.shippedVersion(), originId);
            }
        }
        long minVersion = minimum.version();
        long lowestVersion = minVersion;
        for (DestinationLimit lagging : laggingDestinations) {
            lowestVersion = Math.min(lowestVersion, lagging.limit().version());
        }
        return new ShippingStatus(
                minimum,
                laggingDestinations.stream()
                        .filter(lagging -> lagging.limit().version() < minVersion)
                        .toList(),
                requestedVersion,
                markers.dropPeriodsBefore(lowestVersion));
    }

    /** Takes each assignment that has a version. */
    void addAssignment(int shardId, VersionAssignment assignment) {
        Origin origin = origins.get(shardId);
        origins.set(
                shardId,
                new Origin(
                        assignment.toIndex(),
                        origin.shippedIndex(),
                        origin.hasUnshippedEntries() ? origin.shippedVersion() : assignment.version() - 1,
                        origin.laggingDestinations()));
    }

    void applyProgress(ShippingProgress progress) {
        Origin origin = origins.get(progress.shardId());
        if (progress.cutIndex() < origin.shippedIndex()) {
            return;
        }
        origins.set(
                progress.shardId(),
                new Origin(
                        origin.versionedIndex(),
                        progress.cutIndex(),
                        Math.max(origin.shippedVersion(), progress.completeVersion()),
                        progress.laggingDestinations()));
        if (!progress.laggingDestinations().equals(origin.laggingDestinations())) {
            laggingDestinations = mergeLimits(origins);
        }
    }

    private static List<DestinationLimit> mergeLimits(List<Origin> origins) {
        Map<Integer, DestinationLimit> limits = new TreeMap<>();
        for (Origin origin : origins) {
            for (DestinationLimit lagging : origin.laggingDestinations()) {
                limits.merge(
                        lagging.destinationId(),
                        lagging,
                        (first, second) ->
                                first.limit().version() <= second.limit().version() ? first : second);
            }
        }
        return List.copyOf(limits.values());
    }
}
