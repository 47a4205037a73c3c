package io.stitchgraph.server.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.stitchgraph.platform.VolatileMarker;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The marker as a memory-mapped file in /dev/shm. Thread-safe.
 *
 * <p>The file holds the slots, then a line with the format version and the kernel's boot id, then the path of the
 * server's configuration. Slots under another format version or boot id are reset. Losing a marker is always safe,
 * since it equals a reboot, so a marker whose configuration no longer exists is deleted when any server starts. Keeping
 * an outdated marker is not safe, so a server that cannot own its marker file does not start.
 */
public final class SharedMemoryMarker implements VolatileMarker, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemoryMarker.class);
    private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int FORMAT_VERSION = 1;
    private static final int SLOT_BYTES = SLOT_COUNT * Long.BYTES;
    private static final VarHandle SLOT = ValueLayout.JAVA_LONG.varHandle();

    private final MemorySegment slots;
    private final @Nullable FileChannel lockedChannel;

    private SharedMemoryMarker(MemorySegment slots, @Nullable FileChannel lockedChannel) {
        this.slots = slots;
        this.lockedChannel = lockedChannel;
    }

    /** Opens a server's marker. On a system without /dev/shm or a boot id, every start counts as a reboot. */
    public static SharedMemoryMarker open(String clusterId, int serverId, Path configFile) throws IOException {
        if (!Files.isDirectory(SHARED_MEMORY_DIRECTORY) || !Files.exists(BOOT_ID_FILE)) {
            LOGGER.info("this system has no /dev/shm or boot id, so a restart is verified like a reboot");
            return createUnshared();
        }
        return open(getPath(clusterId, serverId), Files.readString(BOOT_ID_FILE).strip(), configFile);
    }

    /** Returns a marker that ends with this process. */
    public static SharedMemoryMarker createUnshared() {
        return new SharedMemoryMarker(Arena.ofAuto().allocate(SLOT_BYTES, Long.BYTES), null);
    }

    public static Path getPath(String clusterId, int serverId) {
        return SHARED_MEMORY_DIRECTORY.resolve("stitchgraph-" + clusterId + "-" + serverId + ".marker");
    }

    static SharedMemoryMarker open(Path file, String bootId, Path configFile) throws IOException {
        deleteOrphans(file.resolveSibling("."));
        if (Files.exists(file, NOFOLLOW_LINKS)) {
            requireOwnership(file); // Opening it would fail without the reason.
        }
        FileChannel channel = FileChannel.open(
                file,
                Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            requireOwnership(file);
            if (channel.tryLock() == null) {
                throw new IOException("marker " + file + " is in use: this server is already running");
            }
            MemorySegment slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, SLOT_BYTES, Arena.ofAuto());
            String header = FORMAT_VERSION + " " + bootId + "\n";
            ByteBuffer storedHeader = ByteBuffer.allocate(header.length());
            channel.read(storedHeader, SLOT_BYTES);
            if (!storedHeader.flip().equals(UTF_8.encode(header))) {
                slots.fill((byte) 0);
            }
            int byteCount = channel.write(UTF_8.encode(header + configFile.toAbsolutePath()), SLOT_BYTES);
            channel.truncate(SLOT_BYTES + byteCount);
            return new SharedMemoryMarker(slots, channel);
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
    }

    @Override
    public long getSlot(int index) {
        return (long) SLOT.getVolatile(slots, getOffset(index));
    }

    @Override
    public void setSlot(int index, long value) {
        SLOT.setVolatile(slots, getOffset(index), value);
    }

    /** Process 1 is that of a container, whose /dev/shm is deleted with it. */
    @Override
    public boolean outlivesProcess() {
        return lockedChannel != null && ProcessHandle.current().pid() != 1;
    }

    /** Releases the lock and keeps the file. */
    @Override
    public void close() throws IOException {
        if (lockedChannel != null) {
            lockedChannel.close();
        }
    }

    private static long getOffset(int index) {
        return (long) Objects.checkIndex(index, SLOT_COUNT) * Long.BYTES;
    }

    private static void requireOwnership(Path file) throws IOException {
        if (!isOwnedByCurrentUser(file)) {
            throw new IOException(("marker %s belongs to user %s, who ran this server before; delete it as that user or"
                            + " as root, which is safe, and start again")
                    .formatted(file, Files.getOwner(file, NOFOLLOW_LINKS).getName()));
        }
    }

    private static boolean isOwnedByCurrentUser(Path file) throws IOException {
        int ownerId = (int) Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS);
        return Integer.toUnsignedLong(ownerId) == new UnixSystem().getUid();
    }

    private static void deleteOrphans(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "stitchgraph-*.marker")) {
            for (Path file : files) {
                try {
                    if (isOwnedByCurrentUser(file) && isOrphan(Files.readAllBytes(file))) {
                        Files.deleteIfExists(file);
                    }
                } catch (IOException | InvalidPathException exception) {
                    LOGGER.debug("skipped marker {}", file, exception); // Another server may have deleted it first.
                }
            }
        }
    }

    private static boolean isOrphan(byte[] content) {
        if (content.length <= SLOT_BYTES) {
            return false; // Its server is still creating it.
        }
        String text = new String(content, SLOT_BYTES, content.length - SLOT_BYTES, UTF_8);
        return Files.notExists(Path.of(text.substring(text.indexOf('\n') + 1)));
    }
}
