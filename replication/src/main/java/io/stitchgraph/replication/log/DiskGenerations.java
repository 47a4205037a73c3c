package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.replication.LogPosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The highest known generation of each server's replica of one group. A replica starts a new generation each time that
 * its disk is verified from its peers' evidence; see {@code DiskVerifier}. Immutable.
 */
public record DiskGenerations(SortedMap<Integer, Long> byServerId) {
    static final DiskGenerations NONE = new DiskGenerations(Collections.emptySortedMap());

    public static DiskGenerations decode(ByteReader reader) {
        SortedMap<Integer, Long> byServerId = new TreeMap<>();
        reader.readList(source -> Map.entry(source.readVarint32(), LogPosition.readIndex(source)))
                .forEach(entry -> byServerId.put(entry.getKey(), entry.getValue()));
        return new DiskGenerations(byServerId);
    }

    public void encode(ByteWriter writer) {
        writer.writeList(
                List.copyOf(byServerId.entrySet()),
                (entry, target) -> target.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    }

    /** Returns 0 for a server without a known generation. */
    public long getGeneration(int serverId) {
        return byServerId.getOrDefault(serverId, 0L);
    }

    public DiskGenerations withGeneration(int serverId, long generation) {
        return mergeWith(new DiskGenerations(new TreeMap<>(Map.of(serverId, generation))));
    }

    /** Returns the higher of the two generations for each server. */
    public DiskGenerations mergeWith(DiskGenerations other) {
        if (equals(other)) {
            return this;
        }
        SortedMap<Integer, Long> merged = new TreeMap<>(byServerId);
        other.byServerId.forEach((serverId, generation) -> merged.merge(serverId, generation, Math::max));
        return new DiskGenerations(merged);
    }
}
