package io.stitchgraph.workload.verify;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The components of a graph, from a sequential union-find that shares no code with the server. It stores no edges.
 * Nodes are numbered from 0 in the order of their first mention. Not thread-safe.
 */
public final class ReferenceGraph {
    private final StringTable keys = new StringTable();

    /** A node's parent, or for a root the negated size of its component. */
    private final IntArrayList parents = new IntArrayList();

    /** Valid for roots. */
    private final IntArrayList bannedCounts = new IntArrayList();

    private final BitSet bannedNodes = new BitSet();

    /** Returns the node's number, and creates the node if it is new. */
    public int addNode(String key) {
        int node = keys.add(key);
        if (node == parents.size()) {
            parents.add(-1);
            bannedCounts.add(0);
        }
        return node;
    }

    /** Returns true if the edge joined two components. */
    public boolean addEdge(String source, String target) {
        int sourceRoot = findRoot(addNode(source));
        int targetRoot = findRoot(addNode(target));
        if (sourceRoot == targetRoot) {
            return false;
        }
        boolean isSourceLarger = getSize(sourceRoot) >= getSize(targetRoot);
        int root = isSourceLarger ? sourceRoot : targetRoot;
        int child = isSourceLarger ? targetRoot : sourceRoot;
        parents.set(root, parents.getInt(root) + parents.getInt(child));
        bannedCounts.set(root, bannedCounts.getInt(root) + bannedCounts.getInt(child));
        parents.set(child, root);
        return true;
    }

    public void banNode(String key) {
        int node = addNode(key);
        if (!bannedNodes.get(node)) {
            bannedNodes.set(node);
            int root = findRoot(node);
            bannedCounts.set(root, bannedCounts.getInt(root) + 1);
        }
    }

    /** Union by size bounds the depth by the logarithm of the size. */
    public int findRoot(int node) {
        int root = node;
        while (parents.getInt(root) >= 0) {
            root = parents.getInt(root);
        }
        return root;
    }

    public int getNodeCount() {
        return parents.size();
    }

    public String getKey(int node) {
        return keys.get(node);
    }

    public int getSize(int node) {
        return -parents.getInt(findRoot(node));
    }

    public int getBannedCount(int node) {
        return bannedCounts.getInt(findRoot(node));
    }

    public boolean isBanned(int node) {
        return bannedNodes.get(node);
    }
}
