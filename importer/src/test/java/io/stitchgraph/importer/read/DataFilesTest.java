package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.compress.archivers.examples.Archiver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files of a directory, an archive or a wildcard are data. */
class DataFilesTest extends InputTestBase {
    private static final String MANIFEST = "{\n  \"entries\": [\n    {\"url\":\"s3://b/0000_part_00\"}\n  ]\n}\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".part-1.inprogress.5f0c",
                "part-1.inprogress",
                "part-1._COPYING_",
                "part-0~",
                "_spark_metadata/0",
                ".staging/part-1",
                "manifest",
                "README.txt"
            })
    void skipsAndNamesFileThatIsNoData(String name) throws IOException {
        Path job = writeFile("job/part-0", "a:1,c:70\n").getParent();
        writeFile("job/" + name, "a:2,c:7");
        Path archive = directory.resolve("job.zip");
        new Archiver().create("zip", archive, job);

        for (List<Path> arguments : List.of(
                List.of(job),
                List.of(archive),
                List.of(job.resolve(Path.of(name).getName(0)), job.resolve("part-0")))) {
            edges.clear();
            messages.getBuffer().setLength(0);
            parseFiles(arguments);

            assertThat(formatEdges()).isEqualTo("a:1-c:70");
            assertThat(messages.toString()).contains(Path.of(name).getName(0).toString(), ": skipped");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.csv.part",
                "b.csv.gz.partial",
                "b.csv.filepart",
                "b.csv_.gstmp",
                "b.csv.6eF5b5da",
                "b.csv.crdownload",
                "a.csv.bak",
                "#a.csv#",
                "a.csv.md5",
                "a.csv:Zone.Identifier"
            })
    void skipsUnfinishedFileOrChecksumUnlessItIsAlone(String name) throws IOException {
        Path data = writeFile("bans/a.csv", "5001\n");
        Path other = writeFile("bans/" + name, "50");

        assertThat(formatRecords(parseFiles(List.of(data.getParent()), "--bans")))
                .isEqualTo("5001");
        assertThat(messages.toString()).contains(name + ": skipped");
        assertThatThrownBy(() -> parseFiles(List.of(data, other), "--bans"))
                .hasMessageContainingAll(name, "pass it alone");
        assertThat(formatRecords(parseFiles(List.of(other), "--bans"))).isEqualTo("50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.csv.20270109", "b.csv.0a1b2c3d", "b.csv.aa", "b.0001.part", "hour=0/b.csv"})
    void readsPartWithOtherSuffix(String name) throws IOException {
        writeFile("bans/" + name, "5002\n");

        assertThat(formatRecords(parseFiles(List.of(directory.resolve("bans")), "--bans")))
                .isEqualTo("5002");
    }

    @ParameterizedTest
    @ValueSource(strings = {"banned=false", "is_banned=0", "blocked=False", "action=unban"})
    void refusesPartitionOfNodesThatAreNotBanned(String partition) throws IOException {
        writeFile("bans/" + partition + "/part-0", "5001\n");
        List<Path> arguments = List.of(directory.resolve("bans"));

        assertThatThrownBy(() -> parseFiles(arguments, "--bans"))
                .hasMessageContainingAll(partition, "--banned-column ''");
        assertThat(formatRecords(parseFiles(arguments, "--bans", "--banned-column=")))
                .isEqualTo("5001");
    }

    @Test
    void skipsNoFirstWordOfPartAfterPartWithoutHeader() throws IOException {
        writeFile("bans/part-0", "5001\n");
        List<Path> arguments =
                List.of(writeFile("bans/part-1", "mallory\n5002\n").getParent());

        assertThatThrownBy(() -> parseFiles(arguments, "--bans")).hasMessageContainingAll("part-1:1:", "--no-header");
        assertThat(formatRecords(parseFiles(arguments, "--bans", "--no-header")))
                .isEqualTo("5001 mallory 5002");
    }

    @Test
    void readsHiddenNameThatIsAnArgumentOrAPartition() throws IOException {
        writeFile(".cache/job/_day=2/part-0", "a:1,c:1\n");

        parseFiles(List.of(
                directory.resolve(".cache/job"), writeFile("_late.csv", "a:2,c:2\n"), writeFile("b.csv", "a:3,c:3\n")));

        assertThat(formatEdges()).isEqualTo("a:1-c:1 a:2-c:2 a:3-c:3");
    }

    @Test
    void readsEachFileOfKubernetesVolumeOnce() throws IOException {
        Path version = writeFile("volume/..2027_01_09/edges.csv", "a:1,c:1\n").getParent();
        Files.createSymbolicLink(version.resolveSibling("..data"), version.getFileName());
        Files.createSymbolicLink(version.resolveSibling("edges.csv"), Path.of("..data/edges.csv"));

        parseFiles(List.of(version.getParent()));

        assertThat(formatEdges()).isEqualTo("a:1-c:1");
    }

    @Test
    void bansNoLineOfManifest() throws IOException {
        Path part = writeFile("unload/0000_part_00", "5001\n5002\n");
        Path manifest = writeFile("unload/manifest", MANIFEST);

        for (List<Path> arguments : List.of(List.of(part.getParent()), List.of(part, manifest))) {
            assertThat(parseFiles(arguments, "--bans").getBans().getBannedNodes())
                    .containsExactly("5001", "5002");
        }
        writeFile("unload/files.json", MANIFEST);
        assertThatThrownBy(() -> parseFiles(List.of(part.getParent()), "--bans"))
                .hasMessageContainingAll("files.json:1:", "indented JSON");
    }

    @Test
    void readsJsonPartThatOmitsFieldOfAnotherPart() throws IOException {
        Path sparse = writeFile("job/0.json", "{\"account\":11,\"card\":12}\n");
        writeFile("job/1.json", "{\"account\":21,\"card\":22,\"device\":23}\n");

        parseFiles(List.of(sparse.getParent()), LINKS.split(" "));

        assertThat(formatEdges()).isEqualTo("a:11-c:12 a:21-c:22 a:21-d:23");
        assertThatThrownBy(() -> parseFiles(List.of(sparse), LINKS.split(" ")))
                .hasMessageContainingAll("0.json:1:", "no line of the input has a value in the field 'device'");
    }
}
