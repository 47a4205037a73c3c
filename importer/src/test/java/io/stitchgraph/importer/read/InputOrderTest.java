package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.BanChange;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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

        assertThatThrownBy(() -> parseFiles(paths)).hasMessageContaining("equal ids of different kinds");

        InputOptions options = new InputOptions();
        RecordSink sink = new RecordSink(options, edges::add, new PrintWriter(messages), 0);
        try (InputFiles files = new InputFiles()) {
            files.addArguments(paths.stream().map(Path::toString).toList());
            InputReader.Plan plan = InputReader.checkInputs(files, options);
            plan.readSource(1, sink, new AtomicLong());
            assertThatThrownBy(() -> plan.readSource(0, sink, new AtomicLong()))
                    .hasMessageContaining("equal ids of different kinds");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "31-12-2026,01-01-2027",
        "31-01-2027,01-02-2027",
        "12-31-26,01-01-27",
        "31122026,01012027",
        "311226,010127",
        "311220260900,010120270900",
        "3101,0102",
        "31-01-2027-10-15,01-02-2027-09-15"
    })
    void refusesOppositeRowsOfDatesThatEndWithYear(String olderDate, String newerDate) throws IOException {
        writeFile("bans/bans-" + olderDate + ".csv", UNBAN);
        writeFile("bans/bans-" + newerDate + ".csv", BAN);

        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("bans"))))
                .hasMessageContaining("opposite ban state");
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "the names equal those of January and the next December")
    void refusesOppositeRowsOfDatesWithoutYear() throws IOException {
        refusesOppositeRowsOfDatesThatEndWithYear("12-31", "01-01");
    }

    @ParameterizedTest
    @CsvSource({
        "2026-12-31,2027-01-01",
        "2027-01-31,2027-02-01",
        "20261231-2,20270101-1",
        "2026-12-30_2015,2026-12-31_0900",
        "2026-12-31T0930,2026-12-31T1015",
        "7/2026-12-31/part-3,8/2027-01-01/part-0",
        "2027-01-11_09-30am,2027-01-12_09-30am",
        "2026-12,2027-01",
        "00099,00100"
    })
    void ordersDatesThatStartWithYear(String olderDate, String newerDate) throws IOException {
        writeFile("bans/bans-" + olderDate + ".csv", UNBAN);
        writeFile("bans/bans-" + newerDate + ".csv", BAN);

        assertThat(parseFiles(List.of(directory.resolve("bans"))).getBans().getBannedNodes())
                .containsExactly("a:1");
    }

    @ParameterizedTest
    @CsvSource({
        "region2/bans-2026-12-01.csv,region1/bans-2027-01-05.csv",
        "region2/bans.csv,region1/bans.csv",
        "bans-2026-12-31_0900.csv,bans-2026-12-31.csv",
        "9/part-3.csv,10/part-0.csv",
        "bans-311226.csv,bans-010127.csv",
        "bans-30-Nov-2026-10-15-00.csv,bans-01-Dec-2026-09-30-00.csv",
        "bans_Nov_30_2026_11_15.csv,bans_Dec_01_2026_09_05.csv",
        "bans-3011-2026-10-15.csv,bans-0112-2026-09-30.csv",
        "bans 2027-01-08 11.00.00 AM.csv,bans 2027-01-08 02.15.00 PM.csv",
        "bans 2027-01-08 12.15.00 PM.csv,bans 2027-01-08 01.15.00 PM.csv"
    })
    void needsOptionIfNamesDoNotStateOrder(String olderName, String newerName) throws IOException {
        List<Path> files = List.of(writeFile("bans/" + olderName, UNBAN), writeFile("bans/" + newerName, BAN));

        assertThatThrownBy(() -> parseFiles(List.of(directory.resolve("bans")))).hasMessageContaining("--oldest-first");
        assertThat(parseFiles(files, "--oldest-first").getBans().getBannedNodes())
                .containsExactly("a:1");
    }

    @Test
    void ignoresLastChangeOfSalvageThatNewerExportLacks() {
        for (List<Long> versions : List.of(List.of(5L, 10L), List.of(10L, 5L))) {
            var bans = new BanSet();
            for (long version : versions) {
                bans.addChange(new BanChange("a:1", true, 4), true);
                if (version == 5) {
                    bans.addChange(new BanChange("a:1", false, 5), true);
                }
                bans.closeExport();
            }

            assertThat(bans.getBannedNodes()).containsExactly("a:1");
        }
    }

    @Test
    void refusesArgumentsWhoseDatesDecrease() throws IOException {
        List<Path> files = List.of(writeFile("north-2027-01-05.csv", BAN), writeFile("south-2026-12-01.csv", UNBAN));

        assertThatThrownBy(() -> parseFiles(files)).hasMessageContaining("opposite ban state");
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
