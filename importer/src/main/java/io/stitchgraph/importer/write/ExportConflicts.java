package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static io.stitchgraph.platform.TerminalText.formatCount;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.client.BanStates;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.record.BanSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that end banned because exports only add, although the cluster or an export has unbanned them.
 *
 * @param version a version that precedes every unban in the cluster that overriddenUnbans lacks
 * @param overriddenUnbans the nodes that an export bans over the cluster's unban
 * @param keptBans the nodes that stay banned although an export has them unbanned
 */
public record ExportConflicts(long version, List<String> overriddenUnbans, List<String> keptBans) {
    public static final ExportConflicts NONE = new ExportConflicts(0, List.of(), List.of());

    private static final JsonFactory JSON_FACTORY = new JsonFactory();
    private static final int MAX_ASCII_CHARACTER = 0x7E;

    /** Compares the exports of bans with the cluster, without changing it. */
    public static ExportConflicts readConflicts(StitchgraphClient client, BanSet bans) {
        return findConflicts(BanWriter.readStates(client, bans.selectNodes(BanSet.State::isFromExport)), bans);
    }

    static ExportConflicts findConflicts(BanStates stored, BanSet bans) {
        return new ExportConflicts(
                stored.version(),
                stored.unbannedNodes().stream()
                        .filter(node -> bans.getState(node).banned())
                        .toList(),
                Stream.concat(stored.bannedNodes().stream(), bans.getBannedNodes().stream())
                        .filter(node -> bans.getState(node).isFromExport()
                                && bans.getState(node).hasExportUnban())
                        .distinct()
                        .toList());
    }

    /** Prints each set as a ban list that unbans its nodes. */
    public void printLists(PrintWriter writer) {
        printList(writer, overriddenUnbans, "banned over this cluster's unban", "overridden_unban");
        printList(writer, keptBans, "kept banned although an export has the unban", "kept_ban");
    }

    private static void printList(PrintWriter writer, List<String> nodes, String description, String conflict) {
        if (nodes.isEmpty()) {
            return;
        }
        writer.println("# " + formatCount(nodes.size(), "node") + " " + description + "; import these lines to unban:");
        nodes.forEach(node -> writer.println(formatUnban(node, conflict)));
        writer.flush();
    }

    private static String formatUnban(String node, String conflict) {
        var line = new StringWriter();
        try (JsonGenerator json = JSON_FACTORY.createGenerator(line)) {
            if (!escapeText(node).equals(node)) {
                json.setHighestNonEscapedChar(MAX_ASCII_CHARACTER); // The key is not safe to print on a terminal.
            }
            json.writeStartObject();
            json.writeStringField("node", node);
            json.writeBooleanField("banned", false);
            json.writeStringField("conflict", conflict);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return line.toString();
    }
}
