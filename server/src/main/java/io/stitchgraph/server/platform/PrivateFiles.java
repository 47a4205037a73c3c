package io.stitchgraph.server.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps files and directories from every user but their owner. */
public final class PrivateFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(PrivateFiles.class);
    private static final Set<PosixFilePermission> OWNER_PERMISSIONS = PosixFilePermissions.fromString("rwx------");
    private static final int GROUP_AND_OTHERS_MASK = 0b000_111_111;

    private PrivateFiles() {}

    /** Applies to everything that this process creates from now on. */
    public static void restrictNewFiles() {
        Libc.setUmask(GROUP_AND_OTHERS_MASK);
    }

    /**
     * Restricts root, if it exists, and everything below it. It follows no symbolic link.
     *
     * @throws AccessDeniedException if this user cannot write to an entry
     */
    public static void restrictTree(Path root) throws IOException {
        if (!Files.exists(root, NOFOLLOW_LINKS)) {
            return;
        }
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                    throws IOException {
                return visitFile(directory, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (!attributes.isSymbolicLink()) {
                    if (!Files.isWritable(file)) {
                        throw new AccessDeniedException(file.toString());
                    }
                    restrictEntry(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
    }

    /** Only the owner may change a mode, and a mounted volume often belongs to root, so a refusal is a warning. */
    public static void restrictEntry(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        if (permissions.retainAll(OWNER_PERMISSIONS)) {
            try {
                Files.setPosixFilePermissions(path, permissions);
            } catch (FileSystemException exception) {
                LOGGER.warn("cannot make {} private to its owner: {}", path, exception.getReason());
            }
        }
    }
}
