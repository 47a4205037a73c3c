package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ComponentsResult;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code component} command. */
@Command(name = "component", description = "Show the component of one or more nodes, all at one version.")
public final class ComponentCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ReadOptions read;

    @Mixin
    private OutputOptions output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Up to 10,000 node keys.")
    private List<String> nodes;

    @Override
    public Integer call() throws IOException {
        ComponentsResult result;
        try (StitchgraphClient client = connection.createClient()) {
            result = client.readComponents(nodes, read.resolveReadMode(client));
        }
        for (Component component : result.components()) {
            if (output.isJson()) {
                output.printObject(json -> {
                    writeComponentFields(json, component);
                    read.writeVersionFields(json, result.version(), result.lagMillis());
                });
            } else {
                output.printLine(formatComponent(component) + " ("
                        + read.formatVersion(result.version(), result.lagMillis()) + ")");
            }
        }
        output.flush();
        return 0;
    }

    private static String formatComponent(Component component) {
        String node = TerminalText.escapeText(component.node());
        if (!component.exists()) {
            return node + " does not exist";
        }
        return "%s is %sin component %s: %s, %s banned"
                .formatted(
                        node,
                        component.banned() ? "banned and " : "",
                        component.componentId(),
                        TerminalText.formatCount(component.size(), "node"),
                        TerminalText.formatNumber(component.bannedCount()));
    }

    private static void writeComponentFields(JsonGenerator json, Component component) throws IOException {
        json.writeStringField("node", component.node());
        json.writeBooleanField("exists", component.exists());
        json.writeBooleanField("banned", component.banned());
        json.writeStringField("componentId", component.componentId());
        json.writeNumberField("size", component.size());
        json.writeNumberField("bannedCount", component.bannedCount());
    }
}
