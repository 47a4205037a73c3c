package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code ban} and {@code unban} commands. */
public abstract sealed class BanCommand implements Callable<Integer> {
    /** The {@code ban} command. */
    @Command(name = "ban", description = "Ban nodes. A node that does not exist is created.")
    public static final class Ban extends BanCommand {
        Ban() {
            super(true);
        }
    }

    /** The {@code unban} command. */
    @Command(name = "unban", description = "Remove the ban of nodes.")
    public static final class Unban extends BanCommand {
        Unban() {
            super(false);
        }
    }

    private final boolean banned;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Up to 10,000 node keys.")
    private List<String> nodes;

    private BanCommand(boolean banned) {
        this.banned = banned;
    }

    @Override
    public Integer call() throws IOException {
        List<String> distinctNodes = nodes.stream().distinct().toList();
        long version;
        try (StitchgraphClient client = connection.createClient()) {
            version = client.writeBans(distinctNodes, banned);
        }
        if (output.isJson()) {
            output.printObject(json -> json.writeNumberField("version", version));
        } else {
            output.printLine((banned ? "banned " : "unbanned ") + TerminalText.formatCount(distinctNodes.size(), "node")
                    + " (version " + version + ")");
        }
        output.flush();
        return 0;
    }
}
