package io.stitchgraph.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the Markdown examples against a real cluster. An example is a fenced sh, python or java block that names
 * http://127.0.0.1:7400. If the next fenced block is marked "output", each of its lines must occur in the example's
 * standard output, in order, with "..." standing for any text.
 */
@Tag("slow")
class DocumentationExamplesTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern BLOCK = Pattern.compile("^```(\\w*)\n(.*?)^```$", Pattern.MULTILINE | Pattern.DOTALL);
    private static final Pattern DEFAULT_URL = Pattern.compile("http://127\\.0\\.0\\.1:740([0-2])");
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    private record Example(String name, String language, String code, String expectedOutput) {}

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 3, 3, TestPorts.reserveRange());
        // This launcher needs no packaged build, and it ignores "cluster" commands, since the cluster already runs.
        Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("stitchgraph");
        Files.writeString(launcher, """
                #!/bin/sh
                [ "$1" = cluster ] || exec '%s' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC %s "$@"
                """.formatted(JAVA, Main.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.delete();
    }

    @TestFactory
    Stream<DynamicTest> runsEveryExample() throws IOException {
        List<Example> examples = new ArrayList<>();
        for (String page : List.of(
                "README.md",
                "docs/client.md",
                "docs/modelling.md",
                "docs/cli.md",
                "docs/changes.md",
                "docs/import.md",
                "docs/backup.md",
                "docs/removal.md",
                "docs/streaming.md",
                "docs/retention.md")) {
            if (Files.exists(ROOT.resolve(page))) {
                examples.addAll(extractExamples(page));
            }
        }
        assertThat(examples).extracting(Example::language).contains("sh", "python", "java");
        return examples.stream().map(example -> DynamicTest.dynamicTest(example.name(), () -> runExample(example)));
    }

    private static List<Example> extractExamples(String page) throws IOException {
        List<MatchResult> blocks =
                BLOCK.matcher(Files.readString(ROOT.resolve(page))).results().toList();
        List<Example> examples = new ArrayList<>();
        for (int index = 0; index < blocks.size(); index++) {
            String language = blocks.get(index).group(1).replace("bash", "sh");
            String code = blocks.get(index).group(2);
            boolean hasOutput =
                    index + 1 < blocks.size() && blocks.get(index + 1).group(1).equals("output");
            if (Set.of("sh", "python", "java").contains(language)
                    && DEFAULT_URL.matcher(code).find()) {
                examples.add(new Example(
                        page + " block " + (index + 1),
                        language,
                        replaceUrls(code),
                        hasOutput ? replaceUrls(blocks.get(index + 1).group(2)) : ""));
            }
        }
        return examples;
    }

    private static String replaceUrls(String text) {
        return DEFAULT_URL
                .matcher(text)
                .replaceAll(url ->
                        cluster.getUrls().get(Integer.parseInt(url.group(1))).toString());
    }

    private static void runExample(Example example) throws Exception {
        String file = Files.writeString(directory.resolve("Example." + example.language()), example.code())
                .toString();
        List<String> command = switch (example.language()) {
            case "sh" -> List.of("bash", "-euo", "pipefail", file);
            // The system's interpreter has the packages that .ci/run installs.
            case "python" -> List.of("/usr/bin/python3", file);
            default -> List.of(JAVA, "-XX:TieredStopAtLevel=1", file);
        };
        Path outputFile = directory.resolve("output.txt");
        Path errorFile = directory.resolve("error.txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().put("CLASSPATH", CLASS_PATH);
        builder.environment().keySet().removeIf(name -> name.startsWith("STITCHGRAPH_"));
        Process process = builder.start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES))
                    .as("the example ended")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        assertThat(process.exitValue()).as(Files.readString(errorFile)).isZero();
        // curl without --fail exits with 0 after a refusal.
        assertThat(Files.readString(outputFile))
                .doesNotContain("{\"error\"")
                .containsPattern(createPattern(example.expectedOutput()));
    }

    private static Pattern createPattern(String expectedOutput) {
        return Pattern.compile(expectedOutput
                .lines()
                .map(line -> Arrays.stream(line.split("\\.\\.\\.", -1))
                        .map(Pattern::quote)
                        .collect(Collectors.joining(".*")))
                .collect(Collectors.joining("(?s:.*?)")));
    }
}
