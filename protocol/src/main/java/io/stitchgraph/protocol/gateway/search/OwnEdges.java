package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.storage.edge.NeighborEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The edges of a write, which its searches add to those of an older version. Owned by the event loop. */
final class OwnEdges {
    static final OwnEdges NONE = new OwnEdges(List.of());

    private final Map<ByteBuffer, List<NeighborEntry>> entriesByKey = new HashMap<>();

    OwnEdges(List<Edge> edges) {
        for (Edge edge : edges) {
            addEntry(edge.source(), edge, /* isIncoming= */ false);
            if (!Arrays.equals(edge.source(), edge.target())) {
                addEntry(edge.target(), edge, /* isIncoming= */ true);
            }
        }
    }

    /** Returns a new map of the distinct edges at key by their {@link NeighborEntry#wrapIdentity identity}, or null if there are none. */
    @Nullable
    Map<ByteBuffer, NeighborEntry> copyEntries(byte[] key) {
        List<NeighborEntry> entries = entriesByKey.isEmpty() ? null : entriesByKey.get(ByteBuffer.wrap(key));
        if (entries == null) {
            return null;
        }
        Map<ByteBuffer, NeighborEntry> copy = new LinkedHashMap<>();
        entries.forEach(entry -> copy.put(entry.wrapIdentity(), entry));
        return copy;
    }

    private void addEntry(byte[] key, Edge edge, boolean isIncoming) {
        var writer = new ByteWriter(64);
        NeighborEntry.writeEdge(edge, isIncoming, GraphPath.NO_VERSION, writer);
        entriesByKey
                .computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>(2))
                .add(new NeighborEntry().readEntry(Bytes.wrap(writer).openReader()));
    }
}
