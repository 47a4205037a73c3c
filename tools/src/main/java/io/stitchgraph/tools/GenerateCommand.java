package io.stitchgraph.tools;

import io.stitchgraph.workload.graph.GraphWriter;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The generate command. */
@Command(name = "generate", sortOptions = false, description = "Write a synthetic payment graph as CSV or JSON Lines.")
public final class GenerateCommand implements Callable<Integer> {
    static final String DEFAULT_NAMESPACE = "generated";

    @Option(
            names = "--edges",
            paramLabel = "N",
            defaultValue = "1000000",
            description = "Edges, repeats included, rounded up to a multiple of 10 for each slice. Default: 1000000.")
    private long edgeCount;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            defaultValue = "csv",
            description = "csv (the default) has only the edges; jsonl also has the bans.")
    private GraphWriter.Format format;

    @Option(names = "--output", paramLabel = "FILE", description = "Default: standard output.")
    private @Nullable Path outputFile;

    @Mixin
    private GraphOptions graphOptions;

    @Override
    public Integer call() throws IOException {
        if (edgeCount < 0 || graphOptions.getPosition() < 0) {
            throw new IllegalArgumentException("--edges and --position must not be negative");
        }
        Slice slice = graphOptions.getSlice();
        SyntheticGraph graph = new SyntheticGraph(graphOptions.createParameters(DEFAULT_NAMESPACE), slice);
        long startPosition = slice.countPayments(graphOptions.getPosition());
        long endPosition = startPosition + slice.countPayments(edgeCount);
        // System.out would hide a closed pipe or a full disk.
        OutputStream stream =
                outputFile == null ? new FileOutputStream(FileDescriptor.out) : Files.newOutputStream(outputFile);
        try (Writer output = new BufferedWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8), 1 << 16)) {
            GraphWriter.writePayments(graph, startPosition, endPosition, format, output);
        }
        return 0;
    }
}
