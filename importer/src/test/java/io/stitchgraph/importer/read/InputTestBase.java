package io.stitchgraph.importer.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs both passes of an import, and collects the edges and messages. */
abstract class InputTestBase {
    final List<Edge> edges = new ArrayList<>();
    final StringWriter messages = new StringWriter();

    @TempDir
    Path directory;

    RecordSink parseFiles(List<?> files, String... arguments) throws IOException {
        InputOptions options = CommandLine.populateCommand(new InputOptions(), arguments);
        assertThat(options.findUsageError()).isNull();
        RecordSink sink = new RecordSink(options, edges::add, new PrintWriter(messages, true), 20);
        try (InputFiles inputs = new InputFiles()) {
            inputs.addArguments(files.stream().map(Object::toString).toList());
            InputReader.checkInputs(inputs, options);
            InputReader.readInputs(inputs, options, sink);
        }
        return sink;
    }

    RecordSink parseBytes(byte[] content, String... arguments) throws IOException {
        return parseFiles(List.of(Files.write(directory.resolve("in"), content)), arguments);
    }

    RecordSink parseText(String content, String... arguments) throws IOException {
        return parseBytes(content.getBytes(UTF_8), arguments);
    }

    /** In content, '¶' is a line break. arguments are separated by spaces, and may be null. */
    RecordSink parseCase(String content, String arguments) throws IOException {
        return parseText(content.replace('¶', '\n'), arguments == null ? new String[0] : arguments.split(" "));
    }

    Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content);
    }

    /** Returns the edges as "source-target", with "/type" unless the type is the default, separated by spaces. */
    String formatEdges() {
        return edges.stream()
                .map(edge -> edge.source() + "-" + edge.target()
                        + (edge.type().equals(Edge.DEFAULT_TYPE) ? "" : "/" + edge.type()))
                .collect(Collectors.joining(" "));
    }
}
