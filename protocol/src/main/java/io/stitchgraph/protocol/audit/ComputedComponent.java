package io.stitchgraph.protocol.audit;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Comparator;
import java.util.List;

/** The totals that the edges and bans give a component, with the key and the served label of one member. */
record ComputedComponent(String key, long label, long size, long bannedCount) {
    /** The number of heavy components that every server's gateway is asked for. */
    private static final int MAX_LARGEST_COUNT = 16;

    static List<ComputedComponent> selectLargest(List<ComputedComponent> components) {
        return components.stream()
                .sorted(Comparator.comparingLong(ComputedComponent::size).reversed())
                .limit(MAX_LARGEST_COUNT)
                .toList();
    }

    static ComputedComponent decode(ByteReader reader) {
        return new ComputedComponent(
                reader.readString(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeString(key).writeVarint(label).writeVarint(size).writeVarint(bannedCount);
    }

    /** Adds a mismatch for each served total that differs. */
    void compareTotals(long servedSize, long servedBannedCount, int serverId, Mismatches mismatches) {
        if (servedSize != size) {
            mismatches.addMismatch("wrong size: the component of \"%s\" has %d nodes, but server %d serves %d"
                    .formatted(key, size, serverId, servedSize));
        }
        if (servedBannedCount != bannedCount) {
            mismatches.addMismatch(
                    "wrong banned count: the component of \"%s\" has %d banned nodes, but server %d serves %d"
                            .formatted(key, bannedCount, serverId, servedBannedCount));
        }
    }
}
