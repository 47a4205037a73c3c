package io.stitchgraph.cli.query;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.UnknownOutcomeException;
import io.stitchgraph.importer.write.NodeStates;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--based-on-version",
            paramLabel = "V",
            converter = VersionArgument.Converter.class,
            description = "Skip nodes with an opposite decision after version or time V. Default: a fresh version.")
    private @Nullable VersionArgument basedOnVersion;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, in up to 256 bytes. Paths to a ban show it.")
    private @Nullable String reason;

    @Option(
            names = "--reference",
            paramLabel = "TEXT",
            description = "An id such as that of a case, in up to 256 bytes.")
    private @Nullable String reference;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Up to 10,000 node keys.")
    private List<String> nodes;

    private BanCommand(boolean banned) {
        this.banned = banned;
    }

    @Override
    public Integer call() throws IOException {
        List<String> distinctNodes = nodes.stream().distinct().toList();
        long usedVersion;
        BanResult result;
        Set<String> unmatchedNodes;
        // An unban may name a placeholder, and so may the read before it.
        try (var client = new StitchgraphClient(connection.createClientOptions().setAllowPlaceholders(!banned))) {
            usedVersion = basedOnVersion == null ? client.readVersion() : basedOnVersion.resolveVersion(client);
            unmatchedNodes = findUnmatchedNodes(client, distinctNodes);
            try {
                result = client.changeBans(
                        distinctNodes,
                        banned,
                        usedVersion,
                        BanOptions.NONE.withReason(reason).withReference(reference));
            } catch (UnknownOutcomeException e) {
                output.printNote("to repeat the request without undoing a newer decision, add --based-on-version "
                        + usedVersion);
                throw e;
            }
        }
        List<String> skippedNodes = result.skippedNodes();
        skippedNodes.forEach(unmatchedNodes::remove);
        if (output.isJson()) {
            output.printObject(json -> {
                json.writeNumberField("version", result.version());
                json.writeFieldName("skippedNodes");
                json.writeArray(skippedNodes.toArray(String[]::new), 0, skippedNodes.size());
                json.writeNumberField("basedOnVersion", usedVersion);
            });
        } else {
            output.printLine((banned ? "banned " : "unbanned ")
                    + TerminalText.formatCount(
                            distinctNodes.size() - skippedNodes.size() - (banned ? 0 : unmatchedNodes.size()), "node")
                    + " (version " + result.version() + ")"
                    + (banned ? "" : ", based on version " + usedVersion));
            skippedNodes.forEach(node -> output.printLine("skipped " + TerminalText.escapeText(node)));
        }
        output.flush();
        for (String node : unmatchedNodes) {
            output.printNote(TerminalText.escapeText(node)
                    + (banned ? " did not exist, so the ban has created it" : " was not banned")
                    + "; check its spelling");
        }
        if (skippedNodes.isEmpty()) {
            return 0;
        }
        int blockedCount = result.blockedNodes().size();
        if (blockedCount > 0) {
            output.printNote("skipped " + TerminalText.formatCount(blockedCount, "blocked node")
                    + "; 'unblock' allows a ban again");
        }
        if (blockedCount == skippedNodes.size()) {
            return 1;
        }
        output.printNote(
                "skipped " + TerminalText.formatCount(skippedNodes.size() - blockedCount, "node") + " with a newer "
                        + (banned ? "unban" : "ban") + "; run the command again"
                        + (basedOnVersion == null ? "" : " without --based-on-version") + " to override it");
        return 1;
    }

    /** Returns the nodes that a ban would create, or that have no ban to lift. An unban skips a node that is banned later. */
    private Set<String> findUnmatchedNodes(StitchgraphClient client, List<String> distinctNodes) {
        if (banned) {
            return new LinkedHashSet<>(NodeStates.findAbsentNodes(client, distinctNodes));
        }
        Set<String> unmatchedNodes = new LinkedHashSet<>(distinctNodes);
        NodeStates.findBannedNodes(client, distinctNodes).forEach(unmatchedNodes::remove);
        return unmatchedNodes;
    }
}
