package io.stitchgraph.importer.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.Edge;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the options of a run nor its other files change what an export restores. */
class ExportInputTest extends InputTestBase {
    private static final Edge EXPORT_EDGE = new Edge("email:josé", "card:\"1\"", "used");
    private static final String EDGE_LINE =
            "{\"source\":\"email:josé\",\"target\":\"card:\\\"1\\\"\",\"type\":\"used\",\"version\":1}\n";
    private static final String LAST_LINE = "{\"end\":true,\"version\":2,\"edgeCount\":1}\n";
    private static final String EXPORT =
            "{\"node\":\"email:josé\",\"banned\":true,\"version\":2}\n" + EDGE_LINE + LAST_LINE;
    private static final String CHECKSUM = "0123456789abcdef".repeat(4);

    @Test
    void appliesEncodingOnlyToOtherFiles() throws IOException {
        Path list = Files.writeString(directory.resolve("bans.csv"), "node,banned\nname:Núñez,true\n", ISO_8859_1);

        RecordSink sink = parseFiles(List.of(writeFile("backup", EXPORT), list), "--encoding=windows-1252");

        assertThat(edges).containsExactly(EXPORT_EDGE);
        assertThat(sink.getBans().getBannedNodes()).containsExactly("email:josé", "name:Núñez");
    }

    @Test
    void recognizesUnmarkedSalvageByRepeatedBan() throws IOException {
        String salvage = EXPORT.lines().findFirst().orElseThrow() + "\n" + EXPORT;

        RecordSink sink = parseFiles(List.of(writeFile("backup", EXPORT), writeFile("salvage", salvage)));

        assertThat(sink.getExports().getCompleteFiles())
                .map(file -> file.isSalvage())
                .containsExactly(false, true);
    }

    @Test
    void recognizesMarkedSalvage() throws IOException {
        RecordSink sink = parseFiles(
                List.of(writeFile("salvage", EXPORT.replace("\"edgeCount\":1", "\"edgeCount\":1,\"salvage\":true"))));

        assertThat(sink.getExports().getCompleteFiles().getFirst().isSalvage()).isTrue();
    }

    @Test
    void keepsBlankReasonOfExport() throws IOException {
        RecordSink sink = parseFiles(
                List.of(writeFile("backup", EXPORT.replace("\"version\":2}", "\"version\":2,\"reason\":\" \"}"))));

        assertThat(sink.getBans().getState("email:josé").getOptions().reason()).isEqualTo(" ");
    }

    @Test
    void readsListingsOfNeighborsBeyondTheLengthOfALine() throws IOException {
        String edge = EDGE_LINE.strip();
        String listing = "{\"componentId\":\"c1\",\"size\":2,\"edges\":[" + (edge + ",").repeat(19_999) + edge
                + "],\"complete\":true,\"version\":3,\"lagMillis\":0}\n";

        parseFiles(List.of(writeFile("saved-edges.json", listing + listing)), "--verbatim-keys");

        assertThat(edges).hasSize(40_000).containsOnly(EXPORT_EDGE);
        assertThatThrownBy(() ->
                        parseFiles(List.of(writeFile("cut.json", listing.substring(0, 1000))), "--verbatim-keys"))
                .hasMessageContaining("the listing has invalid JSON");
        assertThatThrownBy(() -> parseFiles(List.of(writeFile("mixed.json", listing + EDGE_LINE)), "--verbatim-keys"))
                .hasMessageContaining("expected only listings");
    }

    @Test
    void readsExportThatAShellHasTranscoded() throws IOException {
        parseBytes(EXPORT.getBytes(UTF_16), "--encoding=UTF-16");

        assertThat(edges).containsExactly(EXPORT_EDGE);
    }

    @Test
    void appliesTableOptionsOnlyToOtherFiles() throws IOException {
        RecordSink sink = parseFiles(
                List.of(writeFile("backup", EXPORT), writeFile("new.csv", "title\nx;y\n5;6\n")),
                "--skip-lines=1",
                "--delimiter=;",
                "--source-column=y",
                "--target-column=x",
                "--source-prefix=a:",
                "--target-prefix=c:",
                "--type=paid");

        assertThat(edges).containsExactly(EXPORT_EDGE, new Edge("a:6", "c:5", "paid"));
        assertThat(sink.getBans().getBannedNodes()).containsExactly("email:josé");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--type=paid",
                "--source-prefix=a:",
                "--type=paid --allow-incomplete-export",
                "--source-column=1 --link=2,c:",
                "--bans"
            })
    void refusesOptionsThatCanOnlyBeMeantForExport(String arguments) {
        assertThatThrownBy(() -> parseCase(EDGE_LINE + LAST_LINE, arguments))
                .hasMessageContaining("cannot apply to an export");
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--type=paid", "--source-prefix=a:", "--encoding=windows-1252"})
    void refusesOptionsForExportThatIsConcatenatedWithOtherLines(String option) throws IOException {
        String otherLine = "{\"source\":\"1\",\"target\":\"2\"}\n";
        Path table = writeFile("new.csv", "source,target\n1,2\n");

        for (String text : List.of(otherLine + EDGE_LINE + LAST_LINE, EXPORT + otherLine)) {
            List<Path> files = List.of(writeFile("joined", text), table);
            assertThatThrownBy(() -> parseFiles(files, option)).hasMessageContaining("has lines of an export");
        }
    }

    @Test
    void keepsTheBanOfEveryExport() throws IOException {
        RecordSink sink = parseText("""
                {"node":"a:1","banned":true,"version":1}
                {"node":"a:1","banned":false,"version":2}
                {"end":true,"version":3,"edgeCount":0,"clusterId":"a1","shardCount":1,"historyId":"7"}
                {"node":"a:1","banned":true,"version":1}
                {"end":true,"version":5002,"edgeCount":0,"clusterId":"a1","shardCount":1,"historyId":"7-1-5000"}
                """);

        assertThat(sink.getBans().getBannedNodes()).containsExactly("a:1");
    }

    @Test
    void refusesChecksumsOfOtherInputs() throws IOException {
        List<Path> files = List.of(
                writeFile("all/SHA256SUMS", CHECKSUM + " *./edges.csv\n" + CHECKSUM + " *./other.csv\n"),
                writeFile("all/edges.csv", "source,target\n1,2\n"));

        assertThatThrownBy(() -> parseFiles(files)).hasMessageContainingAll("SHA256SUMS", "checksums of other inputs");
        assertThat(edges).isEmpty();
    }

    @Test
    void refusesChecksumsThatBeginWithFileThatIsNoInput() throws IOException {
        List<Path> files = List.of(
                writeFile("all/SHA256SUMS", CHECKSUM + "  _SUCCESS\n" + CHECKSUM + "  edges.csv\n"),
                writeFile("all/edges.csv", "source,target\n1,2\n"));

        assertThatThrownBy(() -> parseFiles(files)).hasMessageContainingAll("SHA256SUMS", "checksums of other inputs");
        assertThat(edges).isEmpty();
    }

    @Test
    void refusesHeaderlessFileInDirectoryOfExportUnlessItIsStatedAsData() throws IOException {
        List<Path> backup = List.of(writeFile("backup/shard-0000.jsonl", EXPORT).getParent());
        writeFile("backup/sizes", "4096 8192\n");

        assertThatThrownBy(() -> parseFiles(backup)).hasMessageContainingAll("sizes", "--no-header");
        assertThat(edges).isEmpty();
        assertThat(parseFiles(backup, "--no-header").getEdgeCount()).isEqualTo(2);
    }
}
