package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.platform.Memory;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;

/** A union-find of arbitrary ids on one worker, outside the heap. It numbers the ids from 0 in the order of their addition. */
final class LocalForest {
    private final LongDictionary ids;

    /** The parent's index plus 1, or 0 for a root. */
    private final LongArray parents;

    LocalForest(Memory memory) {
        ids = new LongDictionary(memory);
        parents = new LongArray(memory);
    }

    int addId(long id) {
        return ids.addKey(id);
    }

    /** Returns false if the two were connected already. */
    boolean connectIndexes(int firstIndex, int secondIndex) {
        int firstRoot = findRoot(firstIndex);
        int secondRoot = findRoot(secondIndex);
        if (firstRoot != secondRoot) {
            parents.set(Math.max(firstRoot, secondRoot), Math.min(firstRoot, secondRoot) + 1);
        }
        return firstRoot != secondRoot;
    }

    int findRoot(int index) {
        int root = index;
        while (parents.get(root) != 0) {
            int parent = (int) parents.get(root) - 1;
            if (parents.get(parent) != 0) {
                parents.set(root, parents.get(parent));
            }
            root = (int) parents.get(root) - 1;
        }
        return root;
    }
}
