package io.stitchgraph.cli.query;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Replaces the file of --output atomically and durably. A symbolic link stays, and its target is replaced. */
final class OutputFile {
    private static final int GZIP_BUFFER_BYTES = 1 << 16;
    private static final int MAX_LINK_COUNT = 40;

    /** Writes a file's whole content to destination. */
    interface ContentWriter<T> {
        void writeContent(T destination) throws IOException;
    }

    private OutputFile() {}

    /** Writes UTF-8, with gzip if the name of file ends in .gz. */
    static void replaceWithText(Path file, ContentWriter<Writer> content) throws IOException {
        replaceFile(file, temporaryFile -> {
            try (OutputStream stream = Files.newOutputStream(temporaryFile);
                    Writer writer = new OutputStreamWriter(
                            file.toString().endsWith(".gz") ? new GZIPOutputStream(stream, GZIP_BUFFER_BYTES) : stream,
                            StandardCharsets.UTF_8)) {
                content.writeContent(writer);
            }
        });
    }

    /** content receives an empty temporary file. If it throws, file is unchanged. */
    static void replaceFile(Path file, ContentWriter<Path> content) throws IOException {
        Path target = resolveLinks(file);
        Path directory = target.getParent();
        if (directory == null || !Files.isDirectory(directory) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new IOException("--output " + file + " must name a regular file in an existing directory");
        }
        Path temporaryFile = Files.createTempFile(directory, target.getFileName() + ".", ".partial");
        temporaryFile.toFile().deleteOnExit();
        try {
            content.writeContent(temporaryFile);
            syncPath(temporaryFile);
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** content fills a temporary directory with synced files. directory appears only if it succeeds. */
    static void createDirectory(Path directory, ContentWriter<Path> content) throws IOException {
        Path target = resolveLinks(directory);
        Path parent = target.getParent();
        if (parent == null
                || !Files.isDirectory(parent)
                || (Files.exists(target) && !listFiles(target).isEmpty())) {
            throw new IOException("--output " + directory + " must name a new or empty directory in an existing one");
        }
        Path temporaryDirectory = Files.createTempDirectory(parent, target.getFileName() + ".partial.");
        var cleanup = new Thread(() -> {
            try {
                deleteDirectory(temporaryDirectory);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        try {
            Runtime.getRuntime().addShutdownHook(cleanup);
            content.writeContent(temporaryDirectory);
            Files.move(temporaryDirectory, target, StandardCopyOption.ATOMIC_MOVE);
            syncPath(parent);
        } finally {
            deleteDirectory(temporaryDirectory);
        }
    }

    /**
     * Does nothing if directory is absent. It renames directory first, so that a concurrent writer can neither add a file
     * nor publish the remaining ones.
     */
    private static synchronized void deleteDirectory(Path directory) throws IOException {
        Path renamed = directory.resolveSibling(directory.getFileName() + ".deleted");
        try {
            Files.move(directory, renamed, StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
            return;
        }
        for (Path file : listFiles(renamed)) {
            Files.deleteIfExists(file);
        }
        Files.delete(renamed);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    /** Unlike {@link Path#toRealPath}, it accepts a link whose target does not exist yet. */
    private static Path resolveLinks(Path file) throws IOException {
        Path target = file.toAbsolutePath();
        for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
            if (linkCount == MAX_LINK_COUNT) {
                throw new IOException("--output " + file + " is a cycle of symbolic links");
            }
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
