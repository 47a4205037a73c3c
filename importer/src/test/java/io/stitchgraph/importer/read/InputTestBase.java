package io.stitchgraph.importer.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the passes of an import, and collects the messages and the edges that it would write. */
abstract class InputTestBase {
    static final String LINKS = "--source-column=account --source-prefix=a: --link=card,c: --link=device,d:";

    final List<Edge> edges = new ArrayList<>();
    final StringWriter messages = new StringWriter();

    @TempDir
    Path directory;

    RecordSink parseFiles(List<?> files, String... arguments) throws IOException {
        InputOptions options = CommandLine.populateCommand(new InputOptions(), arguments);
        assertThat(options.findUsageError()).isNull();
        try (InputFiles inputs = new InputFiles()) {
            inputs.addArguments(files.stream().map(Object::toString).toList());
            InputReader.Plan plan = InputReader.checkInputs(inputs, options);
            inputs.copyPipes();
            RecordSink checked = plan.checkRows(_ -> _ -> {}, 20, new PrintWriter(messages, true));
            InputReader.readInputs(
                    inputs, options, new RecordSink(options, edges::add, new PrintWriter(Writer.nullWriter()), 20));
            return checked;
        }
    }

    RecordSink parseBytes(byte[] content, String... arguments) throws IOException {
        return parseFiles(List.of(Files.write(directory.resolve("in"), content)), arguments);
    }

    RecordSink parseText(String content, String... arguments) throws IOException {
        return parseBytes(content.getBytes(UTF_8), arguments);
    }

    /**
     * In content, '¶' is a line break, and '…' repeats the line before it beyond the top of the file. arguments are
     * separated by spaces, and may be null. The word LINKS in them stands for that constant.
     */
    RecordSink parseCase(String content, String arguments) throws IOException {
        return parseText(
                content.replaceAll("([^¶]*¶)…", "$1".repeat(InputText.SAMPLE_LINE_COUNT + 1))
                        .replace('¶', '\n'),
                arguments == null
                        ? new String[0]
                        : arguments.replace("LINKS", LINKS).split(" "));
    }

    String formatRecords(RecordSink sink) {
        return (formatEdges() + " " + String.join(" ", sink.getBans().getBannedNodes())).strip();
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
