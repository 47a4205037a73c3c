package io.stitchgraph.workload.verify;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import it.unimi.dsi.fastutil.longs.LongOpenHashBigSet;

/**
 * The components of a graph, from a sequential union-find that shares no code with the server. It stores no edges.
 * Nodes are numbered from 0 in the order of their first mention. Not thread-safe.
 */
public final class ReferenceGraph {
    private final StringTable keys = new StringTable();

    /** A node's parent, or for a root the negated size of its component. */
    private final LongBigArrayBigList parents = new LongBigArrayBigList();

    /** Has only the roots of components with a banned node. */
    private final Long2LongOpenHashMap bannedCounts = new Long2LongOpenHashMap();

    private final LongOpenHashBigSet bannedNodes = new LongOpenHashBigSet();

    /** Returns the node's number, and creates the node if it is new. */
    public long addNode(String key) {
        long node = keys.add(key);
        if (node == parents.size64()) {
            parents.add(-1);
        }
        return node;
    }

    /** Returns true if the edge joined two components. */
    public boolean addEdge(String source, String target) {
        long sourceRoot = findRoot(addNode(source));
        long targetRoot = findRoot(addNode(target));
        if (sourceRoot == targetRoot) {
            return false;
        }
        boolean isSourceLarger = getSize(sourceRoot) >= getSize(targetRoot);
        long root = isSourceLarger ? sourceRoot : targetRoot;
        long child = isSourceLarger ? targetRoot : sourceRoot;
        parents.set(root, parents.getLong(root) + parents.getLong(child));
        if (bannedCounts.containsKey(child)) {
            bannedCounts.addTo(root, bannedCounts.remove(child));
        }
        parents.set(child, root);
        return true;
    }

    public void banNode(String key) {
        long node = addNode(key);
        if (bannedNodes.add(node)) {
            bannedCounts.addTo(findRoot(node), 1);
        }
    }

    /** Union by size bounds the depth by the logarithm of the size. */
    public long findRoot(long node) {
        long root = node;
        while (parents.getLong(root) >= 0) {
            root = parents.getLong(root);
        }
        return root;
    }

    public long getNodeCount() {
        return parents.size64();
    }

    public String getKey(long node) {
        return keys.get(node);
    }

    public long getSize(long node) {
        return -parents.getLong(findRoot(node));
    }

    public long getBannedCount(long node) {
        return bannedCounts.get(findRoot(node));
    }

    public boolean isBanned(long node) {
        return bannedNodes.contains(node);
    }
}
