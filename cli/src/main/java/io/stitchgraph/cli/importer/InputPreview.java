package io.stitchgraph.cli.importer;

import static io.stitchgraph.platform.TerminalText.escapeText;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.record.BanSet;
import io.stitchgraph.importer.record.RecordSink;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The first records of an input, for a dry run. */
final class InputPreview {
    private static final int MAX_LINE_COUNT = 10;

    private final List<List<Edge>> edgesBySource = new ArrayList<>();

    /** Returns the consumer for the next source, which another thread may read. */
    RecordSink.EdgeConsumer addSource() {
        List<Edge> edges = new ArrayList<>();
        edgesBySource.add(edges);
        return edge -> {
            if (edges.size() < MAX_LINE_COUNT) {
                edges.add(edge);
            }
        };
    }

    void printRecords(BanSet bans, PrintWriter writer) {
        Stream.of(
                        edgesBySource.stream()
                                .flatMap(List::stream)
                                .map(edge -> String.join(
                                        "\t",
                                        escapeText(edge.source()),
                                        escapeText(edge.target()),
                                        escapeText(edge.type()))),
                        bans.getBannedNodes().stream().map(node -> escapeText(node) + "\tbanned"),
                        bans.getUnbannedNodes().stream().map(node -> escapeText(node) + "\tunbanned"))
                .flatMap(lines -> lines.limit(MAX_LINE_COUNT))
                .forEach(writer::println);
    }
}
