package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What one file of a run means for the later ones. */
class InputOrderTest extends InputTestBase {
    private static final String BAN = "node,banned\na:1,true\n";
    private static final String UNBAN = "node,banned\na:1,false\n";

    @Test
    void limitsHeaderFileToItsDirectory() throws IOException {
        Path header = writeFile("payments/header.csv", "source,type,target\n");
        Path payments = writeFile("payments/day=1/part-0.csv", "a:1,paid,c:1\n");
        Path logins = writeFile("logins/part-0.csv", "a:1,d:1,used\n");
        assertThatThrownBy(() -> parseFiles(List.of(header.getParent(), logins.getParent())))
                .hasMessageContainingAll("logins/part-0.csv:1:", "does not state its key columns");
        assertThatThrownBy(() -> parseFiles(List.of(header, payments, logins)))
                .hasMessageContaining("logins/part-0.csv:1:");
        parseFiles(List.of(writeFile("headers/logins-header.csv", "source,target,type\n"), logins));
        assertThat(formatEdges()).isEqualTo("a:1-d:1/used");
    }

    @Test
    void appliesOuterHeaderFileAfterSubdirectoryWithItsOwn() throws IOException {
        Path header = writeFile("all/header.csv", "source,type,target\n");
        writeFile("all/1/header.csv", "source,target,type\n");
        writeFile("all/1/rows.csv", "a:1,d:1,used\n");
        writeFile("all/2/rows.csv", "a:2,paid,c:2\n");
        parseFiles(List.of(header.getParent()));
        assertThat(formatEdges()).isEqualTo("a:1-d:1/used a:2-c:2/paid");
    }

    @Test
    void refusesDirectoryWithTwoHeaderFiles() throws IOException {
        List<Path> files = List.of(
                writeFile("all/logins-header.csv", "source,target,type\n"),
                writeFile("all/logins.csv", "a:1,d:1,used\n"),
                writeFile("all/payments-header.csv", "source,type,target\n"),
                writeFile("all/payments.csv", "a:2,paid,c:2\n"));
        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("all"))))
                .hasMessageContaining("cannot tell whether this header file");
        parseFiles(files);
        assertThat(formatEdges()).isEqualTo("a:1-d:1/used a:2-c:2/paid");
    }

    @Test
    void readsNumberedFilesInOrderOfTheirNumbers() throws IOException {
        Path older = writeFile("bans/bans-2.csv", UNBAN);
        Path newer = writeFile("bans/bans-10.csv", BAN);
        assertThat(parseFiles(List.of(older.getParent())).getBans().getBannedNodes())
                .containsExactly("a:1");
        assertThatThrownBy(() -> parseFiles(List.of(newer, older))).hasMessageContaining("opposite ban state");
    }

    @Test
    void refusesOppositeRowsUnlessArgumentsOrderTheirFiles() throws IOException {
        Path older = writeFile("bans/january.csv", UNBAN);
        Path newer = writeFile("bans/february.csv", BAN);
        assertThatThrownBy(() -> parseFiles(List.of(older.getParent()))).hasMessageContaining("opposite ban state");
        assertThat(parseFiles(List.of(older, newer)).getBans().getBannedNodes()).containsExactly("a:1");
    }

    @Test
    void refusesOppositeRowsOfFilesThatAreReadInParallel() throws IOException {
        writeFile("bans/january.csv", UNBAN);
        writeFile("bans/february.csv", BAN);
        InputOptions options = new InputOptions();
        RecordSink sink = new RecordSink(options, edges::add, new PrintWriter(messages), 0);
        try (InputFiles files = new InputFiles()) {
            files.addArguments(List.of(directory.resolve("bans").toString()));
            InputReader.Plan plan = InputReader.checkInputs(files, options);
            RecordSink first = sink.createSibling(edges::add);
            RecordSink second = sink.createSibling(edges::add);
            plan.readSource(1, second, new AtomicLong());
            plan.readSource(0, first, new AtomicLong());
            sink.addRecords(first);
            assertThatThrownBy(() -> sink.addRecords(second)).hasMessageContaining("opposite ban state");
        }
    }
}
