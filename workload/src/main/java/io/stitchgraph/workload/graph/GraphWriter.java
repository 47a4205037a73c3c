package io.stitchgraph.workload.graph;

import java.io.IOException;
import java.io.Writer;

/** Writes a range of a synthetic graph as text. Keys and edge types need no escaping in either format. */
public final class GraphWriter {
    /** The output formats. */
    public enum Format {
        /** A header and the edges. */
        CSV,
        /** The edges and the bans, in the line formats of an export without the versions. */
        JSONL
    }

    private GraphWriter() {}

    /** Writes the payments at the positions [startPosition, endPosition). */
    public static void writePayments(
            SyntheticGraph graph, long startPosition, long endPosition, Format format, Writer output)
            throws IOException {
        KeyCodec keyCodec = graph.getKeyCodec();
        if (format == Format.CSV) {
            output.write("source,target,type\n");
        }
        for (long position = startPosition; position < endPosition; position++) {
            Payment payment = graph.getPayment(position);
            for (SyntheticEdge edge : payment.edges()) {
                String source = keyCodec.formatKey(edge.source());
                String target = keyCodec.formatKey(edge.target());
                output.write(
                        format == Format.CSV
                                ? source + "," + target + "," + edge.getType() + "\n"
                                : "{\"source\":\"" + source + "\",\"target\":\"" + target + "\",\"type\":\""
                                        + edge.getType() + "\"}\n");
            }
            if (format == Format.JSONL) {
                for (Node node : payment.bans()) {
                    output.write("{\"node\":\"" + keyCodec.formatKey(node) + "\",\"banned\":true}\n");
                }
            }
        }
    }
}
