package io.stitchgraph.platform;

import java.util.List;
import java.util.Set;

/**
 * A directory on the server's disk. Calls block, so they belong on a worker, except during startup. They are
 * thread-safe and throw {@link java.io.UncheckedIOException}. A change to the entries is durable only after {@link
 * #sync}.
 */
public interface Directory {
    /** The alignment of the position and length of writes to a file from {@link #openLogFile}. */
    int BLOCK_SIZE = 4096;

    /**
     * Opens a file for reading and writing, and creates it if it is absent. The result may reopen its path at any time, so it must
     * not be used after that path has been renamed, replaced or deleted.
     */
    DiskFile openFile(String name);

    /** Like {@link #openFile}, for aligned writes that are each followed by a sync. May bypass the page cache. */
    DiskFile openLogFile(String name);

    /** Opens a subdirectory, and creates it durably if it is absent. */
    Directory openDirectory(String name);

    /** Opens a subdirectory that a power loss may remove. It need not wait for a sync, so the event loop may call it. */
    default Directory openScratchDirectory(String name) {
        return openDirectory(name);
    }

    /** Returns the names of the files and subdirectories, sorted. */
    List<String> listNames();

    /** Renames a file or subdirectory atomically. An existing target file is replaced. */
    void renameEntry(String name, String newName);

    /** Renames a file atomically and durably. It releases the space of the file that it replaces like {@link #deleteEntry}. */
    default void replaceFile(String name, String newName) {
        renameEntry(name, newName);
        sync();
    }

    /** Creates a hard link to the file name, with the same name, in target. */
    void linkFile(String name, Directory target);

    /**
     * Calls {@link #linkFile} for each of names.
     *
     * @throws CorruptDataException if one of those files is missing
     */
    default void linkFiles(List<String> names, Directory target) {
        Set<String> presentNames = Set.copyOf(listNames());
        for (String name : names) {
            if (!presentNames.contains(name)) {
                throw new CorruptDataException("file " + name + " is missing");
            }
            linkFile(name, target);
        }
    }

    /** Deletes a file, or a subdirectory with its contents, if it exists. */
    void deleteEntry(String name);

    void sync();

    /** Returns the space of the directory's disk. It does not wait for the disk, so the event loop may call it. */
    Space getSpace();

    /**
     * Returns the age of this process's oldest call of the file system in progress, or 0. It does not wait for the disk, so the event loop
     * may call it.
     */
    long measureOldestCallNanos();

    /** Measures the files below this directory. Entries may be created and deleted meanwhile. */
    Usage measureUsage();

    /**
     * The disk space that a server's files occupy.
     *
     * @param linkedBytes the size of the files, of which each counts once however many links it has
     * @param unlinkedBytes the size of this process's files that have no name and still occupy the disk
     */
    record Usage(long linkedBytes, long unlinkedBytes) {}

    /** freeBytes is what this server can still write. */
    record Space(long freeBytes, long totalBytes) {}
}
