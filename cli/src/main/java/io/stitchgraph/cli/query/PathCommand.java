package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.PathResult;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code path} command. Both answers exit with 0, so a failure is never mistaken for "no path". */
@Command(
        name = "path",
        aliases = "paths",
        description = "Find a shortest path from any of some nodes to a banned node, or to a target.")
public final class PathCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ReadOptions read;

    @Mixin
    private OutputOptions output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "1 to 100 keys at which the path may start.")
    private List<String> nodes;

    @Option(names = "--target", paramLabel = "NODE", description = "End at this node instead of a banned one.")
    private @Nullable String target;

    @Option(names = "--max-hops", paramLabel = "N", description = "The most edges of the path (0 to 64). Default: 4.")
    private @Nullable Integer maxHops;

    @Option(
            names = "--max-degree",
            paramLabel = "N",
            description = "Do not pass through a node with more than N edges. The path's ends are exempt.")
    private @Nullable Integer maxDegree;

    @Option(names = "--edge-type", paramLabel = "TYPE", description = "Follow only edges of this type. Repeatable.")
    private List<String> edgeTypes = new ArrayList<>();

    @Option(
            names = "--max-visited",
            paramLabel = "N",
            description = "Give up after more than N nodes (1 to 1000000). Default: 100000.")
    private @Nullable Integer maxVisited;

    @Override
    public Integer call() throws IOException {
        var options = new SearchOptions(maxHops, maxDegree, edgeTypes, maxVisited);
        PathResult result;
        try (StitchgraphClient client = connection.createClient()) {
            result = target == null
                    ? client.findPathToBan(nodes, options, read.resolveReadMode(client))
                    : client.findPath(nodes, target, options, read.resolveReadMode(client));
        }
        if (output.isJson()) {
            output.printObject(json -> {
                writePathFields(json, result.path());
                read.writeVersionFields(json, result.version(), result.lagMillis());
            });
        } else {
            printPath(result);
        }
        output.flush();
        return 0;
    }

    private static void writePathFields(JsonGenerator json, GraphPath path) throws IOException {
        json.writeBooleanField("found", path.isFound());
        if (path.isFound()) {
            json.writeNumberField("hops", path.getHopCount());
        } else {
            json.writeNullField("hops");
        }
        json.writeArrayFieldStart("nodes");
        for (String node : path.nodes()) {
            json.writeString(node);
        }
        json.writeEndArray();
        json.writeArrayFieldStart("edges");
        for (VersionedEdge edge : path.edges()) {
            json.writeStartObject();
            OutputOptions.writeEdgeFields(json, edge);
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeNumberField("skippedHubCount", path.skippedHubCount());
        OutputOptions.writeNoteFields(json, path.reason(), path.reference(), null);
    }

    private void printPath(PathResult result) throws IOException {
        GraphPath path = result.path();
        String summary = path.isFound()
                ? TerminalText.formatCount(path.getHopCount(), "hop") + " to "
                        + escapeText(path.nodes().getLast())
                : "no path";
        String hubs = path.skippedHubCount() == 0
                ? ""
                : TerminalText.formatCount(path.skippedHubCount(), "hub") + " skipped, ";
        output.printLine(summary + " (" + hubs + read.formatVersion(result.version(), result.lagMillis()) + ")");
        for (int index = 0; index < path.edges().size(); index++) {
            VersionedEdge edge = path.edges().get(index);
            String node = path.nodes().get(index);
            String type = escapeText(edge.type());
            output.printLine(escapeText(node)
                    + (edge.source().equals(node) ? " -" + type + "-> " : " <-" + type + "- ")
                    + escapeText(path.nodes().get(index + 1)));
        }
        if (path.reason() != null) {
            output.printLine("reason: " + escapeText(path.reason()));
        }
        if (path.reference() != null) {
            output.printLine("reference: " + escapeText(path.reference()));
        }
    }
}
