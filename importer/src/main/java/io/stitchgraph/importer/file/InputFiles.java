package io.stitchgraph.importer.file;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.BufferedInputStream;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/** The files, directories and pipes that the arguments name. They can be visited twice: to check them, and to read. */
public final class InputFiles implements Closeable {
    public static final String STANDARD_INPUT = "-";

    /** @param path null for a pipe */
    private record Source(
            String name, @Nullable Path path, @Nullable Pipe pipe, boolean isPart) {}

    private final List<Source> sources = new ArrayList<>();
    private final List<String> skippedNames = new ArrayList<>();

    public void addArguments(List<String> arguments) throws IOException {
        var markers = new CommitMarkers();
        Set<String> partDirectories = arguments.stream()
                .filter(PartNames::isPart)
                .map(PartNames::getDirectory)
                .collect(Collectors.toSet());
        Set<String> dataDirectories = arguments.stream()
                .filter(argument -> !PartNames.isByproduct(argument))
                .map(PartNames::getDirectory)
                .collect(Collectors.toSet());
        for (String argument : arguments) {
            Path path = Path.of(argument);
            String directory = PartNames.getDirectory(argument);
            if (Files.isRegularFile(path)) {
                markers.addFile(argument, () -> Files.newInputStream(path));
            }
            if (argument.equals(STANDARD_INPUT)) {
                sources.add(new Source("(standard input)", null, new Pipe(System.in), false));
            } else if (!Files.exists(path)) {
                throw new NoSuchFileException(argument);
            } else if (partDirectories.contains(directory)
                    && !PartNames.isData(argument, PartNames.getBaseName(argument))) {
                skipFile(argument); // A wildcard has brought it along beside the parts.
            } else if (dataDirectories.contains(directory)
                    && PartNames.isByproduct(argument)
                    && Files.isRegularFile(path)) {
                throw new InputFailure(
                        argument,
                        "the name is that of an unfinished file, a backup or a checksum; omit it, pass"
                                + " its directory to skip it, or pass it alone if it is data");
            } else if (Files.isDirectory(path)) {
                addDirectory(path, markers);
            } else if (!Files.isRegularFile(path)) {
                sources.add(new Source(argument, null, new Pipe(new FileInputStream(argument)), false));
            } else if (!PartNames.isMetadata(PartNames.getBaseName(argument))) {
                sources.add(new Source(argument, path, null, PartNames.isPart(argument)));
            }
        }
        markers.checkDataFiles();
    }

    /** A directory or a shell's pattern also names the checkpoint of an earlier run, which is no input. */
    public void excludeCheckpoint(List<Path> checkpointFiles) throws IOException {
        for (Path file : checkpointFiles) {
            for (Source source : Files.exists(file) ? List.copyOf(sources) : List.<Source>of()) {
                if (source.path() != null && Files.isSameFile(source.path(), file)) {
                    sources.remove(source);
                }
            }
        }
    }

    /** Returns the note about a file that a visitor gets as skipped. */
    public static String describeSkippedFile(String name) {
        return name + ": skipped, because its name is not that of a data file; pass it alone if it is one";
    }

    public void visitInputs(Unpacker.Visitor visitor) throws IOException {
        for (int index = 0; index < sources.size(); index++) {
            visitSource(index, visitor, new AtomicLong());
        }
    }

    /** Adds the bytes that it has read to readBytes. Different sources may be visited on different threads. */
    public void visitSource(int index, Unpacker.Visitor visitor, AtomicLong readBytes) throws IOException {
        if (index == 0) {
            skippedNames.forEach(visitor::skipFile);
        }
        Source source = sources.get(index);
        try (var stream = new MeteredStream(
                source.pipe() != null
                        ? source.pipe().openStream()
                        : new FileInputStream(
                                Objects.requireNonNull(source.path()).toFile()),
                readBytes)) {
            new Unpacker(visitor).unpackInput(source.name(), stream, source.path(), source.isPart());
            readBytes.addAndGet(Math.max(0, getSize(index) - stream.byteCount));
        }
    }

    /** Follows the first visit. Copies the rest of each pipe, so that it can be read twice like a file. */
    public void copyPipes() throws IOException {
        for (Source source : sources) {
            try {
                if (source.pipe() != null) {
                    source.pipe().copyRemainder();
                }
            } catch (IOException e) {
                throw new IOException(
                        "cannot copy " + source.name() + " to " + System.getProperty("java.io.tmpdir") + ": "
                                + e.getMessage() + "; set TMPDIR, or pass --bulk or --stream",
                        e);
            }
        }
    }

    /** Returns false for a pipe that has not been copied to its end. */
    public boolean isRereadable(int index) {
        Pipe pipe = sources.get(index).pipe();
        return pipe == null || pipe.isCopied;
    }

    public int getSourceCount() {
        return sources.size();
    }

    public String getName(int index) {
        return sources.get(index).name();
    }

    /** Returns 0 for a pipe. */
    public long getSize(int index) {
        Path path = sources.get(index).path();
        return path == null ? 0 : path.toFile().length();
    }

    /** Returns 0 if a source is a pipe. */
    public long getTotalSize() {
        return sources.stream().anyMatch(source -> source.pipe() != null)
                ? 0
                : IntStream.range(0, sources.size()).mapToLong(this::getSize).sum();
    }

    /** Returns 53 bits from options, the size and time of each file, and the start of each pipe after its first visit. */
    public long computeInputId(String options) throws IOException {
        HashStream64 hash = Hashing.komihash5_0().hashStream().putString(options);
        for (Source source : sources) {
            if (source.pipe() != null) {
                hash.putByteArray(source.pipe().readStart());
            } else {
                Path path = Objects.requireNonNull(source.path());
                hash.putLong(Files.size(path))
                        .putLong(Files.getLastModifiedTime(path).toMillis());
            }
        }
        return hash.getAsLong() >>> (Long.SIZE - 53);
    }

    @Override
    public void close() throws IOException {
        for (Source source : sources) {
            if (source.pipe() != null) {
                source.pipe().deleteCopy();
            }
        }
    }

    private void addDirectory(Path directory, CommitMarkers markers) throws IOException {
        List<Path> paths;
        try (Stream<Path> walk = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            paths = walk.filter(path -> !Files.isDirectory(path))
                    .sorted(Comparator.comparing(Path::toString, PartNames.ORDER))
                    .toList();
        }
        for (Path path : paths) {
            markers.addFile(path.toString(), () -> Files.newInputStream(path));
            if (PartNames.isData(
                    directory.toString(), directory.relativize(path).toString())) {
                sources.add(new Source(path.toString(), path, null, true));
            } else {
                skipFile(path.toString());
            }
        }
    }

    private void skipFile(String name) {
        if (!PartNames.isMetadata(name)) {
            skippedNames.add(name);
        }
    }

    /** Counts the bytes that are read. */
    private static final class MeteredStream extends ProxyInputStream {
        private final AtomicLong sharedCount;
        long byteCount;

        MeteredStream(InputStream stream, AtomicLong sharedCount) {
            super(stream);
            this.sharedCount = sharedCount;
        }

        @Override
        protected void afterRead(int count) {
            if (count > 0) {
                byteCount += count;
                sharedCount.addAndGet(count);
            }
        }
    }

    /** Keeps the bytes that the first reader consumed, and gives them to the second. */
    private static final class Pipe {
        /** Fewer than the first reader consumes, however the pipe delivers them. */
        private static final int START_BYTES = 256;

        private final BufferedInputStream stream;
        private @Nullable PipeCopy copy;
        private boolean isCopied;

        Pipe(InputStream stream) {
            this.stream = new BufferedInputStream(stream);
        }

        void copyRemainder() throws IOException {
            try (stream) {
                copy = copy == null ? new PipeCopy() : copy;
                stream.transferTo(copy);
            }
            isCopied = true;
        }

        InputStream openStream() throws IOException {
            if (copy == null) {
                copy = new PipeCopy();
                return new TeeInputStream(CloseShieldInputStream.wrap(stream), copy);
            }
            return isCopied ? copy.openStream() : new SequenceInputStream(copy.openStream(), stream);
        }

        byte[] readStart() throws IOException {
            try (InputStream start = Objects.requireNonNull(copy).openStream()) {
                return start.readNBytes(START_BYTES);
            }
        }

        void deleteCopy() throws IOException {
            if (copy != null) {
                copy.close();
            }
        }
    }
}
