package io.stitchgraph.cli.query;

import io.stitchgraph.client.BanEvent;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** The {@code bans} command. */
@Command(
        name = "bans",
        description = "List a node's bans and unbans: version, time, action, reason, reference and token.")
public final class BansCommand extends NodeListingCommand {
    @Override
    void printItems(StitchgraphClient client, String key, ReadMode mode) throws IOException {
        printListing(client.listBans(key, mode), "changes", BansCommand::formatEvent, (json, event) -> {
            json.writeStartObject();
            json.writeNumberField("version", event.version());
            json.writeStringField("time", OutputOptions.formatTime(event.time()));
            json.writeBooleanField("banned", event.banned());
            OutputOptions.writeNoteFields(json, event.reason(), event.reference(), event.tokenName());
            OutputOptions.writeOptionalField(json, "importedBy", event.importedBy());
            json.writeEndObject();
        });
    }

    private static String formatEvent(BanEvent event) {
        return Stream.of(
                        event.version(),
                        OutputOptions.formatTime(event.time()),
                        event.banned() ? "ban" : "unban",
                        event.reason(),
                        event.reference(),
                        event.importedBy() == null
                                ? event.tokenName()
                                : (Objects.toString(event.tokenName(), "") + " (imported by " + event.importedBy()
                                                + ")")
                                        .strip())
                .map(value -> TerminalText.escapeText(Objects.toString(value, "")))
                .collect(Collectors.joining("\t"));
    }
}
