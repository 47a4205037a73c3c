package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.Page;
import io.stitchgraph.client.PageIterator;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that lists something of one node. It streams the listing, so its memory does not depend on its length. */
abstract class ListingCommand implements Callable<Integer> {
    private static final int ITEMS_PER_FLUSH = 10_000;

    private interface ItemWriter<T> {
        void writeItem(T item) throws IOException;
    }

    interface JsonItemWriter<T> {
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

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N items. By default all are listed.")
    private long limit = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        if (limit < 1) {
            throw new ParameterException(command.commandLine(), "--limit " + limit + " must be at least 1");
        }
        checkOptions(command.commandLine());
        try (StitchgraphClient client = connection.createClient()) {
            printItems(client, read.resolveReadMode(client));
        }
        output.flush();
        return 0;
    }

    /** Throws a {@link ParameterException} for an invalid option of the subclass. */
    void checkOptions(CommandLine commandLine) {}

    /** Returns the node or the component id that the command names. */
    abstract String getSubject();

    abstract void printItems(StitchgraphClient client, ReadMode mode) throws IOException;

    final void printEdges(PageIterator<VersionedEdge> edges) throws IOException {
        printListing(edges, "edges", ListingCommand::formatEdge, (json, edge) -> {
            json.writeStartObject();
            OutputOptions.writeEdgeFields(json, edge);
            json.writeEndObject();
        });
    }

    final void printMembers(PageIterator<String> members) throws IOException {
        printListing(members, "members", TerminalText::escapeText, JsonGenerator::writeString);
    }

    final <T> void printListing(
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
                ? escapeText(getSubject()) + " does not exist"
                : "component " + page.componentId() + ": " + TerminalText.formatCount(page.size(), "node");
        output.printNote(summary + " (" + read.formatVersion(page.version(), page.lagMillis()) + ")");
        writeItems(items, item -> output.printLine(formatter.apply(item)));
        if (items.hasNext()) {
            output.printNote("the list stops at --limit " + limit + "; there are more " + name);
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
