package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.gateway.write.WriteObserver.AbsentKey;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.storage.edge.NeighborEntry;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The edges of a write, which its searches add to those of an older version. Owned by the event loop. */
final class OwnEdges implements Hash.Strategy<@Nullable NeighborEntry> {
    private static final long NEVER_ABSENT = -1;

    private static final class Node {
        final byte[] key;
        /** Another node with the same hash. */
        final @Nullable Node next;

        final List<Edge> edges = new ArrayList<>(4);
        long absentVersion = NEVER_ABSENT;

        Node(byte[] key, @Nullable Node next) {
            this.key = key;
            this.next = next;
        }
    }

    private final Partitioner partitioner;
    private final List<Edge> edges;
    private final Long2ObjectOpenHashMap<Node> nodesByHash;

    OwnEdges(Partitioner partitioner, List<Edge> edges, List<AbsentKey> absentKeys) {
        this.partitioner = partitioner;
        this.edges = edges;
        nodesByHash = new Long2ObjectOpenHashMap<>(edges.size() + 1);
        for (Edge edge : edges) {
            openNode(edge.source()).edges.add(edge);
            openNode(edge.target()).edges.add(edge);
        }
        absentKeys.forEach(absent -> openNode(absent.key()).absentVersion = absent.version());
    }

    List<Edge> getEdges() {
        return edges;
    }

    /** Returns true if key was absent at edgeVersion or later. It then has no edge at edgeVersion, unless a removal lies between. */
    boolean isAbsentSince(byte[] key, long keyHash, long edgeVersion) {
        Node node = findNode(key, keyHash);
        return node != null && node.absentVersion >= edgeVersion;
    }

    /** Returns a new set of the distinct edges at key, which ignores versions, or null if there are none. */
    @Nullable
    Set<NeighborEntry> createEntries(byte[] key, long keyHash) {
        Node node = findNode(key, keyHash);
        if (node == null) {
            return null;
        }
        var writer = new ByteWriter(64 * node.edges.size());
        for (Edge edge : node.edges) {
            NeighborEntry.writeEdge(edge, !Arrays.equals(edge.source(), key), GraphPath.NO_VERSION, writer);
        }
        Set<NeighborEntry> entries = new ObjectLinkedOpenCustomHashSet<>(node.edges.size(), this);
        for (var reader = Bytes.wrap(writer).openReader(); reader.hasRemaining(); ) {
            entries.add(new NeighborEntry().readEntry(reader));
        }
        return entries;
    }

    @Override
    public int hashCode(@Nullable NeighborEntry entry) {
        return entry == null ? 0 : Long.hashCode(entry.hashEdge(partitioner));
    }

    @Override
    public boolean equals(@Nullable NeighborEntry first, @Nullable NeighborEntry second) {
        return first == null ? second == null : second != null && first.hasEdgeOf(second);
    }

    private @Nullable Node findNode(byte[] key, long keyHash) {
        Node node = nodesByHash.get(keyHash);
        while (node != null && !Arrays.equals(node.key, key)) {
            node = node.next;
        }
        return node;
    }

    private Node openNode(byte[] key) {
        long keyHash = partitioner.hashKey(key);
        Node node = findNode(key, keyHash);
        if (node == null) {
            node = new Node(key, nodesByHash.get(keyHash));
            nodesByHash.put(keyHash, node);
        }
        return node;
    }
}
