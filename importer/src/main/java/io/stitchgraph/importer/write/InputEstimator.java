package io.stitchgraph.importer.write;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.file.Unpacker;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates the bytes of all edges in the inputs. It parses the start of the largest file with each extension, because
 * compression and unused columns make a file's size a poor guide. What it cannot measure counts as nothing.
 */
public final class InputEstimator implements RecordSink.EdgeConsumer {
    private static final int SAMPLE_EDGE_COUNT = 100_000;

    /** Ends the parsing of a sample. */
    private static final class SampleEnd extends RuntimeException {}

    private long edgeCount;
    private long edgeBytes;

    private InputEstimator() {}

    public static long estimateEdgeBytes(InputFiles files, InputReader.Plan plan) {
        return IntStream.range(0, files.getSourceCount())
                .filter(index -> files.getSize(index) > 0)
                .boxed()
                .collect(Collectors.groupingBy(index -> files.getName(index).replaceAll("^.*\\.|^[^.]*$", "")))
                .values()
                .stream()
                .mapToLong(indexes -> new InputEstimator().estimateGroup(files, plan, indexes))
                .sum();
    }

    @Override
    public void acceptEdge(Edge edge) {
        edgeBytes += 3L
                + edge.source().length()
                + edge.target().length()
                + edge.type().length();
        if (++edgeCount == SAMPLE_EDGE_COUNT) {
            throw new SampleEnd();
        }
    }

    private long estimateGroup(InputFiles files, InputReader.Plan plan, List<Integer> indexes) {
        int largest =
                indexes.stream().max(Comparator.comparingLong(files::getSize)).orElseThrow();
        var readBytes = new AtomicLong();
        try {
            plan.readSource(
                    largest, new RecordSink(plan.options(), this, new PrintWriter(Writer.nullWriter()), 0), readBytes);
        } catch (IOException _) {
            return 0; // The upload reports it.
        } catch (SampleEnd _) {
            // Parquet and zip files are read at random, which readBytes does not count.
            if (readBytes.get() <= Unpacker.BUFFER_SIZE) {
                return 0;
            }
        }
        return (long) ((double) edgeBytes
                / readBytes.get()
                * indexes.stream().mapToLong(files::getSize).sum());
    }
}
