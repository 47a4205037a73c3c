package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.Hub;
import io.stitchgraph.client.HubsResult;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code hubs} command. */
@Command(
        name = "hubs",
        sortOptions = false,
        description = "List the nodes with the most edges, or those that gain edges fastest.",
        footer = "%nIn a large graph the selection is approximate. Each count is exact.")
public final class HubsCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--limit", paramLabel = "N", description = "The number of nodes, at most 1000. Default: 20.")
    private int limit = 20;

    @Option(names = "--growth", description = "Rank by the edges of about the last 10 minutes.")
    private boolean ranksByGrowth;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        HubsResult result;
        try (StitchgraphClient client = connection.createClient()) {
            result = ranksByGrowth
                    ? client.withTimeout(TIMEOUT).readGrowingHubs(limit)
                    : client.withTimeout(TIMEOUT).readHubs(limit);
        }
        if (output.isJson()) {
            output.printObject(json -> writeFields(json, result));
        } else {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("NODE", "DEGREE", "ADDED")));
            result.hubs()
                    .forEach(hub -> rows.add(List.of(
                            hub.node(),
                            TerminalText.formatNumber(hub.degree()),
                            TerminalText.formatNumber(hub.addedEdgeCount()))));
            TerminalText.formatTable(rows.stream()
                            .map(row -> row.subList(0, ranksByGrowth ? 3 : 2))
                            .toList())
                    .forEach(output::printLine);
            output.printNote("version " + result.version()
                    + (ranksByGrowth ? ", edges added after version " + result.afterVersion() : ""));
        }
        output.flush();
        return 0;
    }

    private void writeFields(JsonGenerator json, HubsResult result) throws IOException {
        json.writeArrayFieldStart("hubs");
        for (Hub hub : result.hubs()) {
            json.writeStartObject();
            json.writeStringField("node", hub.node());
            json.writeNumberField("degree", hub.degree());
            if (ranksByGrowth) {
                json.writeNumberField("addedEdgeCount", hub.addedEdgeCount());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        if (ranksByGrowth) {
            json.writeNumberField("afterVersion", result.afterVersion());
        }
        json.writeNumberField("version", result.version());
    }
}
