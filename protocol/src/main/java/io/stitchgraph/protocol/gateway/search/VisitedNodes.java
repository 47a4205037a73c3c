package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.storage.edge.NeighborEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The nodes that one side of a search has reached, numbered in that order, each with the edge that led to it. It has no
 * object for each node. Owned by the event loop.
 */
final class VisitedNodes {
    static final int ABSENT = -1;

    private static final int INITIAL_CAPACITY = 16;

    private final Partitioner partitioner;
    /** Each node's {@link NeighborEntry} in its parent's neighborhood, which starts with its key. A root has only that key. */
    private final ByteWriter entries = new ByteWriter(32 * INITIAL_CAPACITY);

    private int[] offsets = new int[INITIAL_CAPACITY];
    private int[] parents = new int[INITIAL_CAPACITY];
    private int[] hashes = new int[INITIAL_CAPACITY];
    /** A hash table with linear probing of each node's index plus 1. It is filled in index order, and at most by half. */
    private int[] slots = new int[2 * INITIAL_CAPACITY];

    private int count;

    VisitedNodes(Partitioner partitioner) {
        this.partitioner = partitioner;
    }

    int getCount() {
        return count;
    }

    long getAllocatedBytes() {
        return entries.getArray().length + Integer.BYTES * (3L * offsets.length + slots.length);
    }

    /** Returns the {@link ChangeDigest#shortenHash short hash} of the node's key. */
    int getHash(int index) {
        return hashes[index];
    }

    byte[] copyKey(int index) {
        return openEntry(index).readBytes();
    }

    /** Does nothing if key has been added. */
    void addRoot(byte[] key) {
        if (addNode(key, 0, key.length, ABSENT)) {
            entries.writeBytes(key);
        }
    }

    /** Does nothing if entry's neighbor has been added. */
    void addNeighbor(int parent, NeighborEntry entry) {
        if (addNode(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength(), parent)) {
            entry.appendTo(entries);
        }
    }

    /** Returns the index here of the node that has otherIndex in other, or {@link #ABSENT}. */
    int findNode(VisitedNodes other, int otherIndex) {
        ByteReader entry = other.openEntry(otherIndex);
        int length = entry.readLength();
        return slots[findSlot(other.hashes[otherIndex], entry.getArray(), entry.getPosition(), length)] - 1;
    }

    /** Removes the nodes from newCount on. No probe of an earlier node passes the slot of a later one. */
    void truncate(int newCount) {
        for (; count > newCount; count--) {
            int slot = hashes[count - 1] & (slots.length - 1);
            while (slots[slot] != count) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = 0;
            entries.truncate(offsets[count - 1]);
        }
    }

    /** Returns the path from the node's root to the node. */
    GraphPath tracePath(int index, int skippedHubCount) {
        List<byte[]> keys = new ArrayList<>();
        List<VersionedEdge> edges = new ArrayList<>();
        keys.add(copyKey(index));
        for (int node = index; parents[node] != ABSENT; node = parents[node]) {
            keys.add(copyKey(parents[node]));
            edges.add(new NeighborEntry().readEntry(openEntry(node)).copyEdge(keys.getLast()));
        }
        return new GraphPath(List.copyOf(keys.reversed()), List.copyOf(edges.reversed()), skippedHubCount);
    }

    /** Returns true if the node is new. The caller then writes its entry. */
    private boolean addNode(byte[] array, int offset, int length, int parent) {
        if (count == offsets.length) {
            growArrays();
        }
        int hash = ChangeDigest.shortenHash(partitioner.hashKey(array, offset, length));
        int slot = findSlot(hash, array, offset, length);
        if (slots[slot] != 0) {
            return false;
        }
        offsets[count] = entries.getLength();
        parents[count] = parent;
        hashes[count] = hash;
        slots[slot] = ++count;
        return true;
    }

    /** Returns the slot of a key, or the free one that it would take. */
    private int findSlot(int hash, byte[] array, int offset, int length) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0
                && !(hashes[slots[slot] - 1] == hash && hasKey(slots[slot] - 1, array, offset, length))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean hasKey(int index, byte[] array, int offset, int length) {
        ByteReader entry = openEntry(index);
        int keyLength = entry.readLength();
        int keyOffset = entry.getPosition();
        return Arrays.equals(entry.getArray(), keyOffset, keyOffset + keyLength, array, offset, offset + length);
    }

    private ByteReader openEntry(int index) {
        return new ByteReader(entries.getArray(), offsets[index], entries.getLength() - offsets[index]);
    }

    private void growArrays() {
        offsets = Arrays.copyOf(offsets, 2 * count);
        parents = Arrays.copyOf(parents, 2 * count);
        hashes = Arrays.copyOf(hashes, 2 * count);
        slots = new int[4 * count];
        for (int index = 0; index < count; index++) {
            int slot = hashes[index] & (slots.length - 1);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = index + 1;
        }
    }
}
