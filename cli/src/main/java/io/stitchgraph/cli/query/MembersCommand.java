package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.Page;
import io.stitchgraph.client.PageIterator;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code members} command. It streams the listing, so its memory does not depend on the component's size. */
@Command(name = "members", description = "List the members or the edges of a node's component, at one version.")
public final class MembersCommand implements Callable<Integer> {
    private static final int ITEMS_PER_FLUSH = 10_000;

    private interface ItemWriter<T> {
        void writeItem(T item) throws IOException;
    }

    private interface JsonItemWriter<T> {
        void writeItem(JsonGenerator json, T item) throws IOException;
    }

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ReadOptions read;

    @Mixin
    private OutputOptions output;

    @Parameters(paramLabel = "NODE", description = "A node key.")
    private String node;

    @Option(names = "--banned-only", description = "List only the banned members.")
    private boolean isBannedOnly;

    @Option(names = "--edges", description = "List the edges: source, target, type and first version.")
    private boolean listsEdges;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N items. By default all are listed.")
    private long limit = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        if (limit < 1) {
            throw new ParameterException(command.commandLine(), "--limit " + limit + " must be at least 1");
        }
        if (listsEdges && isBannedOnly) {
            throw new ParameterException(command.commandLine(), "--edges and --banned-only exclude each other");
        }
        try (StitchgraphClient client = connection.createClient()) {
            if (listsEdges) {
                printListing(
                        client.listEdges(node, read.getReadMode()),
                        "edges",
                        MembersCommand::formatEdge,
                        (json, edge) -> {
                            json.writeStartObject();
                            OutputOptions.writeEdgeFields(json, edge);
                            json.writeEndObject();
                        });
            } else {
                printListing(
                        client.listMembers(node, isBannedOnly, read.getReadMode()),
                        "members",
                        TerminalText::escapeText,
                        JsonGenerator::writeString);
            }
        }
        output.flush();
        return 0;
    }

    private <T> void printListing(
            PageIterator<T> items, String name, Function<T, String> formatter, JsonItemWriter<T> jsonWriter)
            throws IOException {
        Page<T> page = items.getFirstPage();
        if (output.isJson()) {
            output.printObject(json -> {
                json.writeStringField("componentId", page.componentId());
                json.writeNumberField("size", page.size());
                json.writeArrayFieldStart(name);
                writeItems(items, item -> jsonWriter.writeItem(json, item));
                json.writeEndArray();
                json.writeBooleanField("complete", !items.hasNext());
                read.writeVersionFields(json, page.version(), page.lagMillis());
            });
            return;
        }
        String summary = page.componentId() == null
                ? escapeText(node) + " does not exist"
                : "component " + page.componentId() + ": " + TerminalText.formatCount(page.size(), "node");
        output.printNote(summary + " (" + read.formatVersion(page.version(), page.lagMillis()) + ")");
        writeItems(items, item -> output.printLine(formatter.apply(item)));
        if (items.hasNext()) {
            output.printNote("the list stops at --limit " + limit + "; the component has more " + name);
        }
    }

    private <T> void writeItems(Iterator<T> items, ItemWriter<T> writer) throws IOException {
        for (long count = 1; count <= limit && items.hasNext(); count++) {
            writer.writeItem(items.next());
            if (count % ITEMS_PER_FLUSH == 0) {
                output.flush();
            }
        }
        output.flush();
    }

    private static String formatEdge(VersionedEdge edge) {
        return escapeText(edge.source())
                + '\t'
                + escapeText(edge.target())
                + '\t'
                + escapeText(edge.type())
                + '\t'
                + edge.version();
    }
}
