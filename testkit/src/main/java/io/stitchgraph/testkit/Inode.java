package io.stitchgraph.testkit;

import java.util.Map;
import java.util.SplittableRandom;

/** A file or a directory, with its current state and its durable state. */
sealed interface Inode permits FileInode, DirectoryInode {
    /** Makes a random part of the unsynced changes durable and discards the rest. */
    void loseUnsyncedWrites(SplittableRandom random);

    /** Returns a fully synced copy of the current state. The map from original to copy preserves hard links. */
    Inode copyInode(Map<Inode, Inode> copies);
}
