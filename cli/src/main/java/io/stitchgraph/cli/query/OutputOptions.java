package io.stitchgraph.cli.query;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import io.stitchgraph.cli.Main;
import io.stitchgraph.client.VersionedEdge;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The choice between text and JSON, and the command's standard output. Use it as a picocli mixin. */
final class OutputOptions {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** A failed listing must leave invalid JSON behind, so closing a generator closes no arrays or objects. */
    static final JsonFactory JSON_FACTORY = new JsonFactoryBuilder()
            .rootValueSeparator("")
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .build();

    /** Writes the fields of one JSON object. */
    interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON with the fields of the HTTP API.")
    private boolean isJson;

    boolean isJson() {
        return isJson;
    }

    PrintWriter getWriter() {
        return command.commandLine().getOut();
    }

    void printLine(String line) {
        getWriter().append(line).append('\n');
    }

    /** Prints to standard error, so that standard output holds only data. */
    void printNote(String line) {
        command.commandLine().getErr().println(line);
    }

    void printObject(FieldWriter fieldWriter) throws IOException {
        try (JsonGenerator json = JSON_FACTORY.createGenerator(getWriter())) {
            writeLine(json, fieldWriter);
        }
    }

    void flush() throws IOException {
        Main.flushOutput(command.commandLine());
    }

    static void writeLine(JsonGenerator json, FieldWriter fieldWriter) throws IOException {
        json.writeStartObject();
        fieldWriter.writeFields(json);
        json.writeEndObject();
        json.writeRaw('\n');
    }

    /** Omits each field that is null. */
    static void writeNoteFields(
            JsonGenerator json, @Nullable String reason, @Nullable String reference, @Nullable String tokenName)
            throws IOException {
        writeOptionalField(json, "reason", reason);
        writeOptionalField(json, "reference", reference);
        writeOptionalField(json, "tokenName", tokenName);
    }

    static void writeOptionalField(JsonGenerator json, String name, @Nullable String text) throws IOException {
        if (text != null) {
            json.writeStringField(name, text);
        }
    }

    static void writeEdgeFields(JsonGenerator json, VersionedEdge edge) throws IOException {
        json.writeStringField("source", edge.source());
        json.writeStringField("target", edge.target());
        json.writeStringField("type", edge.type());
        json.writeNumberField("version", edge.version());
    }

    /** Returns time as the API writes it, with three digits for the milliseconds. */
    static String formatTime(Instant time) {
        return TIME_FORMAT.format(time);
    }
}
