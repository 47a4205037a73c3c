package io.stitchgraph.cli.importer;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.apache.commons.io.output.DeferredFileOutputStream;
import org.jspecify.annotations.Nullable;

/** The files, directories and pipes that the arguments name. They can be visited twice: to check them, and to read. */
final class InputFiles implements Closeable {
    static final String STANDARD_INPUT = "-";

    /** @param path null for a pipe */
    private record Source(
            String name, @Nullable Path path, @Nullable Pipe pipe, boolean isPart) {}

    private final List<Source> sources = new ArrayList<>();

    void addArguments(List<String> arguments) throws IOException {
        for (String argument : arguments) {
            Path path = Path.of(argument);
            if (argument.equals(STANDARD_INPUT)) {
                sources.add(new Source("(standard input)", null, new Pipe(System.in), false));
            } else if (!Files.exists(path)) {
                throw new NoSuchFileException(argument);
            } else if (Files.isDirectory(path)) {
                addDirectory(path);
            } else if (!Files.isRegularFile(path)) {
                sources.add(new Source(argument, null, new Pipe(new FileInputStream(argument)), false));
            } else if (!PartNames.isMetadata(PartNames.getBaseName(argument))) {
                sources.add(new Source(argument, path, null, PartNames.isPart(argument)));
            }
        }
    }

    void visitInputs(Unpacker.Visitor visitor) throws IOException {
        for (Source source : sources) {
            try (InputStream stream = source.pipe() != null
                    ? source.pipe().openStream()
                    : new FileInputStream(Objects.requireNonNull(source.path()).toFile())) {
                new Unpacker(visitor).unpackInput(source.name(), stream, source.path(), source.isPart());
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Source source : sources) {
            if (source.pipe() != null) {
                source.pipe().deleteCopy();
            }
        }
    }

    private void addDirectory(Path directory) throws IOException {
        List<Path> paths;
        try (Stream<Path> walk = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            paths = walk.filter(path -> !Files.isDirectory(path))
                    .sorted(Comparator.comparing(Path::toString, PartNames.ORDER))
                    .toList();
        }
        for (Path path : paths) {
            if (PartNames.isData(
                    directory.toString(), directory.relativize(path).toString())) {
                sources.add(new Source(path.toString(), path, null, true));
            }
        }
    }

    /** Keeps the bytes that the first reader consumed, and gives them to the second. */
    private static final class Pipe {
        private static final int MAX_BYTES_IN_MEMORY = 16 << 20;

        private final InputStream stream;
        private @Nullable DeferredFileOutputStream copy;

        Pipe(InputStream stream) {
            this.stream = stream;
        }

        InputStream openStream() throws IOException {
            if (copy == null) {
                copy = DeferredFileOutputStream.builder()
                        .setThreshold(MAX_BYTES_IN_MEMORY)
                        .setPrefix("stitchgraph-import")
                        .get();
                return new TeeInputStream(CloseShieldInputStream.wrap(stream), copy);
            }
            copy.close();
            return new SequenceInputStream(copy.toInputStream(), stream);
        }

        void deleteCopy() throws IOException {
            if (copy != null && !copy.isInMemory()) {
                copy.close();
                Files.deleteIfExists(copy.getPath());
            }
        }
    }
}
