package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.format.InputText;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
    void refusesHeaderlessFileAfterUnusedHeaderFile() throws IOException {
        writeFile("all/header/header.csv", "account_id,card_id\n");
        writeFile("all/rows/part-0.csv", "1,2\n2,3\n");

        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("all"))))
                .hasMessageContaining("outside its directory");
    }

    @Test
    void refusesFilesWhoseQualifiersGiveOneColumnTwoKinds() throws IOException {
        List<Path> files = List.of(
                writeFile("1.csv", "source,source_type,target\n7,user,card:1\n"),
                writeFile("2.csv", "source,source_type,target\n7,shop,card:2\n"));

        assertThatThrownBy(() -> parseFiles(files)).hasMessageContaining("gives the kind of each id");
        assertThat(edges).isEmpty();
    }

    @Test
    void stopsAtIdsOfTwoKindsInDifferentFiles() throws IOException {
        String start = "account_id,card_id\n" + "a1,c1\n".repeat(InputText.SAMPLE_LINE_COUNT);
        List<Path> paths = List.of(writeFile("1.csv", start + "7,c1\n"), writeFile("2.csv", start + "a1,7\n"));

        assertThatThrownBy(() -> parseFiles(paths)).hasMessageContaining("different kinds of ids");

        InputOptions options = new InputOptions();
        RecordSink sink = new RecordSink(options, edges::add, new PrintWriter(messages), 0);
        try (InputFiles files = new InputFiles()) {
            files.addArguments(paths.stream().map(Path::toString).toList());
            InputReader.Plan plan = InputReader.checkInputs(files, options);
            plan.readSource(1, sink, new AtomicLong());
            assertThatThrownBy(() -> plan.readSource(0, sink, new AtomicLong()))
                    .hasMessageContaining("different kinds of ids");
        }
    }

    @ParameterizedTest
    @CsvSource({"bans-12-31.csv,bans-01-01.csv", "2026-12-31.csv,2027-01-01.csv", "1.csv,2.csv", "b/bans.csv,a/bans.csv"
    })
    void needsOptionForOppositeRowsOfTwoFiles(String olderName, String newerName) throws IOException {
        List<Path> files = List.of(writeFile("bans/" + olderName, UNBAN), writeFile("bans/" + newerName, BAN));

        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("bans")))).hasMessageContaining("--oldest-first");
        assertThatThrownBy(() -> parseFiles(files))
                .hasMessageContainingAll(olderName + ":2", newerName + ":2", "--oldest-first");
        assertThat(parseFiles(files, "--oldest-first").getBans().getBannedNodes())
                .containsExactly("a:1");
    }

    @ParameterizedTest
    @EnumSource(
            value = Zip64Mode.class,
            names = {"Always", "Never"})
    void refusesDataAfterZipArchive(Zip64Mode mode) throws IOException {
        Path file = directory.resolve("bans.zip");
        try (var zip = new ZipArchiveOutputStream(file)) {
            zip.setUseZip64(mode);
            zip.setComment("daily list");
            zip.putArchiveEntry(new ZipArchiveEntry("bans.csv"));
            zip.write(BAN.getBytes(StandardCharsets.UTF_8));
            zip.closeArchiveEntry();
        }
        byte[] archive = Files.readAllBytes(file);

        assertThat(parseBytes(ArrayUtils.addAll(archive, new byte[100]))
                        .getBans()
                        .getBannedNodes())
                .containsExactly("a:1");
        for (byte[] suffix : List.of(archive, UNBAN.getBytes(StandardCharsets.UTF_8))) {
            assertThatThrownBy(() -> parseBytes(ArrayUtils.addAll(archive, suffix)))
                    .hasMessageContaining("the zip archive");
        }
    }

    @Test
    void readsNumberedFilesInOrderOfTheirNumbers() throws IOException {
        Path older = writeFile("bans/bans-2.csv", UNBAN);
        writeFile("bans/bans-10.csv", BAN);

        assertThat(parseFiles(List.of(older.getParent()), "--oldest-first")
                        .getBans()
                        .getBannedNodes())
                .containsExactly("a:1");
    }

    @Test
    void comparesOnlyLastRowOfEachFile() throws IOException {
        List<Path> files = List.of(writeFile("1.csv", BAN), writeFile("2.csv", UNBAN + "a:1,true\n"));

        assertThat(parseFiles(files).getBans().getBannedNodes()).containsExactly("a:1");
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
