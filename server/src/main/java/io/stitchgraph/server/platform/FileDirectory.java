package io.stitchgraph.server.platform;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the operating system's file system. Thread-safe. */
public final class FileDirectory implements Directory {
    private final Path path;
    private final SpaceSampler spaceSampler = new SpaceSampler(this::querySpace);

    private FileDirectory(Path path) {
        this.path = path;
    }

    /** Opens path, and durably creates it and its parents if they are absent. */
    public static FileDirectory open(Path path) {
        Path absolutePath = path.toAbsolutePath().normalize();
        Path parent = absolutePath.getParent();
        if (parent != null && !FileCalls.call("stat", absolutePath, () -> Files.isDirectory(absolutePath))) {
            return open(parent).openDirectory(absolutePath.getFileName().toString());
        }
        return new FileDirectory(absolutePath);
    }

    @Override
    public DiskFile openFile(String name) {
        return ChannelFile.open(path.resolve(name), ChannelCache.PROCESS_CACHE);
    }

    @Override
    public DiskFile openLogFile(String name) {
        return DirectFile.openIfSupported(path.resolve(name), ChannelCache.PROCESS_CACHE)
                .orElseGet(() -> openFile(name));
    }

    @Override
    public FileDirectory openDirectory(String name) {
        FileDirectory child = openScratchDirectory(name);
        // An existing entry may come from a process that crashed before its sync.
        sync();
        return child;
    }

    @Override
    public FileDirectory openScratchDirectory(String name) {
        Path child = path.resolve(name);
        FileCalls.callWithReserve("create", child, () -> Files.createDirectories(child));
        return new FileDirectory(child);
    }

    @Override
    public List<String> listNames() {
        return FileCalls.call("list", path, () -> {
            try (Stream<Path> entries = Files.list(path)) {
                return entries.map(entry -> entry.getFileName().toString())
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void renameEntry(String name, String newName) {
        Path source = path.resolve(name);
        FileCalls.callWithReserve(
                "rename", source, () -> Files.move(source, path.resolve(newName), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void replaceFile(String name, String newName) {
        Path target = path.resolve(newName);
        FileCalls.runTreeWalk(
                "replace", target, () -> SpaceReclaimer.removeName(target, () -> renameEntry(name, newName)));
        sync();
    }

    @Override
    public void linkFile(String name, Directory target) {
        Path link = ((FileDirectory) target).path.resolve(name);
        FileCalls.callWithReserve(
                "link", link, (FileCalls.Action) () -> SpaceReclaimer.createLink(link, path.resolve(name)));
    }

    @Override
    public void deleteEntry(String name) {
        Path entry = path.resolve(name);
        FileCalls.runTreeWalk("delete", entry, () -> deleteRecursively(entry));
    }

    @Override
    public void sync() {
        FileCalls.run("sync", path, () -> {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
                channel.force(true);
            }
        });
    }

    @Override
    public Space getSpace() {
        return spaceSampler.getSpace();
    }

    private Space querySpace() {
        File file = path.toFile();
        long usableBytes = DiskReserve.isDiskExhausted() ? 0 : file.getUsableSpace();
        return new Space(usableBytes + DiskReserve.getSpendableBytes(), file.getTotalSpace());
    }

    @Override
    public long measureOldestCallNanos() {
        return PendingFileCalls.measureOldestNanos();
    }

    @Override
    public Usage measureUsage() {
        Map<Object, Long> sizesByInode = new HashMap<>();
        var visitor = new SimpleFileVisitor<Path>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                PendingFileCalls.recordProgress();
                sizesByInode.put(attributes.fileKey(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            // The entry has just been deleted, or belongs to another user, as lost+found does.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                PendingFileCalls.recordProgress();
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
                PendingFileCalls.recordProgress();
                return FileVisitResult.CONTINUE;
            }
        };
        FileCalls.run(
                "measure",
                path,
                () -> Files.walkFileTree(path, EnumSet.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor));
        return new Usage(
                sizesByInode.values().stream().mapToLong(Long::longValue).sum() + DiskReserve.getInstalledBytes(),
                UnlinkedFiles.getByteCount());
    }

    private static void deleteRecursively(Path entry) throws IOException {
        if (FileCalls.call("stat", entry, () -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))) {
            for (String name : new FileDirectory(entry).listNames()) {
                deleteRecursively(entry.resolve(name));
            }
        }
        SpaceReclaimer.deletePath(entry);
    }
}
