package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Runs commands in this process against a local cluster. */
final class ClusterCommands {
    record Result(int exitCode, String output, String error) {}

    private ClusterCommands() {}

    static Result runCommand(LocalCluster target, String... arguments) {
        return runCommand(target.getUrls().getFirst(), arguments);
    }

    static Result runCommand(URI url, String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter error = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(error, true))
                .execute(Stream.concat(Arrays.stream(arguments), Stream.of("--url=" + url))
                        .toArray(String[]::new));
        return new Result(exitCode, output.toString(), error.toString());
    }

    static Set<Edge> readEdges(StitchgraphClient client) {
        Set<Edge> edges = new HashSet<>();
        try (ExportReader reader = client.openExport(ReadMode.FRESH)) {
            reader.forEachRemaining(record -> {
                if (record instanceof VersionedEdge edge) {
                    edges.add(new Edge(edge.source(), edge.target(), edge.type()));
                }
            });
        }
        return edges;
    }

    static Result runSuccessfully(LocalCluster target, String... arguments) {
        Result result = runCommand(target, arguments);
        assertThat(result.exitCode()).as(result.error()).isZero();
        return result;
    }
}
