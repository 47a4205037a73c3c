package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A plan reads a large file on several threads, and readInputs reads it on one. */
class LargeFileTest extends InputTestBase {
    private static final int ROWS_PER_PART = 15_000;

    private record Result(List<Edge> edges, String messages) {}

    /** The lines of middle follow each of two parts, and those of end a third. '¶' is a line break. */
    @ParameterizedTest
    @CsvSource(delimiter = '^', quoteCharacter = '`', textBlock = """
            account:1,paid,card:1¶                    ^ ``                    ^ type is column 2
            source,type,target¶¶                      ^ account:1,paid,card:1 ^ type is column 2
            account:null,paid,card:1¶account:1,,¶     ^ ``                    ^ in:30005: target must have
            account:4.1E+15,paid,card:1¶              ^ ``                    ^ in:30003: a key is a formatted number
            "account:1",paid,"card:1¶2"¶              ^ ``                    ^ in:30004: target has the control
            `# comment¶`                              ^ ``                    ^ in:30003: cannot tell whether the line
            account:1,paid,card:1,extra¶              ^ ``                    ^ in:30003: expected 3 fields
            account:1,paid,card:1,¶                   ^ ``                    ^ may have shifted the keys
            target,type,source¶                       ^ ``                    ^ found another header
            a:null,t,b:1¶a:null,t,b:1¶a:null,t,b:1¶   ^ ``                    ^ stopped at --max-bad-rows
            a:null,t,b:1¶"account:1"x,paid,card:1¶    ^ ``                    ^ invalid CSV quoting
            ``                                        ^ account:1,paid,card:1 ^ shorter than all others
            """)
    void givesTheSameEdgesAndMessagesOnSeveralThreads(String middle, String end, String expectedMessage)
            throws IOException {
        var part = new StringBuilder();
        for (int index = 0; index < ROWS_PER_PART; index++) {
            part.append("account:%08d,paid,card:%08d\n".formatted(index, index));
        }
        String content = "source,type,target\n" + part + middle + part + middle + part + end;
        Path file = writeFile("in", content.replace('¶', '\n'));

        Result actual = readFile(file, /* usesPlan= */ true);

        assertThat(actual.messages()).contains(expectedMessage);
        assertThat(actual.edges()).hasSizeGreaterThanOrEqualTo(ROWS_PER_PART);
        assertThat(actual).isEqualTo(readFile(file, /* usesPlan= */ false));
    }

    private static Result readFile(Path file, boolean usesPlan) throws IOException {
        InputOptions options = CommandLine.populateCommand(new InputOptions());
        List<Edge> edges = new ArrayList<>();
        var messages = new StringWriter();
        var sink = new RecordSink(options, edges::add, new PrintWriter(messages, true), 5);
        try (var inputs = new InputFiles()) {
            inputs.addArguments(List.of(file.toString()));
            InputReader.Plan plan = InputReader.checkInputs(inputs, options);
            if (usesPlan) {
                plan.readSource(0, sink, new AtomicLong());
            } else {
                InputReader.readInputs(inputs, options, sink);
            }
        } catch (IOException failure) {
            messages.append(failure.getMessage());
        }
        return new Result(edges, messages.toString());
    }
}
