package io.stitchgraph.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadCommandsTest {
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void generatesCsvThatContinuesAtAPosition() throws IOException {
        List<String> whole = generateLines("--edges", "3000");
        List<String> rest = generateLines("--edges", "1000", "--position", "2000");
        assertThat(whole).hasSize(3001).startsWith("source,target,type");
        assertThat(rest.subList(1, rest.size())).isEqualTo(whole.subList(2001, 3001));
    }

    @Test
    void generatesASliceWithItsBansAsJsonLines() throws IOException {
        List<String> lines =
                generateLines("--edges", "4000", "--slice", "1/4", "--format", "jsonl", "--profile", "long-keys");
        assertThat(lines)
                .filteredOn(line -> line.startsWith("{\"source\":\"account:"))
                .hasSize(1000);
        assertThat(lines).anyMatch(line -> line.matches("\\{\"node\":\"account:[0-9a-f]{248}\",\"banned\":true}"));
    }

    /** The cluster file lists no server, so no case can send a request. */
    @ParameterizedTest
    @CsvSource({
        "--slice 0/2, need --namespace",
        "--namespace a --position 15, position=15 must be a multiple of 10",
        "--batch 7, edges per request must be a positive multiple of 10",
        "--rate 0, rate must be at least 1",
        "--saturate --rate 5, --saturate excludes --rate",
        "--merge-share 2, mergeShare=2.0",
        "--profile chains, at least reservedPairCount=10000000",
        "--protocol smtp, expected one of",
        "--rate 5, at least one server"
    })
    void rejectsInvalidBenchOptions(String options, String expectedMessage) throws IOException {
        Files.writeString(directory.resolve("cluster.json"), "{\"servers\": []}");
        String[] arguments = Stream.concat(
                        Stream.of("bench", "--cluster", directory.toString()), Stream.of(options.split(" ")))
                .toArray(String[]::new);
        assertThat(execute(arguments)).isNotZero();
        assertThat(errors.toString().lines()).singleElement().asString().contains(expectedMessage);
    }

    @Test
    void failsOnAReportWithAWrongAnswerOrAnotherFormat() throws IOException {
        String report = """
                {"formatVersion": 1, "sliceCount": 1, "sliceIndexes": [0], "steps": [], "nextPosition": -1,
                 "graph": {"seed": 1, "namespace": "a", "mergeShare": 0.1, "repeatShare": 0, "giantShare": 0,
                           "giantCount": 1, "hotKeyShare": 0, "maxComponentPayments": 1, "keyLength": 24},
                 "preload": {"itemCount": 10, "seconds": 1, "failureCount": 0},
                 "giantListing": {"itemCount": 0, "seconds": 0, "failureCount": 0},
                 "answers": {"checkedCount": 5, "wrongCount": 1, "firstWrongAnswers": ["size=3"]},
                 "serverMemoryBytes": 0, "serverDiskBytes": 0}""";
        Path file = Files.writeString(directory.resolve("report.json"), report);
        assertThat(execute("bench-report", file.toString())).isEqualTo(1);
        assertThat(errors.toString()).contains("1 of 5 answers were wrong; the first: size=3");

        Files.writeString(file, report.replace("\"formatVersion\": 1", "\"formatVersion\": 2"));
        assertThat(execute("bench-report", file.toString())).isEqualTo(1);
        assertThat(errors.toString()).contains("is not a benchmark report with formatVersion 1");
    }

    private List<String> generateLines(String... options) throws IOException {
        Path file = directory.resolve("graph");
        List<String> arguments = new ArrayList<>(List.of("generate", "--output", file.toString()));
        arguments.addAll(List.of(options));
        assertThat(execute(arguments.toArray(String[]::new))).as("%s", errors).isZero();
        return Files.readAllLines(file);
    }

    private int execute(String... arguments) {
        return ToolsMain.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }
}
