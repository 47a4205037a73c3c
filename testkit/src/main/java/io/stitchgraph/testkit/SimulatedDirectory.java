package io.stitchgraph.testkit;

import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A handle that names a directory by its path, as a real one does: it does not follow a rename. */
final class SimulatedDirectory implements Directory {
    private final SimulatedDisk disk;
    private final int generation;
    private final List<String> path;

    SimulatedDirectory(SimulatedDisk disk, int generation, List<String> path) {
        this.disk = disk;
        this.generation = generation;
        this.path = path;
    }

    @Override
    public DiskFile openFile(String name) {
        return openAlignedFile(name, 1);
    }

    @Override
    public DiskFile openLogFile(String name) {
        return openAlignedFile(name, BLOCK_SIZE);
    }

    @Override
    public Directory openDirectory(String name) {
        if (!resolvePath().getEntries().containsKey(name)) {
            createEntry(name, DirectoryInode::new);
            sync();
        }
        var directory = new SimulatedDirectory(
                disk, generation, Stream.concat(path.stream(), Stream.of(name)).toList());
        directory.resolvePath();
        return directory;
    }

    @Override
    public Space getSpace() {
        return disk.getSpace();
    }

    @Override
    public long measureOldestCallNanos() {
        return disk.measureOldestCallNanos();
    }

    @Override
    public Usage measureUsage() {
        Map<String, FileInode> files = new TreeMap<>();
        resolvePath().collectFiles("", files);
        return new Usage(
                files.values().stream().distinct().mapToLong(FileInode::getSize).sum(), 0);
    }

    @Override
    public List<String> listNames() {
        return List.copyOf(resolvePath().getEntries().keySet());
    }

    @Override
    public void renameEntry(String name, String newName) {
        Inode inode = getEntry(name);
        if (resolvePath().getEntries().get(newName) instanceof DirectoryInode target
                && !target.getEntries().isEmpty()) {
            throw SimulatedDisk.createFailure(getPath(newName), "Directory not empty");
        }
        disk.countOperation();
        resolvePath().renameEntry(name, newName, inode);
    }

    @Override
    public void linkFile(String name, Directory target) {
        FileInode file = getFile(name);
        ((SimulatedDirectory) target).createEntry(name, () -> file);
    }

    @Override
    public void deleteEntry(String name) {
        Inode inode = resolvePath().getEntries().get(name);
        if (inode == null) {
            return;
        }
        if (inode instanceof DirectoryInode) {
            Directory directory = openDirectory(name);
            directory.listNames().forEach(directory::deleteEntry);
        }
        disk.countOperation();
        resolvePath().removeEntry(name, inode);
    }

    @Override
    public void sync() {
        DirectoryInode directory = resolvePath();
        disk.checkSyncAllowed();
        disk.countOperation();
        directory.sync();
    }

    private DiskFile openAlignedFile(String name, int alignment) {
        if (!resolvePath().getEntries().containsKey(name)) {
            createEntry(name, FileInode::new);
        }
        FileInode file = getFile(name);
        return new SimulatedFile(disk, generation, getPath(name), file, alignment, () -> findEntry(name) == file);
    }

    private @Nullable Inode findEntry(String name) {
        DirectoryInode directory = findDirectory();
        return directory == null ? null : directory.getEntries().get(name);
    }

    private void createEntry(String name, Supplier<Inode> inode) {
        DirectoryInode directory = resolvePath();
        if (directory.getEntries().containsKey(name)) {
            throw SimulatedDisk.createFailure(getPath(name), "File exists");
        }
        disk.checkFreeSpace(getPath(name));
        disk.countOperation();
        directory.addEntry(name, inode.get());
    }

    private FileInode getFile(String name) {
        if (getEntry(name) instanceof FileInode file) {
            return file;
        }
        throw createEntryFailure(getPath(name), "Is a directory");
    }

    private Inode getEntry(String name) {
        Inode inode = resolvePath().getEntries().get(name);
        if (inode == null) {
            throw createEntryFailure(getPath(name), "No such file or directory");
        }
        return inode;
    }

    private DirectoryInode resolvePath() {
        DirectoryInode directory = findDirectory();
        if (directory == null) {
            throw createEntryFailure(String.join("/", path), "No such directory");
        }
        return directory;
    }

    private @Nullable DirectoryInode findDirectory() {
        disk.checkHandle(generation);
        DirectoryInode directory = disk.getRoot();
        for (String name : path) {
            if (!(directory.getEntries().get(name) instanceof DirectoryInode child)) {
                return null;
            }
            directory = child;
        }
        return directory;
    }

    private static DamagedEntryException createEntryFailure(String entryPath, String reason) {
        var cause = new IOException(entryPath + ": " + reason);
        return new DamagedEntryException(cause.toString(), cause);
    }

    private String getPath(String name) {
        return path.isEmpty() ? name : String.join("/", path) + "/" + name;
    }
}
