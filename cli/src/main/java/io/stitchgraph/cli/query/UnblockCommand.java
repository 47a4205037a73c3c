package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.formatCount;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code unblock} command. */
@Command(name = "unblock", description = "Let writes name blocked nodes again. It needs the admin token.")
public final class UnblockCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Up to 10,000 node keys.")
    private List<String> nodes;

    @Override
    public Integer call() throws IOException {
        OperationStatus unblock;
        try (StitchgraphClient client = connection.createClient()) {
            unblock = client.unblockNodes(nodes);
        }
        long unblockedCount = unblock.counts().getOrDefault("nodeCount", 0L);
        long otherCount = nodes.stream().distinct().count() - unblockedCount;
        if (output.isJson()) {
            output.printObject(json -> OperationsCommand.writeFields(json, unblock));
        } else {
            output.printLine("unblocked " + formatCount(unblockedCount, "node") + " (version " + unblock.version() + ")"
                    + (otherCount > 0 ? "; " + formatCount(otherCount, "node") + " had no block" : ""));
        }
        output.flush();
        return 0;
    }
}
