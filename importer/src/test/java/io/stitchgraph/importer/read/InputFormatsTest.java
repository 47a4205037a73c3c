package io.stitchgraph.importer.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.importer.file.InputFailure;
import io.stitchgraph.importer.record.RecordSink;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.compress.archivers.examples.Archiver;
import org.apache.commons.compress.archivers.sevenz.SevenZArchiveEntry;
import org.apache.commons.compress.archivers.sevenz.SevenZOutputFile;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PyArrow wrote the Parquet fixtures: three payments in two row groups, with page checksums. */
class InputFormatsTest extends InputTestBase {
    private static final String[] PARQUET_OPTIONS = {
        "--source-column=account", "--source-prefix=a:", "--link=card,c:", "--link=client.device,d:"
    };
    private static final String PARQUET_EDGES = "a:1-c:7 a:1-d:é8 a:2-d:d9 a:18446744073709551615-c:4111111111111111";

    private static byte[] compressBytes(String algorithm, byte[] content) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream stream = new CompressorStreamFactory().createCompressorOutputStream(algorithm, bytes)) {
            stream.write(content);
        }
        return bytes.toByteArray();
    }

    private static byte[] readParquetFixture(String codec) throws IOException {
        try (InputStream stream = InputFormatsTest.class.getResourceAsStream("payments-" + codec + ".parquet")) {
            return stream.readAllBytes();
        }
    }

    private Path writeJobOutput() throws IOException {
        writeFile("job/_SUCCESS", "");
        writeFile("job/.part-00000.csv.crc", "crc\0\0");
        writeFile("job/part-00000.csv", "src,dst\na1,c1\n");
        writeFile("job/part-00001.csv", "");
        writeFile("job/day=2/late.csv", "dst,src\nc2,a2\n");
        return directory.resolve("job");
    }

    private byte[] createArchive(String format) throws IOException {
        Path archive = directory.resolve("job." + format);
        new Archiver().create(format, archive, writeJobOutput());
        return Files.readAllBytes(archive);
    }

    private void parseStandardInput(byte[] content, String... arguments) throws IOException {
        InputStream originalInput = System.in;
        System.setIn(new ByteArrayInputStream(content));
        try {
            parseFiles(List.of("-"), arguments);
        } finally {
            System.setIn(originalInput);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "deflate", "bzip2", "xz", "zstd", "lz4-framed", "snappy-framed"})
    void readsConcatenatedFramesAndRejectsTruncation(String algorithm) throws IOException {
        byte[] first = compressBytes(algorithm, "source,target\n1,2\n".getBytes(UTF_8));
        byte[] content = ArrayUtils.addAll(first, compressBytes(algorithm, "3,4\n".getBytes(UTF_8)));
        parseBytes(content);
        assertThat(formatEdges()).isEqualTo("1-2 3-4");
        assertThatThrownBy(() -> parseBytes(Arrays.copyOf(content, content.length - 3)))
                .isInstanceOf(InputFailure.class);
        assertThatThrownBy(() -> parseBytes(ArrayUtils.addAll(first, "5,6\n7,8\n".getBytes(UTF_8))))
                .isInstanceOf(InputFailure.class);
    }

    @Test
    void readsDirectoryOfPartsAndItsFiles() throws IOException {
        Path job = writeJobOutput();
        assertThat(parseFiles(List.of(job)).getBadRowCount()).isZero();
        assertThat(formatEdges()).isEqualTo("a1-c1 a2-c2");
        List<Path> files =
                List.of(job.resolve("_SUCCESS"), job.resolve("part-00000.csv"), job.resolve("part-00001.csv"));
        assertThat(parseFiles(files).getBadRowCount()).isZero();
        assertThatThrownBy(() -> parseFiles(List.of(files.getFirst(), files.getLast())))
                .hasMessageContaining("only empty files");
    }

    @ParameterizedTest
    @CsvSource({"_delta_log/0.json,Delta Lake", "_temporary/0/part-0,unfinished job", "[Content_Types].xml,Excel"})
    void refusesDirectoryThatIsNotOneTable(String path, String expectedName) throws IOException {
        Path job = writeJobOutput();
        writeFile("job/" + path, "x");
        assertThatThrownBy(() -> parseFiles(List.of(job))).hasMessageContaining(expectedName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"directory", "wildcard", "zip", "tar", "7z"})
    void refusesPartFilesThatDatabricksHasRemovedOrNotCommitted(String container) throws IOException {
        writeFile("job/part-0-tid-2-a.csv", "src,dst\na2,c2\n");
        writeFile("job/_started_2", "");
        writeFile("job/_committed_2", "{\"added\":[\"part-0-tid-2-a.csv\"],\"removed\":[\"part-0-tid-1-a.csv\"]}");
        writeFile("job/_committed_vacuum4", "{\"added\":[],\"removed\":[]}");
        writeFile("job/_started_3", "");
        for (String name : List.of("part-0-tid-1-a.csv", "part-0-tid-2-b.csv", "part-0-tid-3-a.csv")) {
            Path staleFile = writeFile("job/" + name, "src,dst\na1,c1\n");
            assertThatThrownBy(() -> parseJob(container)).hasMessageContainingAll("Databricks", name);
            Files.delete(staleFile);
        }
        writeFile("job/part-1-tid-0-a.csv", "src,dst\na0,c0\n");

        parseJob(container);

        assertThat(formatEdges().split(" ")).containsExactlyInAnyOrder("a0-c0", "a2-c2");
    }

    @Test
    void matchesCommitMarkersToPartFilesWithOtherCompression() throws IOException {
        writeFile("job/part-0-tid-2-a.csv", "src,dst\na2,c2\n");
        writeFile("job/_committed_2", "{\"added\":[\"part-0-tid-2-a.csv.gz\"],\"removed\":[\"part-0-tid-1-a.csv\"]}");

        parseJob("directory");

        assertThat(formatEdges()).isEqualTo("a2-c2");
        writeFile("job/part-0-tid-1-a.csv.gz", "");
        assertThatThrownBy(() -> parseJob("directory")).hasMessageContaining("removed from");
    }

    private void parseJob(String container) throws IOException {
        Path job = directory.resolve("job");
        switch (container) {
            case "directory" -> parseFiles(List.of(job));
            case "wildcard" -> parseFiles(List.of(job.toFile().listFiles()));
            default -> {
                Path archive = directory.resolve("job." + container);
                Files.deleteIfExists(archive);
                new Archiver().create(container, archive, job);
                parseFiles(List.of(archive));
            }
        }
    }

    /** 7-Zip writes the first attributes on Linux, and the second on Windows. */
    @ParameterizedTest
    @ValueSource(ints = {0xa1ff8020, 0x420})
    void refusesSymbolicLinkInSevenZip(int attributes) throws IOException {
        Path file = directory.resolve("bans.7z");
        try (var archive = new SevenZOutputFile(file.toFile())) {
            var link = new SevenZArchiveEntry();
            link.setName("latest.txt");
            link.setHasWindowsAttributes(true);
            link.setWindowsAttributes(attributes);
            archive.putArchiveEntry(link);
            archive.write("bans.txt".getBytes(UTF_8));
            archive.closeArchiveEntry();
        }

        assertThatThrownBy(() -> parseFiles(List.of(file), "--bans", "--no-header"))
                .hasMessageContaining("latest.txt is a link");
    }

    @Test
    void refusesParquetWithDuplicateColumn() {
        assertThatThrownBy(() -> parseBytes(readParquetFixture("duplicate-column")))
                .hasMessageContaining("two columns named 'target'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"zip", "tar", "7z"})
    void readsEveryMemberOfArchive(String format) throws IOException {
        byte[] archive = createArchive(format);
        parseBytes(archive);
        parseStandardInput(compressBytes("gz", archive));
        assertThat(formatEdges().split(" ")).containsExactlyInAnyOrder("a1-c1", "a2-c2", "a1-c1", "a2-c2");
        edges.clear();
        assertThatThrownBy(() -> parseBytes(Arrays.copyOf(archive, archive.length / 2)))
                .isInstanceOf(InputFailure.class);
        assertThat(edges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"zip", "7z"})
    void refusesConcatenatedArchives(String format) throws IOException {
        byte[] archive = createArchive(format);
        assertThatThrownBy(() -> parseBytes(ArrayUtils.addAll(archive, archive)))
                .hasMessageContaining("pass each archive as an argument");
    }

    @Test
    void refusesTarWithoutEndMarkerOrWithDataAfterIt() throws IOException {
        byte[] tar = createArchive("tar");
        assertThatThrownBy(() -> parseBytes(Arrays.copyOf(tar, tar.length - 1024)))
                .hasMessageContaining("end marker is missing");
        assertThatThrownBy(() -> parseBytes(ArrayUtils.addAll(tar, tar))).hasMessageContaining("data follows");
    }

    @Test
    void refusesTarThatEndsAfterAnyRecordOfLongNames() throws IOException {
        var output = new ByteArrayOutputStream();
        byte[] content = "a:1,b:2\n".getBytes(UTF_8);
        try (var archive = new TarArchiveOutputStream(output)) {
            archive.setLongFileMode(TarArchiveOutputStream.LONGFILE_GNU);
            for (String name : List.of("first.csv", "second.csv")) {
                var entry = new TarArchiveEntry("directory/".repeat(12) + name);
                entry.setSize(content.length);
                archive.putArchiveEntry(entry);
                archive.write(content);
                archive.closeArchiveEntry();
            }
        }
        byte[] tar = output.toByteArray();

        for (int length = 2048; length <= 4096; length += 256) {
            byte[] truncated = Arrays.copyOf(tar, length);
            assertThatThrownBy(() -> parseBytes(truncated), "length=%d", length).isInstanceOf(InputFailure.class);
        }
    }

    @Test
    void readsAllOfLongStandardInput() throws IOException {
        parseStandardInput("a:1,b:2\n".repeat(100_000).getBytes(UTF_8));
        assertThat(edges).hasSize(100_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "gzip", "zstd", "lz4"})
    void readsParquet(String codec) throws IOException {
        assertThat(parseBytes(readParquetFixture(codec), PARQUET_OPTIONS).getMissingCellCount())
                .isEqualTo(2);
        parseStandardInput(readParquetFixture(codec), PARQUET_OPTIONS);
        assertThat(formatEdges()).isEqualTo(PARQUET_EDGES + " " + PARQUET_EDGES);
    }

    @Test
    void readsParquetDecimalsAsIntegers() throws IOException {
        parseBytes(readParquetFixture("decimal"), "--source-column=account", "--source-prefix=a:", "--link=card,c:");

        assertThat(formatEdges()).isEqualTo("a:100-c:70 a:12345678901234567890-c:71");
    }

    @Test
    void acceptsParquetFractionsAsReferences() throws IOException {
        RecordSink sink = parseBytes(
                readParquetFixture("snappy"), "--bans", "--node-column=account", "--reference-column=amount");

        assertThat(sink.getBans().getBannedNodes()).contains("1", "2");
        assertThat(sink.getBadRowCount()).isZero();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "--bans --node-column=node --reason-column=reason --reference-column=reference")
    void storesStructuredReasonsAndReferencesAsText(String arguments) throws IOException {
        RecordSink sink = parseCase("""
                {"reason": {"code": 4, "node": "b:1"}, "node": "a:1", "banned": true, "reference": null}
                {"node": "a:2", "reason": ["a", "b"], "banned": true}
                {"node": "a:3", "banned": true, "reason": NaN, "reference": 1.50}
                """, arguments);

        assertThat(sink.getBadRowCount()).isZero();
        assertThat(sink.getBans().getBannedNodes())
                .extracting(node -> sink.getBans().getState(node).listRow())
                .containsExactly(
                        new BanChange("a:1", true, 0, "{\"code\":4,\"node\":\"b:1\"}", null, null, null),
                        new BanChange("a:2", true, 0, "[\"a\",\"b\"]", null, null, null),
                        new BanChange("a:3", true, 0, null, "1.50", null, null));
    }

    @Test
    void refusesParquetThatCannotGiveExactKeys() throws IOException {
        byte[] content = readParquetFixture("snappy");
        assertThatThrownBy(() -> parseBytes(content)).hasMessageContaining("3 client.device [é8]");
        assertThatThrownBy(() -> parseBytes(content, "--source-column=1", "--target-column=amount"))
                .hasMessageContaining("has the type DOUBLE");
        assertThatThrownBy(() -> parseBytes(content, "--source-column=1", "--target-column=5"))
                .hasMessageContaining("is a list");
        assertThatThrownBy(() -> parseBytes(readParquetFixture("brotli"), PARQUET_OPTIONS))
                .hasMessageContaining("BROTLI");
        assertThatThrownBy(() -> parseBytes(Arrays.copyOf(content, content.length - 9), PARQUET_OPTIONS))
                .hasMessageContaining("cannot decode the Parquet file");
        content[new String(content, ISO_8859_1).indexOf("d9")] ^= 1;
        assertThatThrownBy(() -> parseBytes(content, PARQUET_OPTIONS)).hasMessageContaining("checksum");
        assertThat(edges).isEmpty();
    }

    @Test
    void refusesConcatenatedParquetFiles() throws IOException {
        byte[] content = readParquetFixture("snappy");
        assertThatThrownBy(() -> parseStandardInput(ArrayUtils.addAll(content, content), PARQUET_OPTIONS))
                .hasMessageContaining("Parquet files are concatenated");
        assertThat(edges).isEmpty();
    }

    @Test
    void refusesOtherFormatsByName() throws IOException {
        assertThatThrownBy(() -> parseText("Obj\1\4")).hasMessageContaining("Avro");
        assertThatThrownBy(() -> parseText("SQLite format 3\0")).hasMessageContaining("SQLite");
        List<Path> files = List.of(writeFile("ring.metis", "3 3\n2 3\n1 3\n1 2\n"));
        assertThatThrownBy(() -> parseFiles(files)).hasMessageContaining("METIS");
    }

    /** Its Snappy pages of version 2 include some without rows, and one of a null that has zero bytes. */
    @Test
    void readsParquetPagesWithoutValues() throws IOException {
        parseBytes(readParquetFixture("empty-pages"), LINKS.split(" "));
        assertThat(formatEdges()).isEqualTo("a:5001-c:77 a:5002-c:78 a:5002-d:31");
    }
}
