package io.stitchgraph.importer.increment;

import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.IncrementPart;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.file.Unpacker;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** The increments among the inputs of one import. Each is one file, or one file for each shard. */
public final class IncrementFiles {
    /** One increment with all of its shards. recordCount includes the edges. */
    public record Increment(IncrementRecord.Start start, List<String> fileNames, long edgeCount, long recordCount) {}

    private record File(
            String name,
            int sourceIndex,
            IncrementRecord.Start start,
            ExportOrigin origin,
            long edgeCount,
            long recordCount) {}

    private interface FileReader {
        void readFile(String name, ExportReader reader) throws IOException;
    }

    private final InputFiles inputs;
    private final List<File> files = new ArrayList<>();

    /** The pipes among inputs must have been copied. */
    public IncrementFiles(InputFiles inputs) {
        this.inputs = inputs;
    }

    /** Reads all inputs, and returns their increments in order. Throws unless they are intact and consecutive. noteListener gets a line for each skipped file. */
    public List<Increment> checkFiles(Consumer<String> noteListener) throws IOException {
        for (int index = 0; index < inputs.getSourceCount(); index++) {
            int sourceIndex = index;
            visitSource(
                    index,
                    (name, reader) -> files.add(checkFile(name, sourceIndex, reader)),
                    name -> noteListener.accept(InputFailure.sanitizeMessage(InputFiles.describeSkippedFile(name))));
        }
        files.sort(Comparator.comparingLong((File file) -> file.start().afterVersion())
                .thenComparingLong(file -> file.start().version()));
        List<Increment> increments = new ArrayList<>();
        for (List<File> group : files.stream()
                .collect(Collectors.groupingBy(File::start, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            File first = group.getFirst();
            // The hours of an idle cluster give equal increments, which have no record to miss.
            if (first.start().afterVersion() != first.start().version()
                    || group.stream().anyMatch(file -> file.recordCount() > 1)) {
                checkShards(group);
            }
            if (!increments.isEmpty()
                    && !isSuccessor(first.start(), increments.getLast().start())) {
                throw new InputFailure(
                        first.name(),
                        "the increment has afterVersion=%d of cluster %s, and does not continue %s, which ends at version %d"
                                .formatted(
                                        first.start().afterVersion(),
                                        first.start().clusterId(),
                                        increments.getLast().fileNames().getFirst(),
                                        increments.getLast().start().version()));
            }
            increments.add(new Increment(
                    first.start(),
                    group.stream().map(File::name).toList(),
                    group.stream().mapToLong(File::edgeCount).sum(),
                    group.stream().mapToLong(file -> file.recordCount() - 1).sum()));
        }
        return increments;
    }

    /** Passes the head and then the tail of a result of {@link #checkFiles} to writer. */
    public void writeRecords(Increment increment, IncrementWriter writer) throws IOException {
        writePart(increment, /* isTail= */ false, writer);
        writer.finishHead();
        writePart(increment, /* isTail= */ true, writer);
    }

    /** The order of the shards makes the batches of removals the same in every run. */
    private void writePart(Increment increment, boolean isTail, IncrementWriter writer) throws IOException {
        List<File> ownFiles = files.stream()
                .filter(file -> file.start().equals(increment.start()))
                .sorted(Comparator.comparingInt(
                        file -> Objects.requireNonNullElse(file.origin().shard(), 0)))
                .toList();
        for (File file : ownFiles) {
            visitSource(
                    file.sourceIndex(),
                    (name, reader) -> {
                        if (!name.equals(file.name())) {
                            return;
                        }
                        if (!reader.hasNext() || !reader.next().equals(file.start())) {
                            throw new InputFailure(name, "the file has changed since it was checked; import it again");
                        }
                        while (reader.hasNext()) {
                            ExportRecord record = reader.next();
                            if (IncrementWriter.isTail(record) == isTail) {
                                writer.writeRecord(record);
                            } else if (!isTail) {
                                return;
                            }
                        }
                    },
                    _ -> {});
        }
    }

    private static boolean isSuccessor(IncrementRecord.Start start, IncrementRecord.Start previous) {
        return start.clusterId().equals(previous.clusterId()) && start.afterVersion() == previous.version();
    }

    private static File checkFile(String name, int sourceIndex, ExportReader reader) throws IOException {
        try {
            if (!reader.hasNext()
                    || !(reader.next() instanceof IncrementRecord.Start start)
                    || start.part() != IncrementPart.ALL) {
                throw new InputFailure(
                        name,
                        "it is no whole increment, but another input is one; import an export or other files in a run of their own");
            }
            for (boolean isInTail = false; reader.hasNext(); ) {
                ExportRecord record = reader.next();
                if (record instanceof IncrementRecord.Start || (isInTail && !IncrementWriter.isTail(record))) {
                    throw new InputFailure(
                            name,
                            "line " + reader.getRecordCount()
                                    + " is out of order; import the increment as it was exported");
                }
                isInTail = IncrementWriter.isTail(record);
            }
            ExportOrigin origin = reader.getOrigin();
            if (origin == null
                    || reader.getVersion() != start.version()
                    || !origin.clusterId().equals(start.clusterId())) {
                throw new InputFailure(name, "the first and the last line are not those of one increment");
            }
            return new File(name, sourceIndex, start, origin, reader.getEdgeCount(), reader.getRecordCount());
        } catch (StitchgraphException failure) {
            throw new InputFailure(name, "it is no intact increment: " + failure.getDetail());
        }
    }

    private static void checkShards(List<File> group) throws IOException {
        ExportOrigin origin = group.getFirst().origin();
        List<Integer> expectedIds = origin.shard() == null
                ? List.of(-1)
                : IntStream.range(0, origin.shardCount()).boxed().toList();
        if (!group.stream()
                .map(file -> Objects.requireNonNullElse(file.origin().shard(), -1))
                .sorted()
                .toList()
                .equals(expectedIds)) {
            throw new InputFailure(
                    group.getFirst().name(),
                    "the increment needs one file, or one for each of %d shards, and the input has %d"
                            .formatted(origin.shardCount(), group.size()));
        }
    }

    private void visitSource(int index, FileReader fileReader, Consumer<String> skipListener) throws IOException {
        inputs.visitSource(
                index,
                new Unpacker.Visitor() {
                    @Override
                    public void visitText(String name, InputStream stream, boolean isPart) throws IOException {
                        fileReader.readFile(name, ExportReader.openFile(CloseShieldInputStream.wrap(stream)));
                    }

                    @Override
                    public void visitParquet(String name, Path file, boolean isPart) throws IOException {
                        throw new InputFailure(name, "it is no increment, but another input is one");
                    }

                    @Override
                    public void skipFile(String name) {
                        skipListener.accept(name);
                    }
                },
                new AtomicLong());
    }
}
