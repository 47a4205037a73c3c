package io.stitchgraph.server.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The empty files that a {@link DiskReserve} deletes when the disk has no free inode. The JDK does not report free inodes,
 * and some file systems have no valid count, so a refill measures them by creating files. Thread-safe.
 */
final class InodeReserve {
    private static final Logger LOGGER = LoggerFactory.getLogger(InodeReserve.class);
    private static final String DIRECTORY_NAME = "reserve-inodes";
    private static final int MIN_FILE_COUNT = 64;
    private static final int MAX_FILE_COUNT = 256;

    private final Path path;
    private final int fullCount;

    /** The names of the files are the indexes below this count. */
    private int fileCount;

    private volatile boolean hasShortage;

    InodeReserve(Path dataPath, int serverCountOnMachine) {
        path = dataPath.resolve(DIRECTORY_NAME);
        fullCount = Math.max(MAX_FILE_COUNT / serverCountOnMachine, MIN_FILE_COUNT);
    }

    /**
     * Returns true from a failure to get an inode until the reserve is full and as many inodes again are free. Without that
     * margin, a server would get a replica again as soon as it had deleted the one for which it had no room.
     */
    boolean hasShortage() {
        return hasShortage;
    }

    /** Creates the missing files, and updates {@link #hasShortage}. */
    synchronized void refillFiles() {
        if (fileCount == fullCount && !hasShortage) {
            return;
        }
        int index = fileCount;
        try {
            Files.createDirectories(path);
            for (; index < 2 * fullCount; index++) {
                Files.write(getFile(index), new byte[0]);
            }
            hasShortage = false;
        } catch (IOException failure) {
            boolean isOutOfSpace = FileErrors.isOutOfSpace(failure);
            if (!isOutOfSpace || !hasShortage) {
                LOGGER.warn("Cannot fill {}: {}", path, failure.getMessage());
            }
            hasShortage = isOutOfSpace;
        }
        fileCount = index;
        deleteFilesFrom(fullCount);
    }

    /** Frees one inode and returns true, unless at most half of the files remain and mayUseAll is false. */
    synchronized boolean releaseInode(boolean mayUseAll) {
        hasShortage = true;
        return fileCount > (mayUseAll ? 0 : fullCount / 2) && deleteFilesFrom(fileCount - 1);
    }

    /** Returns false if a deletion fails. */
    private boolean deleteFilesFrom(int firstIndex) {
        try {
            for (; fileCount > firstIndex; fileCount--) {
                Files.deleteIfExists(getFile(fileCount - 1));
            }
            return true;
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete a file in {}: {}", path, failure.getMessage());
            return false;
        }
    }

    private Path getFile(int index) {
        return path.resolve(Integer.toString(index));
    }
}
