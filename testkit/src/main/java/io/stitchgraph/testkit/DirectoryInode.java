package io.stitchgraph.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A directory. Each change to its entries is atomic. A power loss keeps any subset of the unsynced changes, except that
 * a change whose precondition was lost is lost too.
 */
final class DirectoryInode implements Inode {
    private final NavigableMap<String, Inode> entries = new TreeMap<>();
    private final Map<String, Inode> durableEntries = new TreeMap<>();
    private final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

    /** Returns the current entries, which the caller must not modify. */
    NavigableMap<String, Inode> getEntries() {
        return entries;
    }

    void addEntry(String name, Inode inode) {
        applyChange(target -> target.putIfAbsent(name, inode));
    }

    void removeEntry(String name, Inode inode) {
        applyChange(target -> target.remove(name, inode));
    }

    void renameEntry(String name, String newName, Inode inode) {
        applyChange(target -> {
            if (target.remove(name, inode)) {
                target.put(newName, inode);
            }
        });
    }

    void sync() {
        unsyncedChanges.forEach(change -> change.accept(durableEntries));
        unsyncedChanges.clear();
    }

    @Override
    public void loseUnsyncedWrites(SplittableRandom random) {
        double lossProbability = random.nextInt(3) / 2.0;
        unsyncedChanges.removeIf(change -> random.nextDouble() < lossProbability);
        sync();
        entries.clear();
        entries.putAll(durableEntries);
        entries.values().forEach(inode -> inode.loseUnsyncedWrites(random));
    }

    @Override
    public DirectoryInode copyInode(Map<Inode, Inode> copies) {
        var copy = new DirectoryInode();
        entries.forEach((name, inode) -> copy.addEntry(name, inode.copyInode(copies)));
        copy.sync();
        return copy;
    }

    /** Adds every file below this directory to files, under its path. */
    void collectFiles(String pathPrefix, Map<String, FileInode> files) {
        entries.forEach((name, inode) -> {
            switch (inode) {
                case FileInode file -> files.put(pathPrefix + name, file);
                case DirectoryInode directory -> directory.collectFiles(pathPrefix + name + "/", files);
            }
        });
    }

    private void applyChange(Consumer<Map<String, Inode>> change) {
        change.accept(entries);
        unsyncedChanges.add(change);
    }
}
