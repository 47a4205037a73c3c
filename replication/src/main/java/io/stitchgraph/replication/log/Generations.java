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
public record Generations(SortedMap<Integer, Long> byServerId) {
    static final Generations NONE = new Generations(Collections.emptySortedMap());

    public static Generations decode(ByteReader reader) {
        SortedMap<Integer, Long> byServerId = new TreeMap<>();
        reader.readList(source -> Map.entry(source.readVarint32(), LogPosition.readIndex(source)))
                .forEach(entry -> byServerId.put(entry.getKey(), entry.getValue()));
        return new Generations(byServerId);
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

    public Generations withGeneration(int serverId, long generation) {
        return mergeWith(new Generations(new TreeMap<>(Map.of(serverId, generation))));
    }

    /** Returns the higher of the two generations for each server. */
    public Generations mergeWith(Generations other) {
        if (equals(other)) {
            return this;
        }
        SortedMap<Integer, Long> merged = new TreeMap<>(byServerId);
        other.byServerId.forEach((serverId, generation) -> merged.merge(serverId, generation, Math::max));
        return new Generations(merged);
    }
}
