package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ConnectedResult;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code connected} command. Both answers exit with 0, so a failure is never mistaken for "not connected". */
@Command(name = "connected", description = "Tell whether two nodes are in the same component.")
public final class ConnectedCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ReadOptions read;

    @Mixin
    private OutputOptions output;

    @Parameters(index = "0", paramLabel = "A", description = "A node key.")
    private String firstNode;

    @Parameters(index = "1", paramLabel = "B", description = "Another node key.")
    private String secondNode;

    @Override
    public Integer call() throws IOException {
        ConnectedResult result;
        try (StitchgraphClient client = connection.createClient()) {
            result = client.readConnected(firstNode, secondNode, read.resolveReadMode(client));
        }
        if (output.isJson()) {
            output.printObject(json -> {
                json.writeBooleanField("connected", result.connected());
                read.writeVersionFields(json, result.version(), result.lagMillis());
            });
        } else {
            output.printLine((result.connected() ? "connected" : "not connected") + " ("
                    + read.formatVersion(result.version(), result.lagMillis()) + ")");
        }
        output.flush();
        return 0;
    }
}
